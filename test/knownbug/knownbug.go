// Package knownbug marks the tests of open bugs, which are expected to fail.
package knownbug

import "testing"

// Expect takes the result of checking a promise that an open bug breaks. The bug is named like its
// file in journal/bugs, without ".md". The test passes while the promise is broken, and
// fails once it holds, so that a bug that has gone does not stay among the known issues.
//
// Trouble in setting the check up must fail the test in the usual way, and not arrive here.
func Expect(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the open bug %s did not show. If it is fixed, make this an ordinary test, and "+
			"update journal/bugs/%[1]s.md and the known issues", bug)
		return
	}
	t.Logf("expected failure, see journal/bugs/%s.md: %v", bug, broken)
}

// ExpectRace is [Expect] for a bug that shows only if a race goes its way. It passes also when that misses.
func ExpectRace(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Logf("the open bug %s did not show this time", bug)
		return
	}
	Expect(t, bug, broken)
}
