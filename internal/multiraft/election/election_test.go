package election

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// The exploration keeps the clock at now, and moves the state's times back instead.
const now = time.Hour

// longestWait is the longest backoff, with its jitter and the last of three turns.
const longestWait = step<<maxBackoff*3/2 + 2*step

func noJitter(int64) int64 { return 0 }

// mostJitter stays on the grid of steps.
func mostJitter(n int64) int64 { return (n - 1) / int64(step) * int64(step) }

var (
	eligible = View{Reach: Quorum, Voter: true, Wanted: true, CandidateUp: true, Rank: 2}
	unwanted = View{Reach: Quorum, Voter: true, CandidateUp: true, Rank: 2}
)

// after returns the state as it is d later. States that behave alike come out equal.
func after(s State, d time.Duration) State {
	for _, at := range []*time.Duration{&s.search.due, &s.ballotEnds, &s.notBefore} {
		if *at != 0 {
			*at = max(*at-d, now)
		}
	}
	if s.search.due > now+2*longestWait {
		s.search.due = now + foundingGrace
	}
	if s.search.tries > maxBackoff+insistEvery {
		s.search.tries -= insistEvery
	}
	s.notBefore = max(s.notBefore, now)
	return s
}

// views returns every view, with the first and the last of three ranks.
var views = sync.OnceValue(func() (all []View) {
	for bits := range 3 << 8 {
		on := func(i int) bool { return bits>>i&1 == 1 }
		all = append(all, View{
			Led: on(0), Voter: on(1), Leaving: on(2), Unfit: on(3), Wanted: on(4), Alone: on(5),
			CandidateUp: on(6), Rank: 2 * (bits >> 7 & 1), Reach: Reach(bits >> 8),
		})
	}
	return all
})

// events are all the inputs besides Step.
var events = []func(*State){
	func(s *State) { *s = after(*s, step) },
	func(s *State) { *s = after(*s, foundingGrace-longestWait) },
	func(s *State) { s.Founded(now, true) },
	func(s *State) { s.Founded(now, false) },
	(*State).Settled,
	(*State).StartOver,
	(*State).VoteLost,
	func(s *State) { s.Requested(now) },
	func(s *State) { s.TermChanged(now) },
	func(s *State) { s.Voted(now) },
	func(s *State) { s.VoteSent(now) },
	func(s *State) { s.OutranksRival(now) },
	func(s *State) { s.MakeWay(now, 2, 1) },
	func(s *State) { s.MakeWay(now, 2, 3) },
	func(s *State) { s.OthersLed(now, true) },
	func(s *State) { s.OthersLed(now, false) },
}

// reachable returns every state to which some sequence of inputs leads.
var reachable = sync.OnceValue(func() []State {
	all, seen := []State{{}}, map[State]bool{{}: true}
	var last State
	visit := func(s State) {
		if s != last && !seen[after(s, 0)] {
			seen[after(s, 0)], all = true, append(all, after(s, 0))
		}
		last = s
	}
	for i := 0; i < len(all); i++ {
		for _, event := range events {
			s := all[i]
			event(&s)
			visit(s)
		}
		for _, jitter := range []func(int64) int64{noJitter, mostJitter} {
			for _, v := range views() {
				s := all[i]
				if s.Step(now, v, jitter) != Sleep || v == (View{}) {
					visit(s)
				}
			}
		}
	}
	return all
})

func TestRulesHoldInEveryStateAndView(t *testing.T) {
	t.Logf("%d states, %d views", len(reachable()), len(views()))
	for _, before := range reachable() {
		for _, v := range views() {
			s := before
			action := s.Step(now, v, noJitter)
			asks := action == Campaign || action == Probe
			broken := ""
			switch {
			case (v.Led || v.Reach == NoQuorum || before.Reassured()) != (action == Sleep):
				broken = "it sleeps exactly if there is a leader, or no hope of one"
			case action == Sleep && s.search != search{}:
				broken = "sleep ends the search"
			case asks && (action == Campaign) != (v.Voter && !v.Leaving):
				broken = "a voter that is staying campaigns, and any other probes"
			case asks && v.Unfit:
				broken = "an unfit node keeps quiet"
			case asks && (now < before.notBefore || s.notBefore < now+gap):
				broken = "campaigns are a gap apart"
			case asks && now < before.ballotEnds && v.CandidateUp:
				broken = "a vote that may yet elect a leader is not thrown away"
			case asks && before.search == search{} && v.Rank > 0 && !v.Alone:
				broken = "it waits for its turn"
			case asks && (s.Yielded() || s.Fresh() || s.search.due < now+step):
				broken = "a campaign counts, and is given time"
			case action == GiveUp && (v.Wanted || !before.Losing()):
				broken = "it gives up only after many tries, and if nobody waits"
			}
			if broken != "" {
				t.Fatalf("broken: %s\n%+v with %+v: action %d, %+v", broken, before, v, action, s)
			}
		}
	}
}

