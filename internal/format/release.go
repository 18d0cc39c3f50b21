package format

import (
	"strconv"
	"strings"
)

// The major versions of the releases that matter to an upgrade.
const (
	// oldestPeer is the earliest that this release runs beside. Release 2.0 offers the same link number, so only
	// its reports give it away.
	oldestPeer = 3
	// firstCurrent is the first that knows the Current format.
	firstCurrent = 4
)

// KnowsCurrent reports whether the release of that name can be raised to Current.
func KnowsCurrent(release string) bool { return major(release) >= firstCurrent }

// Earlier reports whether a name is that of a release which cannot.
func Earlier(release string) bool { return major(release) != 0 && !KnowsCurrent(release) }

// TooOld reports whether this release does not run beside the one of that name.
func TooOld(release string) bool { return major(release) != 0 && major(release) < oldestPeer }

// major returns zero for a name that does not begin with a version.
func major(release string) int {
	digits, _, _ := strings.Cut(release, ".")
	n, _ := strconv.Atoi(digits)
	return n
}
