package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/node"
)

func TestSizesAndDurationsTakeUnits(t *testing.T) {
	for _, c := range []struct{ command, flag, text, want string }{
		{"token", "ttl", "30d", "720h0m0s"},
		{"serve", "dead-after", "1d12h", "36h0m0s"},
		{"serve", "slow-sync", "1.5ms", "1.5ms"},
		{"serve", "key-lifetime", "30", ""},
		{"serve", "log-limit", "256MiB", "256 MiB"},
		{"serve", "log-limit", "16777216", "16 MiB"},
		{"serve", "log-limit", "1,5GB", ""},
		{"db export", "timeout", "1w", "168h0m0s"},
		{"bench month-end", "memory", "3GiB", "3.0 GiB"},
	} {
		root := newRootCommand()
		acceptDays(root)
		cmd, _, _ := root.Find(strings.Fields(c.command))
		got := ""
		if cmd.ParseFlags([]string{"--" + c.flag, c.text}) == nil {
			got = cmd.Flag(c.flag).Value.String()
		}
		if got != c.want {
			t.Errorf("%s --%s %s is %q, want %q", c.command, c.flag, c.text, got, c.want)
		}
	}
}

func TestSystemdLeavesDownANodeThatNeedsAnOperator(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/flotilla.service")
	if err != nil {
		t.Fatal(err)
	}
	_, setting, _ := strings.Cut(string(unit), "\nRestartPreventExitStatus=")
	setting, _, _ = strings.Cut(setting, "\n")
	final := strings.Fields(setting)
	for cause, want := range map[error]bool{
		disk.ErrSync: true, disk.ErrUnknownFormat: true, os.ErrPermission: false,
	} {
		code := exitCode(nodeExit(fmt.Errorf("log: %w", cause)))
		if slices.Contains(final, fmt.Sprint(code)) != want {
			t.Errorf("%v exits %d, and the unit has %v", cause, code, final)
		}
	}
}

func TestSystemdAcceptsAStopThatWasCutShort(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/flotilla.service")
	if err != nil {
		t.Fatal(err)
	}
	code := exitCode(nodeExit(node.ErrCutShort))
	if code <= 1 || !strings.Contains(string(unit), fmt.Sprintf("\nSuccessExitStatus=%d\n", code)) {
		t.Errorf("it exits %d, which is not a code of its own that the unit accepts", code)
	}
	if retired := exitCode(nodeExit(node.ErrRetiredInStop)); retired != code {
		t.Errorf("a node that retires as it stops exits %d, not %d", retired, code)
	}
}

func TestSystemdDoesNotStartWithoutTheVolume(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/flotilla.service")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range []string{"AssertPathIsMountPoint", "Environment=FLOTILLA_DATA"} {
		if !strings.Contains(string(unit), "\n"+setting+"=/var/lib/flotilla\n") {
			t.Errorf("%s is not the data directory", setting)
		}
	}
}
