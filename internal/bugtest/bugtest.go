// Package bugtest runs the tests of known bugs, which are expected to fail.
package bugtest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
)

// showBugs is the variable that makes such a test an ordinary one, which fails.
// That shows the failure itself. It is off since the suite would fail. Set it while working on a known bug. The gain was not measured, and
// there is no journal entry.
const showBugs = "DEPOT_SHOW_BUGS"

// showing says that showBugs was set.
var showing atomic.Bool

// ExpectFailure runs a test that asserts the right behaviour, which the named bug denies. It passes only if
// that test fails with output that matches the regular expression reason. A failure cannot be taken back,
// so the test runs in a process of its own, and the caller should do nothing else.
func ExpectFailure(t *testing.T, bug, reason string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(showBugs) != "" || showing.Load() {
		showing.Store(true)
		os.Unsetenv(showBugs) // the test may run depot, which refuses a setting that it does not know
		test(t)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+only(t.Name()), "-test.timeout=20m")
	child.Env = append(os.Environ(), showBugs+"=1")
	output, err := child.CombinedOutput()
	if err := judge(output, err, regexp.MustCompile(reason)); err != nil {
		t.Fatalf("bug %s: %v\n%s", bug, err, output)
	}
	t.Logf("bug %s is still there, as expected", bug)
}

// only returns the pattern that selects one test or subtest.
func only(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}

var errGone = errors.New("its test passed; if it is fixed, make the test an ordinary one, and take it from the known issues")

// judge returns nil if a test's process failed, and only for the reason.
func judge(output []byte, exit error, reason *regexp.Regexp) error {
	switch _, failed := errors.AsType[*exec.ExitError](exit); {
	case exit == nil:
		return errGone
	case !failed:
		return fmt.Errorf("its test did not run: %w", exit)
	case strings.Contains(string(output), "WARNING: DATA RACE"):
		return errors.New("its test has a data race")
	case !reason.Match(output):
		return fmt.Errorf("its test failed, but did not say %q", reason)
	}
	return nil
}
