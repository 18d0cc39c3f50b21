package feed

import (
	"cmp"
	"math"
	"sync"
	"time"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// readerKeep is the least time for which edits are kept while somebody reads the feed.
	readerKeep = time.Minute
	// keepMarks is how finely the time for which edits are kept is divided.
	keepMarks = 64
	// idleFile is an empty file in the data folder, which exists while nobody reads the feed.
	idleFile = "feed-idle"
)

// readers knows whether the feed has been read within readerKeep. A start on a used folder counts as a read, unless it finds the idleFile.
type readers struct {
	files vfs.FS
	path  string

	mu     sync.Mutex
	readAt time.Time
	idle   bool // the file exists
}

func loadReaders(files vfs.FS, dir string, used bool) *readers {
	r := &readers{files: disk.Impatient(files), path: files.PathJoin(dir, idleFile)}
	if r.idle = disk.Exists(files, r.path); used && !r.idle {
		r.readAt = time.Now()
	}
	r.present(time.Now())
	return r
}

// note is told of each read. A disk that takes no writes still serves the feed, and the next read tries to remove the file again.
func (r *readers) note() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readAt = time.Now()
	r.idle = r.idle && disk.RemoveAll(r.files, r.path) != nil
}

// present reports whether the feed is being read, and makes the file once it is not.
func (r *readers) present(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.readAt) < readerKeep {
		return true
	}
	r.idle = r.idle || disk.WriteFile(r.files, r.path, nil) == nil
	return false
}

// A mark says that the log had come no further than a position at some time.
type mark struct {
	at       time.Time
	position uint64
}

// KeepAfter returns the position after which the log should keep even stable edits.
// It is called each round. Edits from before this incarnation count as made when it began.
func (f *Feed) KeepAfter(now time.Time, head uint64) uint64 {
	defer f.noteDrops(now)
	keep := f.keep
	if f.readers.present(now) {
		keep = max(keep, readerKeep)
	}
	if keep == 0 {
		f.marks = nil
		return math.MaxUint64
	}
	if last := len(f.marks) - 1; last < 0 || now.Sub(f.marks[last].at) >= keep/keepMarks {
		f.marks = append(f.marks, mark{now, head})
	}
	for len(f.marks) > 1 && now.Sub(f.marks[1].at) >= keep {
		f.marks = f.marks[1:]
	}
	if now.Sub(f.marks[0].at) < keep {
		return 0
	}
	return f.marks[0].position
}

// noteDrops works out whether the log has dropped an entry that is younger than the time for which it was to keep them.
func (f *Feed) noteDrops(now time.Time) {
	if f.keep == 0 {
		return
	}
	oldest := f.eng.Log().Oldest().Position()
	f.firstKept = cmp.Or(f.firstKept, oldest)
	owed := f.firstKept // the first position that should still be there
	for _, m := range f.marks {
		if now.Sub(m.at) >= f.keep {
			owed = max(owed, m.position+1)
		}
	}
	f.cutShort.Store(oldest > owed)
}

// CutShort reports whether the log's limit keeps the feed from having edits for as long as it was told to.
func (f *Feed) CutShort() bool { return f.cutShort.Load() }
