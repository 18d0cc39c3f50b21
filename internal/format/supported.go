//go:build !nextformat

package format

// Supported is this program's range. A release that changes anything sent or stored raises Newest,
// and makes that change only where the new format is in use. Its Oldest is at most the previous release's Newest.
var Supported = Range{Oldest: First, Newest: Second}

// ReleaseSuffix marks the version of a program that is not a release.
const ReleaseSuffix = ""
