package flotilla

import "time"

// A node that has attempts under way is looked at so often, by one goroutine for all of them.
const watchEvery = stallAfter / 2

// beginWatching returns the cluster of the attempt's database.
func (s *nodes) beginWatching(a *attempt) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := a.node
	if n.attempts == nil {
		n.attempts = map[*attempt]struct{}{}
		go func() {
			for time.Sleep(watchEvery); s.look(n); {
				time.Sleep(watchEvery)
			}
		}()
	}
	n.attempts[a] = struct{}{}
	return s.homeOf(a.call.database, a.call.token)
}

func (s *nodes) endWatching(a *attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(a.node.attempts, a)
}

// look deals with the attempts that wait for a silent node, and reports whether it has any at all. A slow statement is no
// reason to leave, and silence is none while there is nowhere else to go.
func (s *nodes) look(n *node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(n.attempts) == 0 {
		n.attempts = nil
		return false
	}
	silentFrom := time.Now().Add(-maxSilence)
	if n.heard.After(silentFrom) {
		return true
	}
	var waitedLong *call
	for a := range n.attempts {
		if !a.began.After(silentFrom) {
			waitedLong = a.call
			break
		}
	}
	if waitedLong == nil || s.nextUp(s.homeOf(waitedLong.database, waitedLong.token), n) == nil {
		return true
	}
	if !n.probing && !n.probed.After(silentFrom) {
		n.probing, n.suspected = true, time.Now()
		go s.probe(n)
	}
	down, stalled := !n.downSince.IsZero(), n.isStalled()
	for a := range n.attempts {
		if down && !a.began.After(silentFrom) {
			a.cancel(errSilent)
		} else if stalled {
			a.noteStall(len(n.attempts) >= manyWaiting)
		}
	}
	return true
}

// If so many calls wait and none is answered, the node has stopped, and is not just far away and busy with a report.
const manyWaiting = 32

// noteStall asks for another attempt beside this one, unless that may have a read run twice, or add to what
// keeps a busy node from answering. It needs nodes.mu.
func (a *attempt) noteStall(hasStopped bool) {
	c := a.call
	if runsOnce := c.commits || a.connecting.Load() || hasStopped; runsOnce && c.patience > 0 && len(c.body) <= largeBody && !a.toldOfStall {
		a.toldOfStall = true
		select {
		case c.stalled <- struct{}{}:
		default:
		}
	}
}
