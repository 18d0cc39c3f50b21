package tiertest

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// modeVariable makes the test binary play a package that uses one of the filters.
const modeVariable = "TIERTEST_MODE"

func TestMain(m *testing.M) {
	switch os.Getenv(modeVariable) {
	case "skips":
		ShortSkips(m, "TestChild")
	case "only":
		ShortRunsOnly(m, "TestChild")
	case "none":
		ShortRunsOnly(m)
	default:
		m.Run()
	}
}

func TestChild(t *testing.T) {
	if os.Getenv(modeVariable) == "" {
		t.Skip("runs only in a child of TestChildrenLeaveOutTestsOnlyUnderShort")
	}
}

func TestChildrenLeaveOutTestsOnlyUnderShort(t *testing.T) {
	if os.Getenv(modeVariable) != "" {
		return
	}
	const child, parent = "TestChild", "TestChildrenLeaveOutTestsOnlyUnderShort"
	for _, c := range []struct{ mode, flags, want string }{
		{"skips", "", child + " " + parent},
		{"only", "", child + " " + parent},
		{"none", "", child + " " + parent},
		{"skips", "-test.short", parent},
		{"only", "-test.short", child},
		{"none", "-test.short", ""},
		{"only", "-test.short -test.run=Leave", parent},
	} {
		run := exec.CommandContext(t.Context(), os.Args[0], strings.Fields("-test.v "+c.flags)...)
		run.Env = append(os.Environ(), modeVariable+"="+c.mode)
		output, err := run.CombinedOutput()
		var ran []string
		for _, match := range regexp.MustCompile(`--- PASS: (\w+)`).FindAllStringSubmatch(string(output), -1) {
			ran = append(ran, match[1])
		}
		if got := strings.Join(ran, " "); err != nil || got != c.want {
			t.Errorf("%s with %q ran %q, want %q: %v", c.mode, c.flags, got, c.want, err)
		}
	}
}
