package catchup

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/datadir"
	"github.com/flotilla-db/flotilla/internal/multiraft/loop"
	"github.com/flotilla-db/flotilla/internal/multiraft/wire"
)

const missedGroups = 2 * slots

// missMixed has a follower miss some writes of each of many groups, which lie mixed in the leader's log.
func missMixed(t *testing.T, writes int) *link {
	k := newLink(t)
	for group := range uint64(missedGroups) {
		k.found(group+1, 8*chunk, true)
	}
	for range writes {
		for group := range uint64(missedGroups) {
			k.from.Log.NoteLag()
			k.leaders[group+1].write(1, chunk/64)
		}
		k.from.Round()
	}
	k.run(loop.Tick)
	return k
}

// catchUp offers what each group lacks, again and again as leaders do, and returns how many ticks that took.
func (k *link) catchUp() (ticks int) {
	k.t.Helper()
	for level := false; !level; ticks++ {
		level = true
		for group := range uint64(missedGroups) {
			l, after := k.leaders[group+1], k.to.Replicas[group+1].Log().Last()
			if after < l.Log().Last() {
				level = false
				k.receiver.Offer(k.to.peer, wire.Item{Group: group + 1, From: 2, To: 1}, wire.Offer{
					Term: 1, Priority: wire.PriorityBusy,
					Bytes: k.sender.Cost(l, after, false), File: k.sender.SendsFile(l, after, false),
				})
			}
		}
		if k.run(loop.Tick); ticks > int(time.Minute/loop.Tick) {
			k.t.Fatalf("it does not end: %+v", k.receiver.Progress())
		}
	}
	for group, l := range k.leaders {
		k.to.WantContent(k.to.Replicas[group], l.history.Content())
	}
	return ticks
}

func TestAllGroupsCatchUpInOnePass(t *testing.T) {
	k := missMixed(t, 40)
	from, _ := k.leaders[1].Log().Position(2)
	to, _ := k.leaders[missedGroups].Log().Position(41)
	k.catchUp()
	// Each window begins where the last has ended, and has something for every group.
	if windows := int((to-from)/(windowPieces*chunk)) + 1; k.filePieces > 0 || k.logPieces > missedGroups*windows || windows < 3 {
		t.Errorf("%d windows took %d pieces of the log, and %d of files", windows, k.logPieces, k.filePieces)
	}
}

func TestAPassReadsAheadOfItsSuppliersCheckpoints(t *testing.T) {
	k := missMixed(t, 40)
	if k.catchUp(); k.filePieces > 0 || k.from.Supplied*missedGroups < k.logPieces {
		t.Errorf("%d reads did, for %d pieces of the log and %d of files", k.from.Supplied, k.logPieces, k.filePieces)
	}
}

func TestAVolleyDoesNotWaitLongForAStraggler(t *testing.T) {
	k := missMixed(t, 40)
	lost := false
	k.carry = func(it wire.Item) []wire.Item {
		if _, pull := it.Body.(wire.Pull); pull && it.Group == 1 && !lost {
			lost = true
			return nil
		}
		if _, piece := it.Body.(wire.LogPiece); piece && it.Group == 1 && k.receiver.Progress().Replicas > 1 {
			t.Fatal("the others have waited for it")
		}
		return []wire.Item{it}
	}
	if k.catchUp(); k.receiver.source(k.to.peer).gauge.halvings > 0 {
		t.Error("the link was blamed")
	}
}

func TestAVolleyTurnsToFilesWhenTheLogFails(t *testing.T) {
	for name, fail := range map[string]func(*link){
		"is freed": func(k *link) {
			for _, l := range k.leaders {
				l.Log().Forget(l.Log().Base())
			}
		},
		"cannot be read": func(k *link) { k.from.Fail(datadir.Log, syscall.EIO) },
	} {
		k := missMixed(t, 40)
		for range 30 {
			k.from.Log.NoteLag()
			k.run(time.Second) // for the checkpoints
		}
		k.carry = func(it wire.Item) []wire.Item {
			if _, pull := it.Body.(wire.Pull); pull && k.logPieces == missedGroups {
				fail(k)
			}
			if len(k.receiver.running) > slots {
				t.Fatalf("the log %s, and %d files come at once", name, len(k.receiver.running))
			}
			return []wire.Item{it}
		}
		if k.catchUp(); k.filePieces == 0 || k.logPieces < missedGroups {
			t.Errorf("the log %s: %d pieces of it, and %d of files", name, k.logPieces, k.filePieces)
		}
	}
}

func TestManyGroupsThatLackLittleShareAWindow(t *testing.T) {
	k := missMixed(t, 0)
	for group := range uint64(missedGroups) {
		k.from.Log.NoteLag()
		k.leaders[group+1].write(1, 1)
	}
	k.from.Round()
	k.run(loop.Tick)
	reads := 0
	k.from.Disk.SetFault(func(op disk.Op, path string) error {
		if op == disk.OpRead && strings.HasPrefix(path, datadir.Log) {
			reads++
		}
		return nil
	})
	if k.catchUp(); reads == 0 || reads > missedGroups/4 {
		t.Errorf("the log was read %d times", reads)
	}
}
