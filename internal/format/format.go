// Package format keeps the cluster's format: one number for all that members send and store.
//
// A program reads a range of formats, and writes only the one in use. That rises in two steps (R25).
// First every member pins its data folder to the new format, which shuts older programs out of it.
// Then, once all have said so, they use it. So until a member pins, it can go back to its older
// program, and no member is ever sent what it cannot read.
package format

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// The formats of the releases so far. docs/protocol.md says how they differ.
const (
	First  = 1 // release 1.0
	Second = 2 // release 1.1
)

// A Range is the formats that a program reads and can write.
type Range struct{ Oldest, Newest int }

// ErrUnreadable refuses data whose format is outside a program's range.
var ErrUnreadable = errors.New("this release cannot read it, and has changed nothing")

// Check returns an error that tells the operator what to do, unless the range holds the format.
func (r Range) Check(format int) error {
	switch {
	case format > r.Newest:
		return fmt.Errorf("it needs format %d, and the newest known here is %d: %w; install the later release", format, r.Newest, ErrUnreadable)
	case format < r.Oldest:
		return fmt.Errorf("it has format %d, and the oldest known here is %d: %w; first upgrade to a release that knows both, and finalize", format, r.Oldest, ErrUnreadable)
	}
	return nil
}

// A marker is an empty file that has a format in its name, where no flipped bit in a file can
// change it. Markers are never removed, and the highest counts. With none, the format is First.
const (
	pinnedPrefix = "format-pinned-"
	inUsePrefix  = "format-in-use-"
)

// barName is a pin that can be taken back, and that binds no other member. Release 1.0 takes it for a marker, and so keeps out.
const barName = pinnedPrefix + "02"

// Bar durably keeps release 1.0 out of a folder that it would misread for the time being.
func Bar(files vfs.FS, dir string) error {
	if Barred(files, dir) {
		return nil
	}
	return disk.WriteFile(files, files.PathJoin(dir, barName), nil)
}

// Barred reports whether Bar is in force.
func Barred(files vfs.FS, dir string) bool { return disk.Exists(files, files.PathJoin(dir, barName)) }

// Unbar undoes Bar.
func Unbar(files vfs.FS, dir string) error {
	return disk.RemoveAll(files, files.PathJoin(dir, barName))
}

// Markers are the formats of one data folder. They only rise, and are safe for concurrent use.
type Markers struct {
	// Reads is the running program's range.
	Reads Range

	files         vfs.FS
	dir           string
	raising       signal.Mutex // held while the disk is written
	pinned, inUse atomic.Int64
}

// Open reads a folder's markers, and fails if the program must keep out. It writes nothing.
// A folder that holds no data has no format yet, and learns the cluster's from a peer.
func Open(files vfs.FS, dir string, reads Range, holdsData bool) (*Markers, error) {
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	inUse := highest(names, inUsePrefix)
	pinned := max(inUse, highest(names, pinnedPrefix))
	if pinned > reads.Newest {
		err = reads.Check(pinned)
	} else if slices.Contains(names, barName) && reads.Newest < Second {
		err = reads.Check(Second)
	} else if holdsData {
		err = reads.Check(inUse)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	m := &Markers{Reads: reads, files: files, dir: dir, raising: signal.NewMutex()}
	m.pinned.Store(int64(pinned))
	m.inUse.Store(int64(inUse))
	return m, nil
}

func highest(names []string, prefix string) int {
	found := First
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, prefix); ok && name != barName {
			n, _ := strconv.Atoi(digits) // a file that was never renamed into place counts as 0
			found = max(found, n)
		}
	}
	return found
}

// InUse returns the format to write.
func (m *Markers) InUse() int { return int(m.inUse.Load()) }

// Pinned returns the format that a program must read to open the folder.
func (m *Markers) Pinned() int { return max(int(m.pinned.Load()), m.InUse()) }

// Pin durably shuts out of the folder the programs that do not read a format.
func (m *Markers) Pin(format int) error { return m.raise(&m.pinned, pinnedPrefix, format, func() {}) }

// Use durably makes a format the one in use, unless a later one is. It calls prepare after the
// marker is on the disk, and before InUse changes or any other call to Use returns.
func (m *Markers) Use(format int, prepare func()) error {
	return m.raise(&m.inUse, inUsePrefix, format, prepare)
}

func (m *Markers) raise(current *atomic.Int64, prefix string, format int, prepare func()) error {
	if int64(format) <= current.Load() {
		return nil
	}
	m.raising.Lock()
	defer m.raising.Unlock()
	if int64(format) <= current.Load() {
		return nil
	}
	if err := m.Reads.Check(format); err != nil {
		return err
	}
	if err := disk.WriteFile(m.files, m.files.PathJoin(m.dir, prefix+strconv.Itoa(format)), nil); err != nil {
		return fmt.Errorf("record format %d: %w", format, err)
	}
	prepare()
	current.Store(int64(format))
	return nil
}
