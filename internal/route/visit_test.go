package route

import (
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/database"
	"github.com/flotilla-db/flotilla/internal/multiraft"
)

// answerAs has a node answer a call at each stage in its own way, and otherwise with its name.
func (w *world) answerAs(name string, replies map[database.Stage]database.Reply) {
	w.change(func() {
		w.nodes[name].script = func(c database.Call) database.Reply {
			if reply, ok := replies[c.Stage]; ok {
				return reply
			}
			return database.Reply{Body: []byte(name)}
		}
	})
}

func (o outcome) ranAt(node string) {
	o.t.Helper()
	if r := o.is(database.OK); string(r.Body) != node || r.Leader != "a" {
		o.t.Fatalf("it ran at %s, and its leader is %s", r.Body, r.Leader)
	}
}

func TestAReferredCallVisitsAndOtherwiseReturnsToTheLeader(t *testing.T) {
	for _, at := range []string{"a", "c", "x"} {
		simulate(t, func(w *world) {
			w.answerAs("a", map[database.Stage]database.Reply{database.First: {Status: database.Referred, Leader: "b"}})
			w.answerAs("b", nil)
			w.submit(at, "db", write).ranAt("b")

			w.answerAs("b", map[database.Stage]database.Reply{database.Visiting: {Status: database.NotLeader}})
			w.submit(at, "db", write).ranAt("a")

			// A visit that goes unanswered, even for long, leaves no doubt.
			w.change(func() { w.nodes["b"].delay = time.Hour })
			o := w.submit(at, "db", write)
			time.Sleep(2 * patience)
			w.isolate("b", swallowing)
			o.ranAt("a")
			w.submit(at, "db", write).ranAt("a")
		})
	}
}

func TestACallCanVisitTheNodeThatTookIt(t *testing.T) {
	simulate(t, func(w *world) {
		w.answerAs("a", map[database.Stage]database.Reply{database.First: {Status: database.Referred, Leader: "b"}})
		w.answerAs("b", nil)
		w.submit("b", "db", write).ranAt("b")
		w.change(func() { w.nodes["b"].delay, w.nodes["b"].unfit = time.Hour, true })
		w.submit("b", "db", write).ranAt("a")
	})
}

func TestACallThatIsReferredToFollowersTriesEachWithItsReferral(t *testing.T) {
	simulate(t, func(w *world) {
		referral := database.Referral{At: multiraft.Commit{Index: 7, Rescue: 3}, Backlog: 2}
		w.answerAs("a", map[database.Stage]database.Reply{database.First: {Status: database.Referred, Referral: referral}})
		w.answerAs("b", map[database.Stage]database.Reply{database.Visiting: {Status: database.NoGroup}})
		w.change(func() {
			w.nodes["c"].script = func(c database.Call) database.Reply {
				if c.Stage != database.Visiting || c.Referral != referral {
					t.Errorf("the follower got %+v", c)
				}
				return database.Reply{Body: []byte("c")}
			}
		})
		w.submit("x", "db", write).ranAt("c")
		w.isolate("c", refusing)
		w.submit("x", "db", write).ranAt("a")
	})
}

func TestOnlyTheNodeThatHasACallsTransactionCanRefuseAVisit(t *testing.T) {
	simulate(t, func(w *world) {
		refuses := map[database.Stage]database.Reply{database.Visiting: {Status: database.NotApplied}}
		w.answerAs("b", refuses)
		w.answerAs("c", refuses)
		w.answerAs("a", map[database.Stage]database.Reply{
			database.First: {Status: database.Referred, Referral: database.Referral{Backlog: 2}},
		})
		w.submit("x", "db", write).ranAt("a")

		w.answerAs("a", map[database.Stage]database.Reply{database.First: {Status: database.Referred, Leader: "b"}})
		w.submit("x", "db", write).is(database.NotApplied)
	})
}
