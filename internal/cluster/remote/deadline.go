package remote

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
	"github.com/flotilla-db/flotilla/internal/cluster/rpc"
)

// callTimeLeft asks the node that has issued a deadline.
const callTimeLeft rpc.Method[deadline, time.Duration] = "time-left"

// A deadline is judged by the process that has issued it, whichever node the request reaches. It has
// passed once either of its clocks says so: the wall clock may be set back, and the monotonic one
// stands still while a machine is suspended.
type deadline struct {
	Wall      int64 // in Unix milliseconds
	Monotonic int64 // in milliseconds since the process began
	Process   int64
}

// Deadline returns a deadline that lies some time ahead, as text for a URL.
func (g *Groups) Deadline(ahead time.Duration) string {
	return fmt.Sprintf("%d-%d-%d-%s", g.Wall().Add(ahead).UnixMilli(),
		(time.Since(g.began) + ahead).Milliseconds(), g.process, g.Self.Name)
}

// CheckDeadline refuses unless it has established that a deadline has not passed.
func (g *Groups) CheckDeadline(ctx context.Context, text string) error {
	asked := time.Now()
	left, err := g.untilDeadline(ctx, text)
	if err != nil {
		return err
	}
	if late := time.Since(asked) - left; late >= 0 {
		return fmt.Errorf("%w: the request arrived %s after its deadline; take a new one and send "+
			"it again", outcome.ErrRefused, late.Round(time.Millisecond))
	}
	return nil
}

func (g *Groups) untilDeadline(ctx context.Context, text string) (left time.Duration, err error) {
	if wall, err := strconv.ParseInt(text, 10, 64); err == nil { // a time alone, which any node can judge
		at := time.UnixMilli(wall)
		return min(at.Sub(g.Wall()), at.Sub(g.began)-time.Since(g.began)), nil
	}
	var d deadline
	var node string
	_, err = fmt.Sscanf(text, "%d-%d-%d-%s", &d.Wall, &d.Monotonic, &d.Process, &node)
	if err != nil {
		return 0, fmt.Errorf("%w deadline: take one from /v1/deadline", outcome.ErrInvalid)
	}
	ctx, cancel := context.WithTimeout(ctx, env.Patience/2)
	defer cancel()
	switch v := g.members.View(); {
	case node == g.Self.Name:
		left, err = g.timeLeft(ctx, d)
	case v == nil || v.Node(node) == nil:
		err = errors.New("this node does not know it")
	default:
		left, err = callTimeLeft.CallAround(ctx, g.Peers, node, v.Mates, d)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %s cannot say whether its deadline has passed (%v); take a new "+
			"one and send the request again", outcome.ErrRefused, node, err)
	}
	return left, nil
}

func (g *Groups) timeLeft(_ context.Context, d deadline) (time.Duration, error) {
	if d.Process != g.process {
		return 0, errors.New("it has restarted since")
	}
	return min(time.UnixMilli(d.Wall).Sub(g.Wall()),
		time.Duration(d.Monotonic)*time.Millisecond-time.Since(g.began)), nil
}
