//go:build nextformat

package format

// Supported has one more format in the build that stands in for the next release, in tests of
// upgrades. That format differs in every stored value, and in every byte between members.
// The tag nextformat is off since no release could read what this build writes. Turn it on only for depot-lab check --upgrade. The gain was
// not measured; see journal/upgrades.md.
var Supported = Range{Oldest: First, Newest: Second + 1}

// ReleaseSuffix marks the version of a program that is not a release.
const ReleaseSuffix = ".next"
