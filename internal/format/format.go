// Package format keeps the one number for all that members send and store. A release reads and writes one format,
// and names it in data folders, backups and handshakes, so that data of any other is refused and never misread.
package format

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Current is this release's format.
const Current = 3

// Unmarked is the format of release 1.0, whose data folders have no marker.
const Unmarked = 1

// ErrUnreadable refuses data of another format.
var ErrUnreadable = errors.New("this release cannot read it, and has changed nothing")

// Check returns an error that tells the operator what to do, if a format is later than Current. An earlier one is migrated.
func Check(format int) error {
	if format > Current {
		return fmt.Errorf("it has format %d, and this release has format %d: %w; install the later release", format, Current, ErrUnreadable)
	}
	return nil
}

// A marker is an empty file that has a format in its name, where no flipped bit in a file can change it.
// Releases 1.0 and 1.1 read markers too, and so keep out of a folder of this format.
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

// Mark durably marks a folder with the Current format, unless it has that marker.
func Mark(files vfs.FS, dir string) error {
	path := files.PathJoin(dir, markerPrefix+strconv.Itoa(Current))
	if disk.Exists(files, path) {
		return nil
	}
	return disk.WriteFile(files, path, nil)
}
