package consumers

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

func TestWebhooksThatHangHoldUpNoOther(t *testing.T) {
	withFleet(t, func(f *fleet) {
		hook, send := f.sender(func(ctx context.Context, name string) bool { return name == "sound" || work.Sleep(ctx, time.Hour) })
		for i := range 150 {
			f.exec(fmt.Sprint("hung", i))
		}
		f.exec("sound", "CREATE TABLE t(a)")
		defer f.start(send)()
		for i := range 20 { // through first attempts and retries
			f.exec("sound", "INSERT INTO t VALUES (1)")
			if time.Sleep(2 * time.Second); hook.summary("sound") != "on schema"+strings.Repeat(" rows", i+1) {
				t.Fatalf("2 s after commit %d the webhook has %q", i+1, hook.summary("sound"))
			}
		}
	})
}

func TestOnceEndsThoughADatabaseOutrunsIt(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.exec("acme", "CREATE TABLE t(a)")
		write := func(commits int) {
			for range commits {
				f.exec("acme", "INSERT INTO t VALUES (1)")
			}
		}
		outrun := func(commits, reads int) func(string) {
			return func(string) {
				if reads--; reads < 0 {
					t.Error("it does not end")
				} else {
					write(commits)
				}
			}
		}
		write(150)
		hook, send := f.sender(nil)
		f.onRead = outrun(sendBatch+10, 5)
		if f.check(send(f.Context(), f.options(true))); len(hook.of("acme")) < 152 {
			t.Errorf("it has posted only %d", len(hook.of("acme")))
		}
		f.onRead = nil
		f.check(f.mirrorOnce())
		write(1)
		f.onRead = outrun(1100, 4)
		f.check(f.mirrorOnce())
	})
}

func TestADeletionIsPostedThoughNothingElseWas(t *testing.T) {
	withFleet(t, func(f *fleet) {
		var up atomic.Bool
		hook, send := f.sender(func(context.Context, string) bool { return up.Load() })
		f.exec("acme", "CREATE TABLE t(a)")
		if send(f.Context(), f.options(true)) == nil {
			t.Error("it has succeeded without a delivery")
		}
		f.delete("acme")
		up.Store(true)
		for range 2 {
			if f.check(send(f.Context(), f.options(true))); hook.summary("acme") != "deleted" {
				t.Errorf("the webhook has %q", hook.summary("acme"))
			}
		}
	})
}

func TestALargeCommitIsPostedWhole(t *testing.T) {
	withFleet(t, func(f *fleet) {
		hook, send := f.sender(nil)
		f.exec("acme", "CREATE TABLE t(a)", numbers+`INSERT INTO t SELECT printf('%0100d}\"]', i) FROM n LIMIT 50000`)
		f.check(send(f.Context(), f.options(true)))
		if got := hook.of("acme"); len(got) != 3 || len(got[2].Changes) != 50000 {
			t.Errorf("the webhook has %q", hook.summary("acme"))
		}
	})
}
