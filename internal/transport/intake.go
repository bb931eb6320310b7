package transport

import (
	"slices"
	"time"

	"github.com/flotilla-db/flotilla/internal/machine/poll"
)

// intakePeriod is well below the time after which peers give up the calls that they have forwarded.
const intakePeriod = 250 * time.Millisecond

// intake reads all the links that peers have dialled. Only turns touch its fields.
type intake struct {
	service   *poll.Service
	receivers map[int]*receiver // by descriptor
	due       []*receiver       // those that may have something to read
}

// Intake returns the service that reads the links and calls the handlers.
func (t *Transport) Intake() *poll.Service { return t.intake.service }

func (in *intake) add(r *receiver) (err error) {
	if err := r.socket.Detach(); err != nil {
		return err
	}
	in.service.Between(func() {
		if err = in.service.Add(r.socket); err == nil {
			in.receivers[r.socket.FD()] = r
			in.attend(r)
		}
	})
	return err
}

func (in *intake) remove(r *receiver) {
	in.service.Between(func() {
		in.service.Remove(r.socket)
		delete(in.receivers, r.socket.FD())
		in.due = slices.DeleteFunc(in.due, func(other *receiver) bool { return other == r })
	})
}

func (in *intake) attend(r *receiver) {
	if r.state == drained {
		r.state, in.due = due, append(in.due, r)
	}
}

func (in *intake) Turn(news []poll.Event) (more bool) {
	for _, event := range news {
		r := in.receivers[event.FD]
		r.socket.Note(event)
		in.attend(r)
	}
	in.due = slices.DeleteFunc(in.due, func(r *receiver) bool {
		r.state = r.read()
		return r.state != due
	})
	return len(in.due) > 0
}

func (in *intake) Output()             {}
func (in *intake) Rest() time.Duration { return 0 }