// until steps a state, and returns how long it takes to come to an action.
func until(s State, v View, want Action) (waited time.Duration) {
	for ; waited < 2*foundingGrace; waited += step {
		if s.Step(now+waited, v, mostJitter) == want {
			break
		}
	}
	return waited
}

func TestFromEveryStateACallerGetsACampaignInTime(t *testing.T) {
	for _, before := range reachable() {
		s := before
		if s.Requested(now); until(s, eligible, Campaign) > callerPatience {
			t.Fatalf("%+v campaigns after %v", before, until(s, eligible, Campaign))
		}
	}
}

func TestFromEveryStateALoserThatNobodyWantsGivesUp(t *testing.T) {
	for _, s := range reachable() {
		if until(s, unwanted, GiveUp) > foundingGrace+4*longestWait {
			t.Fatalf("%+v goes on", s)
		}
	}
}

func TestOnlyTheFirstLeaderOfANewGroupCampaigns(t *testing.T) {
	var first, other State
	first.Founded(now, true)
	other.Founded(now, false)
	if a, b := until(first, eligible, Campaign), until(other, eligible, Campaign); a != 0 || b != foundingGrace {
		t.Errorf("the first after %v, another after %v", a, b)
	}
}

func TestOfTwoCrossingPreVotesOneYields(t *testing.T) {
	var low, high State
	for _, s := range []*State{&low, &high} {
		s.Step(now, View{Reach: Quorum, Voter: true}, noJitter)
	}
	low.MakeWay(now, 1, 2)
	if high.MakeWay(now, 2, 1); low.Yielded() || !high.Yielded() {
		t.Errorf("%+v and %+v", low, high)
	}
}

func TestNoRivalHoldsAReplicaBackForEver(t *testing.T) {
	for _, before := range reachable() {
		s, at, insisted := before, now, false
		for range insistEvery {
			for ; s.Step(at, eligible, noJitter) != Campaign; at += step {
			}
			s.MakeWay(at, 2, 1)
			insisted = insisted || !s.Yielded()
		}
		if !insisted {
			t.Fatalf("%+v always yields", before)
		}
	}
}

func TestWhenALeaderStands(t *testing.T) {
	believed := Leader{Believed: true, Term: 5}
	if !believed.Stands(6) || believed.Stands(7) || (Leader{Term: 5}).Stands(6) || !(Leader{Self: true}).Stands(9) {
		t.Error("a leader stands unless the candidate has seen a later term, or nobody believes in it")
	}
}

func TestAllReplicasWorkOutOneOrder(t *testing.T) {
	firsts := map[int]int{}
	for group := range uint64(300) {
		for favourite := range uint64(4) {
			ranks := []int{
				Rank(group, 1, []uint64{2, 3}, favourite, true),
				Rank(group, 2, []uint64{3, 1}, favourite, true),
				Rank(group, 3, []uint64{1, 2}, favourite, true),
			}
			first := slices.Index(ranks, 0) + 1
			if slices.Sort(ranks); !slices.Equal(ranks, []int{0, 1, 2}) ||
				favourite != 0 && first != int(favourite) || Rank(group, 1, []uint64{2, 3}, favourite, false) < 2 {
				t.Fatalf("group %d, favourite %d: ranks %v, led by %d", group, favourite, ranks, first)
			}
			if favourite == 0 {
				firsts[first]++
			}
		}
	}
	if min(firsts[1], firsts[2], firsts[3]) < 70 {
		t.Errorf("leaders are spread as %v", firsts)
	}
}
