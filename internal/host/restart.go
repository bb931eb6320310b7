package host

import "time"

// PrepareRestart makes [Host.Close] a stop that writes no file. It waits up to limit for cold peers to warm.
func (h *Host) PrepareRestart(limit time.Duration) {
	for end := time.Now().Add(limit); look(h, h.engine.PrepareRestart) && time.Now().Before(end); {
		time.Sleep(handoverPoll)
	}
}
