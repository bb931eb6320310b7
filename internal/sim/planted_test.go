package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A plant is a bug that the simulator must notice. It exists only in an overlay for one build.
type plant struct {
	name  string
	edits []edit
	// caught matches the complaint that is due. scenario is the test that must make it; if that is
	// empty, random seeds must.
	caught, scenario string
	// trusting has those seeds run with nodes that trust their disks.
	trusting bool
}

// An edit replaces text that occurs once in a file under internal/.
type edit struct{ file, old, new string }

const lie = "durability|linearizability|refusal|order|atomicity"

var (
	readJoins = []edit{{
		"multiraft/proposals.go", "p.index, p.check, check = l.lastUnit, l.checks.asked+1, true", `
		p.index, p.check = l.lastUnit, l.checks.asked
		if l.checks.confirmed == l.checks.asked {
			p.check, check = l.checks.asked+1, true
		}`,
	}}
	voteUnsaved = []edit{{
		"multiraft/step.go", " || hard.Vote != before.Vote", "",
	}}
	oneMoreSilent = []edit{{"multiraft/identity/start.go", "keepers < width(", "keepers <= width("}}
	blankSupplied = []edit{{"replica/catchup/sender.go", "(request.Blank,", "(false,"}}
)

var plants = []plant{
	{name: "skipped log sync", caught: "durability|lost nothing|no good reason", edits: []edit{
		{"raftlog/segments.go", "err := f.Sync(); err != nil", "err := error(nil); err != nil"},
	}},
	{name: "log freed before the file's sync", caught: "files: .* not by a fault", edits: []edit{
		{"pages/write.go", "return f.Sync()", "return nil"},
	}},
	{name: "checkpoint ahead of the blocks in name.db", caught: "files: .* not by a fault|salvage", edits: []edit{
		{"pages/write.go", "err = data.Sync()\n\tw.store.sized", "w.store.sized"},
	}},
	{name: "log freed before the checkpoint's name", caught: "files|salvage", edits: []edit{
		{"pages/write.go", "err := fsys.SyncDir(s.dir); err != nil || len", "err := error(nil); err != nil || len"},
	}},
	{name: "blocks overwritten in place", caught: "files|salvage", edits: []edit{
		{"pages/write.go", "if leaves && !slices.ContainsFunc(w.guards, needsOld) {", "if _ = needsOld; true {"},
	}},
	{name: "delta applied twice after a crash", caught: "files", edits: []edit{
		{"pages/write.go", "case c.index > w.from.index:", "case true:"},
	}},
	{name: "capture written before the log knows its commit", caught: "files|no good reason", edits: []edit{
		{"pages/capture.go", " && s.pending.last <= upTo", ""},
		{"pages/capture.go", "range pending.through(upTo) {", "range pending.through(pending.last) {"},
	}},
	{name: "standby that misses deltas", caught: "files", edits: []edit{
		{"pages/standby.go", "current = b.deltas >= landed; current", "current = true; current"},
		{"pages/capture.go", "if b := s.currentStandby(); b != nil {", "if b := s.currentStandby(); false {"},
	}},
	{name: "forecast taken for a stride", caught: "files", edits: []edit{
		{"pages/rehearsal.go", "return f.expected, !b.ended.Load()", "return f.expected, b.with(func() { b.at = early.to })"},
	}},
	{name: "reply before commit", caught: "durability", edits: []edit{
		{"multiraft/proposals.go", "case leading && p.index <= commit:", "case leading:"},
	}},
	{
		name: "read without quorum", caught: lie, scenario: "DeposedLeaderWithKeepersShowsNothing",
		edits: []edit{{"multiraft/proposals.go", "p.check > l.checks.confirmed", "false"}},
	},
	{name: "wiped node votes", caught: lie, scenario: "WipedNodeDoesNotVote", edits: []edit{
		{"multiraft/members.go", "return m.peer.Incarnation() == m.Incarnation", "return true"},
		{"multiraft/engine.go", "case g == nil || g.replica != it.To || g.ended():", `
			case g == nil || g.replica != it.To || g.ended():
			if m, ok := it.Body.(wire.RaftMessage); ok && g == nil {
				if m.GetType().String() == "MsgPreVote" || m.GetType().String() == "MsgVote" ||
					m.GetType().String() == "MsgApp" {
					answer := wire.NewMessage(m.GetType()+1, it.To, it.From, m.GetTerm())
					*answer.Index = m.GetIndex() + uint64(len(m.Entries))
					p.Send(it.Reply(wire.RaftMessage{Message: answer}))
				}
				return
			}`},
		{"multiraft/peers/peers.go", "p.view.Reachable && p.Incarnation() != incarnation", "false"},
	}},
	{
		name: "rolled-back node votes", caught: lie, scenario: "RolledBackNodeDoesNotVote",
		edits: []edit{{"multiraft/identity/peer.go", "case s.vouches(p, h) && ", "case "}},
	},
	{
		name: "nobody speaks for a replaced disk", caught: "lacks a promise", scenario: "ASnapshotOfADiskThatWasReplacedIsFoundOld",
		edits: []edit{{"multiraft/identity/peer.go", "s.learn(h.Seen)", ""}},
	},
	{
		name: "vote request before its term is durable", caught: "not on b's disk",
		scenario: "VoteRequestWaitsForItsTerm",
		edits:    []edit{{"multiraft/step.go", "g.whenSaved(m)\n", "g.pass(m)\n"}},
	},
	{name: "read joins an earlier quorum check", caught: "quorum: .* answered", edits: readJoins},
	{
		name: "read joins an earlier quorum check, and is stale", caught: lie,
		scenario: "LateAnswersConfirmNoLaterReadThatKeepersEcho", edits: readJoins,
	},
	{name: "vote saved only with a term", caught: "vote .* not on its disk", edits: voteUnsaved},
	{
		name: "vote saved only with a term, and forgotten", caught: "forgotten its vote",
		scenario: "VoteInAKnownTermIsSaved", edits: voteUnsaved,
	},
	{name: "blank replica supplied unconfirmed", caught: "quorum: .* supplies", edits: blankSupplied},
	{
		name: "blank replica supplied unconfirmed, and comes back", caught: "removed replica came back",
		scenario: "DeposedLeaderRevivesNoReplica", edits: blankSupplied,
	},
	{name: "refusal without proof", caught: "refusal", edits: []edit{
		{"multiraft/proposals.go", "case p.check != 0 && !leading:", "case !leading:"},
	}},
	{name: "file ahead of the durable commit index", caught: "identity: .* no good reason", edits: []edit{
		{"multiraft/wal/stream.go", "s.stored.SetState(s.hard)", "s.stored.SetState(s.hard)\ns.durableCommit = 1 << 62"},
	}},
	{name: "entry freed before its file has it", caught: "files|bug", edits: []edit{
		{"pages/queue.go", "len(c.delta) > MaxCopied {", "len(c.delta) > 0 {"},
	}},
	{
		name: "removed replica deleted without proof", caught: "salvage: no disk|copy is not shown",
		scenario: "RemovedReplicaThatIsNotReplacedIsSetAside",
		edits:    []edit{{"multiraft/engine.go", " && body.Replaced {", " && (body.Replaced || true) {"}},
	},
	{name: "copy purged without proof", caught: "proof: .* removes set-aside/", edits: []edit{
		{"replica/files/aside.go", " && c.Replaced(kept.Replica)", ""},
	}},
	{
		name: "files set aside without their log", caught: "salvage: no disk|has lost write",
		scenario: "DiskThatFailsAMarkSetsItsReplicasAside",
		edits:    []edit{{"multiraft/datadir/aside.go", "d.fs.Rename(Log, log)", "d.fs.RemoveAll(Log)"}},
	},
	{
		name: "faulty file gives up entries that no other has applied", caught: "salvage: no disk",
		scenario: "UnusableFilesKeepTheirEntriesUnderPressure", edits: []edit{
			{"replica/files/scheduler.go", "f.loss.superseded > f.log.Base()", "f.log.Age() > 0"},
			{"replica/files/faults.go", "index := f.loss.superseded;", "index := f.log.Applied();"},
		},
	},
	{
		name: "broken replica holds the log", caught: "db2 takes no write",
		scenario: "ReplicaInTroubleDoesNotHoldTheLog",
		edits:    []edit{{"replica/files/scheduler.go", "== Ended && age == 0:", "== Ended:"}},
	},
	{name: "start waits for a dead node", caught: "takes no write", edits: []edit{
		{"multiraft/identity/start.go", "keepers < width(len(s.keepers.list)) &&", "keepers == 0 &&"},
	}},
	{
		name: "acknowledgement without keepers", caught: lie, scenario: "AcknowledgementWaitsForTwoKeepers",
		edits: []edit{{"multiraft/promises.go", "passes := position <= counted ||", "passes := counted >= 0 ||"}},
	},
	{
		name: "one keeper of four is enough", caught: lie, scenario: "AcknowledgementWaitsForTwoKeepers",
		edits: []edit{{"multiraft/identity/keepers.go", "need := min(width(len(l)), left)", "need := min(1, left)"}},
	},
	{
		name: "shortcut by a majority", caught: lie, scenario: "AcknowledgementWaitsForTwoKeepers", edits: []edit{
			{"multiraft/promises.go", "voters+1, min(all, m.matched)", "voters+1, all"},
			{"multiraft/promises.go", "l.count(m, all)", "l.count(m, m.matched)"},
		},
	},
	{
		name: "vote without keepers", caught: "leads on a vote", scenario: "VoteWaitsForKeepers",
		edits: []edit{{"multiraft/promises.go", "&& self.Counted() < position:", "&& false:"}},
	},
	{
		name: "one more keeper may be silent", caught: lie, scenario: "StartWaitsForAllButOneKeeper",
		edits: oneMoreSilent,
	},
	{name: "one more keeper may be silent, by chance", caught: "lacks a promise", trusting: true, edits: oneMoreSilent},
	{
		name: "disks that start together vouch for each other", caught: lie, scenario: "TwoOldDisksAreNeverBelieved",
		edits: []edit{{"multiraft/identity/start.go", "s.start.trusting ||", "true ||"}},
	},
	{
		name: "successor of an old disk vouches for another", caught: lie, scenario: "ADiskThatWasFoundOldVouchesForNoOther",
		edits: []edit{{"multiraft/identity/start.go", "!slices.Contains(k.passed, k.incarnation)", "len(k.passed) == 0"}},
	},
	{
		name: "restored keeper is told nothing", caught: "lacks a promise", scenario: "NoWriteIsLostToTwoRestoresInTurn",
		edits: []edit{{"multiraft/identity/start.go", "s.takeHearsay(answer.Seen)", ""}},
	},
	{
		name: "hearsay is lost at a restart", caught: lie, scenario: "ARestoredKeeperRemembersWhatItWasTold",
		edits: []edit{{"multiraft/identity/identity.go", ", s.loadHearsay()", ""}},
	},
	{
		name: "keeper does not sync", caught: lie, scenario: "KeeperKeepsOnlyWhatItHasSynced",
		edits: []edit{{"multiraft/identity/peer.go", "h.Kept = p.durable.Position", "h.Kept = h.Remembered.Position"}},
	},
	{
		name: "list changes at once", caught: lie, scenario: "ListChangesOnlyWithTheOldKeepers", edits: []edit{
			{"multiraft/identity/list.go", " || !ks.suffices(ks.list) || !ks.suffices(next)", ""},
			{"multiraft/identity/list.go", "ks.change(next, ks.list)", "ks.change(next, nil)"},
		},
	},
	{
		name: "empty disk answers for the real one", caught: lie, scenario: "RestoredVolumeThatLooksLikeARestartIsNotBelieved",
		edits: []edit{{"multiraft/identity/start.go", "!slices.Contains(k.answered, k.incarnation)", "len(k.answered) == 0"}},
	},
	{
		name: "lost keeper is not missed at a start", caught: lie, scenario: "NamingAKeeperAsLostEndsNoWaitAtAStart",
		edits: []edit{{"multiraft/identity/start.go", "s.start.unlisted && s.givenUp(k)", "s.givenUp(k)"}},
	},
	{
		name: "read without an echo", caught: "a minority answered", scenario: "TwoOfFiveThatAreFencedAnswerNothing",
		edits: []edit{{"multiraft/proposals.go", "case p.echo != 0 &&", "case false &&"}},
	},
	{
		name: "marks are not passed on", caught: "scenario|" + lie, scenario: "DiskThatKeptRunningFailsAMark",
		edits: []edit{{"multiraft/identity/marks.go", "marks = append(marks, p.declared[incarnation].Marks...)", "_ = incarnation"}},
	},
	{
		name: "goodbye counts on the word of as many keepers as a start needs", caught: "got <nil>, want some databases",
		scenario: "StopIsNotCleanAfterPeersWereConfirmedBehindAFirewall",
		edits:    []edit{{"multiraft/identity/fence.go", "some)) < width(len(all))", "some)) <= len(all)-width(len(all))"}},
	},
	{name: "steady follower acknowledges before its sync", caught: "durability", edits: []edit{
		{"multiraft/steadiness.go", "g.save(m.Entries)", "g.save(m.Entries)\nf.acknowledge(g.log.Last())"},
	}},
	{name: "steady follower appends to another history", caught: lie + "|files|bug|fork", edits: []edit{
		{"multiraft/steady/follower.go", " || m.GetLogTerm() != f.lastTerm", ""},
	}},
	{name: "steady follower takes a change of configuration for a write", caught: "bug", edits: []edit{
		{"multiraft/steady/steady.go", "e.GetType() != pb.EntryNormal", "e == nil"},
	}},
	{name: "steady leader commits alone", caught: lie, edits: []edit{
		{"multiraft/steady/leader.go", "l.commit = l.majority(matches)", "l.commit = max(l.commit, from.Match)"},
		{"multiraft/steady/leader.go", "s.GetCommit() != l.commit || s.Applied != applied", "false"},
	}},
	{name: "steady leader confirms its own check", caught: "quorum: .* answered", edits: []edit{
		{"multiraft/steady/leader.go", "check, true, check\n\tl.confirmed = l.majority(answers)", "check, true, check\nl.confirmed = check"},
	}},
	{
		name: "stalls teach nothing", caught: "a stall has brought elections", scenario: "AMachineThatStallsKeepsItsLeaders",
		edits: []edit{{"multiraft/peers/patience.go", "s.longest = max(s.longest, silence)", ""}},
	},
	{
		name: "crowded machines hand leaders to each other", caught: "leaders have moved", scenario: "NoLeaderMovesBetweenCrowdedMachines",
		edits: []edit{{"multiraft/starvation.go", " && !e.peers.AnySays(wire.FlagHeldUp)", ""}},
	},
	{
		name: "stranded call waits for an election", caught: "no answer yet", scenario: "CallWithoutAMajorityIsRefusedAtOnce",
		edits: []edit{{"multiraft/requests.go", "\t\trs.refuseIfStranded()\n", ""}},
	},
	{
		name: "cold leader keeps its callers", caught: "waits for the replay", scenario: "LeaderThatStillReplaysHandsOver",
		edits: []edit{{"multiraft/requests.go", "\t\tg.lead.leaveIfReplaying()\n", ""}},
	},
	{
		name: "window's entries go to another group", caught: "files|damage|bug", scenario: "APassSurvivesPowerLossesAtBothEnds",
		edits: []edit{{"replica/catchup/pass.go", "FromLog(read[i])", "FromLog(read[len(read)-1-i])"}},
	},
	{
		name: "entries let go before their repair is in force", caught: "files|salvage|damage",
		scenario: "ARepairFromTheLastCheckpointSurvivesACrashAtEachCallToTheDisk",
		edits: []edit{{"replica/files/repair.go", "g.job = repairJob", `
			if g.job = repairJob; f.behind() {
				f.saveBase(f.log.Applied())
			}`}},
	},
	{name: "upkeep fails in silence", caught: "silence", edits: []edit{
		{"multiraft/loop/failures.go", "l.Logger.Warn(", "l.Logger.Debug("},
	}},
	{
		name: "frame without a bound", caught: "bounds", scenario: "CatchingUpFitsTheLinks",
		edits: []edit{{"multiraft/peers/outbox.go", " && start > frame {", " && false {"}},
	},
	{
		name: "crash loop retires a node", caught: "identity",
		scenario: "ManyWorkingLivesWithAWitnessAway",
		edits:    []edit{{"multiraft/witness/witness.go", "s.Position <= h.pruned", "s.Position == 0"}},
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	share, shares := 1, 1 // scripts/shard.sh divides the plants among processes
	if _, err := fmt.Sscanf(cmp.Or(os.Getenv("TEST_SHARE"), "1/1"), "%d/%d", &share, &shares); err != nil {
		t.Fatal(err)
	}
	for i, p := range plants {
		if i%shares != share-1 {
			continue
		}
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			out, err := exec.Command("go", "test", "-overlay", p.overlay(t), "-vet=off", "-count=1",
				"-run", "^Test"+cmp.Or(p.scenario, "Hunt")+"$", "-hunt", p.caught, "-outcomes",
				fmt.Sprint("-trust-disks=", p.trusting),
			).CombinedOutput()
			complaint := regexp.MustCompile(`seed \d+: .*(` + p.caught + `).*`).Find(out)
			if err == nil || complaint == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s", complaint)
		})
	}
}

// overlay writes the edited files, and returns the file that tells the go command about them.
func (p plant) overlay(t *testing.T) string {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range p.edits {
		original, err := filepath.Abs(filepath.Join("..", e.file))
		check(err)
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		check(err)
		if strings.Count(string(source), e.old) != 1 {
			t.Fatalf("%s has changed, so this bug must be planted anew: %q", e.file, e.old)
		}
		replace[original] = filepath.Join(dir, filepath.Base(e.file))
		edited := strings.Replace(string(source), e.old, e.new, 1)
		check(os.WriteFile(replace[original], []byte(edited), 0o600))
	}
	description, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	name := filepath.Join(dir, "overlay.json")
	check(os.WriteFile(name, description, 0o600))
	return name
}
