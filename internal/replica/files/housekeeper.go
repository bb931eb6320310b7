package files

import (
	"time"

	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
)

// housekeeper runs the work on names and directories, which a clean stop waits for, and repeats what fails.
type housekeeper struct {
	loop    *loop.Loop
	running int
	// retries are called at retryAt.
	retries []func()
	retryAt time.Duration
}

func (h *housekeeper) run(work func() error, done func(error)) {
	h.running++
	h.loop.Go(work, func(err error) {
		h.running--
		done(err)
	})
}

// retry reports work that has failed, and calls again in a while.
func (h *housekeeper) retry(what string, err error, again func()) {
	h.loop.Fail(what, err)
	h.later(again)
}

func (h *housekeeper) later(again func()) { h.retries = append(h.retries, again) }

func (h *housekeeper) tick() {
	if now := h.loop.Now(); now >= h.retryAt && !h.loop.Draining() {
		retries := h.retries
		h.retries, h.retryAt = nil, now+retryAfter
		for _, again := range retries {
			again()
		}
	}
}
