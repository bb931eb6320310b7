package backup

import (
	"context"
	"io"

	"github.com/flotilla-db/flotilla/internal/commit"
)

// AddUnspooled makes the next pack for a disk that has no room for it. The pack keeps the runs in memory until it is
// uploaded, and is regrouped from the archive's copy. If the process ends first, the next one fills its number.
func (s *Spool) AddUnspooled(runs []*commit.Run) *Pack {
	p := s.nextPack(runs)
	p.Unspooled, p.runs, s.seq = true, runs, p.Seq
	for _, r := range runs {
		p.Size += r.Size
	}
	return p
}

func (s *Spool) uploadUnspooled(ctx context.Context, p *Pack, erased map[uint64]bool) (_ *Pack, err error) {
	var runs []*commit.Run
	sent := &Pack{Node: p.Node, Run: p.Run, Seq: p.Seq, Time: p.Time, Unspooled: true}
	for i, r := range p.runs {
		if !erased[r.Group] {
			runs, sent.sections = append(runs, r), append(sent.sections, p.sections[i])
		}
	}
	sent.Size, err = putPack(ctx, s.archive, p.Key(), sent.sections, s.sealRuns(sent, runs))
	return sent, err
}

// sealRuns returns a function that seals each section of a pack, given their runs.
func (s *Spool) sealRuns(p *Pack, runs []*commit.Run) func(i int) (io.Reader, error) {
	return func(i int) (io.Reader, error) {
		return s.archive.key.seal(p.sections[i].label(), runs[i].Reader(), runs[i].Size), nil
	}
}
