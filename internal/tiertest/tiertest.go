// Package tiertest chooses which of a package's tests run under go test -short, from its TestMain.
// Without -short it changes nothing. A single test may as well ask testing.Short itself.
package tiertest

import (
	"flag"
	"strings"
	"testing"
)

// ShortSkips runs a package's tests, and under -short leaves out the named ones. A -skip flag takes their place.
func ShortSkips(m *testing.M, tests ...string) {
	filterIfShort("test.skip", tests)
	m.Run()
}

// ShortRunsOnly runs a package's tests, and under -short only the named ones, if any. A -run flag takes their place.
func ShortRunsOnly(m *testing.M, tests ...string) {
	filterIfShort("test.run", tests)
	m.Run()
}

func filterIfShort(flagName string, tests []string) {
	flag.Parse()
	if filter := flag.Lookup(flagName).Value; testing.Short() && filter.String() == "" {
		_ = filter.Set("^(" + strings.Join(tests, "|") + ")$") // a string flag takes any value
	}
}
