package bench

import (
	"errors"
	"time"

	"github.com/flotilla-db/flotilla/internal/bench/driver"
	"github.com/flotilla-db/flotilla/internal/local"
	"github.com/flotilla-db/flotilla/internal/local/volume"
)

// These faults leave some calls that cannot be served. They must be refused quickly, and the others go on.

// fill puts every disk below its reserve.
func fill(s *stage) {
	const left = 300 << 20
	s.sleep(leadIn)
	began := s.event("all disks fill")
	var frees []func() error
	for _, n := range s.flotilla.Local.Nodes {
		if free, err := n.Fill(left); s.check(err) {
			frees = append(frees, free)
		}
	}
	s.sleep(s.length - time.Second/2)
	cured := s.event("the disks have room")
	for _, free := range frees {
		s.check(free())
	}
	s.judgePartial(began, cured)
}

// backlogTime is what disks that were far too slow get to work off their checkpoints.
const backlogTime = time.Minute

func slowDisks(s *stage) {
	machines := s.system.Machines()
	limit := func(to volume.Limits) {
		machines.Disk = to
		s.check(errors.Join(machines.Lift(), machines.Limit()))
	}
	usual, slow := machines.Disk, machines.Disk
	slow.Operations, slow.Bytes = 300, 6<<20
	s.sleep(leadIn)
	s.event("all disks slow down")
	limit(slow)
	s.sleep(s.length - time.Second/2)
	cured := s.event("they recover")
	limit(usual)
	s.sleep(backlogTime)
	s.awaitEvenLeaders(cured)
}

// killTwo kills a second node while the first is down, and starts both again.
func killTwo(s *stage) {
	const apart = 5 * time.Second
	first, second := s.victim(0), s.victim(1)
	stranded := s.placed(s.busy, func(db driver.Database) bool {
		lost := 0
		for _, r := range db.Replicas {
			if r.Node == first.Name || r.Node == second.Name {
				lost++
			}
		}
		return lost == 2
	})
	s.figure("busy databases that lose their majority", float64(len(stranded)), "")
	s.sleep(leadIn)
	s.event("%s killed", first.Name)
	s.stream.Exclude(first.URL)
	s.check(first.Kill())
	s.sleep(apart - time.Second/2)
	began := s.event("%s killed", second.Name)
	s.stream.Exclude(second.URL, stranded...)
	s.check(second.Kill())
	s.sleep(s.length - time.Second/2)
	cured := s.event("both restarted")
	s.stream.Readmit(cured)
	s.check(errors.Join(first.Start(), second.Start()))
	s.check(s.flotilla.Local.Each(func(n *local.Node) error { return n.AwaitReady(s.ctx) }))
	s.judgePartial(began, cured)
}

// judgePartial waits until the cluster is normal again, and then reports on the calls that were due during the fault.
func (s *stage) judgePartial(began, cured time.Time) {
	const normalWithin = 10 * time.Second
	s.awaitLevel(cured)
	s.countCopies(cured)
	s.sleep(time.Until(cured.Add(normalWithin)))
	s.awaitEvenLeaders(cured)
	during := s.total(began, cured.Add(-time.Second/2))
	s.figure(readsInTime, during.Reads.InTime(), "%")
	s.figure(refusalsTook, float64(during.Refusals.Quantile(0.99)), "ms")
}
