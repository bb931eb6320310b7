package pages

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// A repairCase is a checkpoint with hot blocks in the directory d, and a version that it is to reach.
type repairCase struct {
	t        *testing.T
	rng      *rand.Rand
	mem      *disk.Mem
	pool     *Pool
	old, new []byte
	from, to Position
	damaged  bool
}

func newRepairCase(t *testing.T, seed uint64) *repairCase {
	c := &repairCase{t: t, rng: rand.New(rand.NewPCG(seed, 3)), damaged: seed%3 == 0}
	c.mem = disk.NewMem(c.rng)
	c.pool = NewPool(c.mem, Options{})
	c.old = fill(c.rng, make([]byte, 100*blockSize+c.rng.IntN(2)*1024))
	s := install(t, c.pool, "d", c.old)
	swap(t, s.Head(), c.old, 2, 7, 30)
	_, err := s.Checkpoint(2, CacheAll)
	must(t, err)
	s.Close()
	c.new = resized(slices.Clone(c.old), (50+c.rng.IntN(150))*blockSize+c.rng.IntN(2)*512)
	for range c.rng.IntN(100) {
		fill(c.rng, c.new[c.rng.IntN(len(c.new)-8):][:8])
	}
	c.from, c.to = Position{2, versionOf(c.old)}, Position{9, versionOf(c.new)}
	if c.damaged {
		must(t, c.mem.FlipBit("d/t.db", 8*20*blockSize))
		must(t, c.pool.Quarantine("d"))
	}
	return c
}

// stage takes step 1, and returns the bytes that were supplied.
func (c *repairCase) stage() (_ *Repair, supplied int64) {
	t, r := c.t, c.pool.Repair("d")
	if c.damaged {
		must(t, r.SurveyDamaged("t"))
	} else {
		must(t, r.Survey("t", c.from))
	}
	source := install(t, NewPool(disk.NewMem(nil), Options{}), "d", c.new).Pin()
	defer source.Close()
	hashes := make([]byte, c.to.Version.HashesSize())
	must(t, source.ReadHashes(hashes, 0))
	must(t, r.Plan(c.to, hashes))
	supplied, padded := r.Lacks(), append(slices.Clone(c.new), zeros[:]...)
	for more := true; more; more = r.Lacks() > 0 {
		var piece []byte
		for _, part := range r.Wanted(1 + c.rng.Int64N(20*blockSize)) {
			piece = append(piece, padded[part.Offset:][:part.Length]...)
		}
		_, err := r.Write(piece)
		must(t, err)
	}
	_, err := r.Finish()
	must(t, err)
	return r, supplied
}

// check requires that both salvage and a store find a version on a disk.
func (c *repairCase) check(mem *disk.Mem, logged Position, want []byte) {
	t := c.t
	found, err := Find(mem, "d")
	must(t, err)
	salvaged := mem.Clone()
	f, err := salvaged.Open(found[0].Path, disk.Existing)
	must(t, err)
	must(t, FoldInto(f, mem, "d", logged))
	if got, err := Measure(f); err != nil || got != logged.Version {
		t.Fatalf("salvage finds %x, want %x: %v", got, logged.Version, err)
	}
	s := NewPool(mem, Options{}).Store("d", "t", logged)
	defer s.Close()
	s.Expect(logged.Index)
	out, err := s.Fold()
	must(t, err)
	if got, _ := disk.ReadFile(mem, "d/t.db"); !out.Plain || !bytes.Equal(got, want) || len(mem.Files()) != 2 {
		t.Fatalf("a fold at entry %d leaves another file, among %q", logged.Index, mem.Files())
	}
}

func TestARepairSurvivesAPowerLossAtEveryStep(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newRepairCase(t, seed)
			crashes := func(logged Position, want []byte) func(disk.Op, string) error {
				return func(disk.Op, string) error {
					cut := c.mem.Clone()
					cut.PowerLoss()
					for _, mem := range []*disk.Mem{cut, c.mem.Clone(), c.mem.Synced()} {
						c.check(mem, logged, want)
					}
					return nil
				}
			}
			if !c.damaged {
				c.mem.SetFault(crashes(c.from, c.old))
			}
			r, _ := c.stage()
			r.Close()
			c.mem.SetFault(crashes(c.to, c.new))
			must(t, c.pool.Unquarantine("d"))
			must(t, c.pool.CompleteRepair("d", "t", c.to))
			c.check(c.mem, c.to, c.new)
		})
	}
}

func TestARepairTakesOnlyTheBlocksThatDiffer(t *testing.T) {
	for seed := range uint64(30) {
		c := newRepairCase(t, seed)
		var differing int64
		old, padded := resized(slices.Clone(c.old), 201*blockSize), resized(slices.Clone(c.new), 201*blockSize)
		for off := 0; off < len(c.new); off += blockSize {
			if !bytes.Equal(old[off:][:blockSize], padded[off:][:blockSize]) {
				differing += blockSize
			}
		}
		if c.damaged {
			differing += 3 * blockSize // the rotten one, and those that were hot
		}
		used := c.mem.Used()
		r, supplied := c.stage()
		if supplied > differing || c.mem.Used()-used > r.Room() {
			t.Errorf("seed %d: %d bytes differ, %d were supplied, and %d taken of %d planned",
				seed, differing, supplied, c.mem.Used()-used, r.Room())
		}
		if r.Abort(); !c.damaged {
			c.check(c.mem, c.from, c.old)
		}
	}
}
