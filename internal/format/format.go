// Package format keeps the numbers that say what a member may store, send and make, so that two releases can run side
// by side. Each number is Previous or Current:
//
//   - The disk number covers log blocks, tables and manifests. While it is Previous, release 3.0 can open the folder.
//   - The link number covers frames, messages, state deltas and range repair. Each handshake agrees on one.
//   - The level covers the edits that may be made: batch bytes, envelopes, patches, reserved keys and contexts.
//
// Gate what is made, and never what is accepted. Merging must read none of the three, since equal clocks must mean
// equal data at members that have yet to hear of a raise.
package format

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// Unmarked is the format of release 1.0, whose data folders have no marker.
	Unmarked = 1
	// Previous is the format of releases 2.0 and 3.0. It opens in place, and an earlier one is migrated to it.
	Previous = 3
	// Current is the highest format that this release knows.
	Current = 4
)

// ErrUnreadable refuses data of another format.
var ErrUnreadable = errors.New("this release cannot read it, and has changed nothing")

// Check returns an error that tells the operator what to do, if a format is later than Current.
func Check(format int) error {
	if format > Current {
		return fmt.Errorf("it has format %d, and this release has format %d: %w; install the later release",
			format, Current, ErrUnreadable)
	}
	return nil
}

// A marker is an empty file that has a format in its name, where no flipped bit in a file can change it.
// Every release reads markers, and keeps out of a folder with one that is too high.
const markerPrefix = "format-in-use-"

// Marked returns the highest format that a folder's names mark it with, or zero if it has no marker.
func Marked(names []string) (format int) {
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, markerPrefix); ok {
			n, _ := strconv.Atoi(digits) // a file that was never renamed into place counts as 0
			format = max(format, n)
		}
	}
	return format
}

// Mark durably marks a folder with a format, unless it has a marker as high.
func Mark(files vfs.FS, dir string, format int) error {
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	path := func(format int) string { return files.PathJoin(dir, markerPrefix+strconv.Itoa(format)) }
	switch marked := Marked(names); {
	case marked < Previous:
		return disk.WriteFile(files, path(format), nil)
	case marked < format: // a rename needs no room, so a full disk can do it
		if err := files.Rename(path(marked), path(format)); err != nil {
			return err
		}
	}
	return disk.SyncDir(files, dir) // an earlier call may have failed before its sync
}
