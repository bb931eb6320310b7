package salvage

import (
	"context"
	"math"
	"path"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// chooseCut is chooseFrom after the files of changes have lost so many bytes on their way.
func chooseCut(t *testing.T, a, b *node, lost int) result {
	out := newMem(0)
	inputs := []Input{{"a", run(t, a.mem, nil).out}, {"b", run(t, b.mem, nil).out}}
	for _, input := range inputs {
		names, _ := input.FS.List(changesFolder)
		for _, name := range names {
			changes := must(disk.ReadFile(input.FS, path.Join(changesFolder, name)))
			check(disk.WriteFile(input.FS, path.Join(changesFolder, name), changes[:max(0, len(changes)-lost)]))
		}
	}
	return result{must(Choose(context.Background(), inputs, out)), t, out}
}

// mendFrom leaves a choice nothing but pages to go by.
func mendFrom(t *testing.T, a, b *node) result { return chooseCut(t, a, b, math.MaxInt) }

func TestChooseJoinsOneDisksFileWithAnothersLog(t *testing.T) {
	for _, about := range []string{"fit", "are cut short", "follow a gap", "are of another term"} {
		t.Run("the changes "+about, func(t *testing.T) {
			logged, away := newNode(1).create(1, "acme", 100_000), newNode(1).create(1, "acme", 100_000)
			if about == "are of another term" {
				logged.term++
			}
			logged.writePage(1)
			away.writePage(1)
			if logged.writePage(2); about == "follow a gap" {
				logged.checkpoint()
			}
			logged.writePage(3)
			check(logged.mem.RemoveAll(logged.dir))
			old := map[string][]byte{"unverified/acme.db": away.content}
			switch about {
			case "fit":
				chooseFrom(t, logged.node, away.node).want(true, map[string][]byte{"acme.db": logged.content})
			case "are cut short":
				chooseCut(t, logged.node, away.node, 1).want(false, old)
			default:
				chooseFrom(t, logged.node, away.node).want(false, old)
			}
		})
	}
}

func TestChooseNoticesDamageOnTheWay(t *testing.T) {
	salvaged := run(t, newNode(1).create(1, "acme", 100_000).mem, nil).out
	check(salvaged.FlipBit("acme.db", 8*5000))
	if _, err := Choose(context.Background(), []Input{{"a", salvaged}}, newMem(0)); err == nil {
		t.Error("a file with a flipped bit passes for sound")
	}
}
