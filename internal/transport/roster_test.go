package transport

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
)

// A testRoster shows everyone one card, and refuses all from when it is told that it was removed.
type testRoster struct {
	card atomic.Pointer[Card]
	told atomic.Bool
}

func (n *node) show(c Card) *testRoster {
	r := new(testRoster)
	r.card.Store(&c)
	n.SetRoster(r)
	return r
}

func (r *testRoster) CardFor(string) Card      { return *r.card.Load() }
func (r *testRoster) Exempts(path string) bool { return path == "/open" }

func (r *testRoster) Meet(_, _ string, c Card) error {
	if c.Yours.Removed {
		r.told.Store(true)
	}
	if r.told.Load() {
		return errors.New("removed")
	}
	return nil
}

var dismissal = Card{Version: 2, Yours: Entry{Listed: true, Removed: true}}

func (n *node) get(to, path string) error {
	resp, err := n.Client().Get("http://" + to + path)
	if err == nil {
		resp.Body.Close()
	}
	return err
}

func TestARemovedNodeIsToldBeforeAnythingElse(t *testing.T) {
	for _, removed := range []string{"dialler", "listener"} {
		for _, way := range []string{"link", "request"} {
			t.Run(removed+"/"+way, func(t *testing.T) {
				a, b := pair(t, Options{})
				gone, member := a, b
				if removed == "listener" {
					gone, member = b, a
				}
				roster := gone.show(Card{Version: 1})
				member.show(dismissal)
				b.Mux().HandleFunc("/", func(_ http.ResponseWriter, r *http.Request) {
					if gone == b && r.URL.Path != "/open" {
						t.Error("it has served a request")
					}
				})
				if way == "link" {
					a.say("b", "x")
					await(t, a.breaks)
				} else if a.get("b", "/") == nil {
					t.Error("an answer has passed")
				}
				if !roster.told.Load() || len(b.inbox) > 0 {
					t.Errorf("told: %v; %d messages have passed", roster.told.Load(), len(b.inbox))
				}
				if err := a.get("b", "/open"); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestALinkThatOutlastsARemovalCarriesNothingMore(t *testing.T) {
	a, b := pair(t, Options{})
	member, gone := a.show(Card{Version: 1}), b.show(Card{Version: 1})
	a.say("b", "before")
	await(t, b.inbox)
	member.card.Store(&dismissal)
	a.say("b", "after")
	await(t, a.breaks)
	if !gone.told.Load() || len(b.inbox) > 0 {
		t.Errorf("told: %v; %d messages have passed", gone.told.Load(), len(b.inbox))
	}
}

func TestALinkLosesNothingWhenItsPeersEntryChanges(t *testing.T) {
	a, b := pair(t, Options{})
	roster := a.show(Card{})
	const count = 200
	for i := range count {
		roster.card.Store(&Card{Yours: Entry{Listed: true, Joined: i / 10}})
		a.say("b", string(rune(i)))
		if m := await(t, b.inbox); m.body != string(rune(i)) || len(a.breaks) > 0 {
			t.Fatalf("message %d is %q, after %d breaks", i, m.body, len(a.breaks))
		}
	}
}

func TestANodeThatIsBehindDoesNotDisplaceASuccessor(t *testing.T) {
	behind, old := pair(t, Options{})
	old.show(Card{Version: 1, Mine: Entry{Listed: true, Joined: 3}})
	successor := start(t, Options{Name: "b"})
	successor.show(Card{Version: 3, Mine: Entry{Listed: true, Joined: 4}})
	successor.SetAddress("a", behind.Addr())
	if err := successor.get("a", "/"); err != nil {
		t.Error(err)
	}
}

func TestANodeThatHasBeenToldMakesNoRequest(t *testing.T) {
	gone, unaware := pair(t, Options{})
	gone.show(Card{Version: 1}).told.Store(true)
	unaware.Mux().HandleFunc("/", func(http.ResponseWriter, *http.Request) { t.Error("one was served") })
	if gone.get("b", "/") == nil {
		t.Error("an answer has passed")
	}
}
