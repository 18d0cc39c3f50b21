// Package shelf is the files' bytes on one site's disk. It knows nothing of records or of other sites.
//
// Each copy of a file is one file on the disk, and the folder that it is in, its shelf, says why the site has it.
// There is no other index, so a start reads nothing of the copies that are merely kept.
//
//	files/SHELF/ab/NAME   a copy. ab is the first byte of its name
//	files/uploads/        uploads, which last through a restart
//	files/drafts/         bytes on their way in, which do not
package shelf

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Dir is the store's folder, within a data folder. It is made only when the first file comes.
const Dir = "files"

// A Shelf says why a site holds a copy.
type Shelf string

// The shelves. Every copy but a Partial one is whole, and was synced before it got its name.
const (
	Nowhere Shelf = ""
	// Kept has the files of which this site is a keeper.
	Kept Shelf = "kept"
	// Unsent has those that must stay until their keepers say that they have them.
	Unsent Shelf = "unsent"
	// Pinned and Cached have copies that nobody else counts on.
	Pinned Shelf = "pinned"
	Cached Shelf = "cached"
	// Deleted has those that no record shows, until they are collected.
	Deleted Shelf = "deleted"
	// Partial has those of which some pieces are missing or damaged. It is also the queue of files to fetch.
	Partial Shelf = "partial"
)

// All lists the shelves, in the order in which a copy is looked for.
var All = []Shelf{Kept, Unsent, Cached, Pinned, Deleted, Partial}

// Shards is how many folders each shelf has.
const Shards = 256

// What a client can be told.
var (
	ErrNoRoom = errors.New("this site is short of room, and keeps what is left for edits; it takes no files until it has more")
	ErrDisk   = errors.New("this site's disk has failed to store or read a file")
)

// ErrAbsent says that a copy is on no shelf, or not on the one that was named.
var ErrAbsent = errors.New("this site has no such copy of the file")

// explain gives a failure of the disk one of the errors that clients are told.
func explain(err error) error {
	switch {
	case err == nil || errors.Is(err, ErrNoRoom) || errors.Is(err, ErrDisk):
		return err
	case disk.NoSpace(err):
		return fmt.Errorf("%w: %v", ErrNoRoom, err)
	}
	return fmt.Errorf("%w: %v", ErrDisk, err)
}

// A Name is what a copy is filed under. The copies of one key share a folder, so they can be found from the key alone.
type Name struct {
	KeyHash [8]byte
	ID      fileref.ID
}

// NameOf returns the name of one version of a file. The key is the client's, as everywhere in this package.
func NameOf(key string, id fileref.ID) Name {
	sum := sha256.Sum256([]byte(key))
	return Name{[8]byte(sum[:]), id}
}

// ParseName reads what String wrote.
func ParseName(text string) (_ Name, ok bool) {
	first, second, _ := strings.Cut(text, "-")
	keyHash, err := hex.DecodeString(first)
	id, badID := fileref.ParseID(second)
	if err != nil || badID != nil || len(keyHash) != len(Name{}.KeyHash) {
		return Name{}, false
	}
	return Name{[8]byte(keyHash), id}, true
}

func (n Name) String() string { return hex.EncodeToString(n.KeyHash[:]) + "-" + n.ID.String() }

// Shard returns the number of its folder on each shelf.
func (n Name) Shard() int { return int(n.KeyHash[0]) }

// Options says where a store is, and how much it may take.
type Options struct {
	FS  vfs.FS
	Dir string // the data folder
	// Room returns how many bytes may yet be added.
	Room func() int64
	// CacheBytes bounds the Cached shelf.
	CacheBytes int64
}

// A Store is safe for concurrent use.
type Store struct {
	opts  Options
	used  atomic.Bool
	cache cache
	// counts has those of the Unsent and the Partial shelf.
	counts map[Shelf]*atomic.Int64
	// A shard's lock is held to open, move or remove one of its copies, so a copy is never missed between two shelves.
	shards [Shards]signal.Mutex
	// making is held to make a folder, until that is durable. made has the ones that are.
	making signal.Mutex
	made   map[string]bool
	// Claims keeps two tasks from working on one file. uploading does the same for uploads.
	Claims    Claims[fileref.ID]
	uploading Claims[string]
}

// Inspect returns a store that is only to be read, and changes nothing in it.
func Inspect(files vfs.FS, dataDir string) *Store {
	s := &Store{opts: Options{FS: files, Dir: dataDir}}
	s.used.Store(disk.Exists(files, s.Path()))
	return s
}

// Open never fails: whatever is wrong with the disk is met again by the call that needs it.
func Open(opts Options) *Store {
	s := &Store{
		opts: opts, making: signal.NewMutex(), made: map[string]bool{},
		counts: map[Shelf]*atomic.Int64{Unsent: {}, Partial: {}},
	}
	for i := range s.shards {
		s.shards[i] = signal.NewMutex()
	}
	if s.used.Store(disk.Exists(opts.FS, s.Path())); !s.Used() {
		return s
	}
	_ = opts.FS.RemoveAll(s.Path(draftsDir))
	for on, count := range s.counts {
		for shard := range Shards {
			names, _ := s.Names(on, shard)
			count.Add(int64(len(names)))
		}
	}
	return s
}

// Used reports whether a file has ever come to this site.
func (s *Store) Used() bool { return s.used.Load() }

// Count returns how many copies are Unsent, or Partial.
func (s *Store) Count(on Shelf) int64 { return max(s.counts[on].Load(), 0) }

// Path returns that of something in the store's folder.
func (s *Store) Path(names ...string) string {
	return s.opts.FS.PathJoin(append([]string{s.opts.Dir, Dir}, names...)...)
}

func (s *Store) shardPath(on Shelf, shard int) string {
	return s.Path(string(on), fmt.Sprintf("%02x", shard))
}

func (s *Store) copyPath(on Shelf, name Name) string {
	return s.opts.FS.PathJoin(s.shardPath(on, name.Shard()), name.String())
}

func (s *Store) makeDir(dir string) error {
	s.making.Lock()
	defer s.making.Unlock()
	return s.makeDirLocked(dir)
}

// makeDirLocked syncs each parent once in a run, even if the folder is there: an earlier run may have ended before that.
func (s *Store) makeDirLocked(dir string) error {
	if s.used.Store(true); s.made[dir] {
		return nil
	} else if dir != s.Path() {
		if err := s.makeDirLocked(s.opts.FS.PathDir(dir)); err != nil {
			return err
		}
	}
	err := disk.MakeDir(s.opts.FS, dir)
	s.made[dir] = err == nil
	return err
}

// Names returns those of one shard of a shelf, in order.
func (s *Store) Names(on Shelf, shard int) (names []Name, _ error) {
	listed, err := s.opts.FS.List(s.shardPath(on, shard))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(listed)
	for _, text := range listed {
		if name, ok := ParseName(text); ok && name.Shard() == shard {
			names = append(names, name)
		}
	}
	return names, explain(err)
}

// Empty reports whether a shelf is known to have no copy.
func (s *Store) Empty(on Shelf) bool {
	for shard := range Shards {
		if names, err := s.Names(on, shard); err != nil || len(names) > 0 {
			return false
		}
	}
	return true
}

func (s *Store) lock(name Name) (unlock func()) {
	m := s.shards[name.Shard()]
	m.Lock()
	return m.Unlock
}

// Find returns the first shelf that has a copy, or Nowhere.
func (s *Store) Find(name Name) Shelf {
	if !s.Used() {
		return Nowhere
	}
	defer s.lock(name)()
	for _, on := range All {
		if _, err := s.opts.FS.Stat(s.copyPath(on, name)); err == nil {
			return on
		}
	}
	return Nowhere
}

// Move durably puts a copy on another shelf. To Nowhere it removes the copy, which a power cut may undo.
// A power cut may also leave a copy on both shelves, and a later Move then makes them one.
func (s *Store) Move(name Name, from, to Shelf) error {
	defer s.lock(name)()
	source := s.copyPath(from, name)
	if !disk.Exists(s.opts.FS, source) {
		return ErrAbsent
	} else if from == to {
		return nil
	} else if to != Nowhere {
		if err := s.link(source, name, to); err != nil {
			return err
		}
	}
	if err := s.opts.FS.Remove(source); err != nil {
		return explain(err)
	}
	s.noteRemoved(from, name)
	return nil
}

// link durably gives a file a name on a shelf, unless the shelf has that copy already. It needs the shard's lock.
func (s *Store) link(source string, name Name, to Shelf) error {
	dir := s.shardPath(to, name.Shard())
	if err := s.makeDir(dir); err != nil {
		return explain(err)
	}
	if err := s.opts.FS.Link(source, s.copyPath(to, name)); err == nil {
		s.noteAdded(to, name)
	} else if !errors.Is(err, fs.ErrExist) {
		return explain(err)
	}
	return explain(disk.SyncDir(s.opts.FS, dir))
}

func (s *Store) noteAdded(on Shelf, name Name) {
	if count := s.counts[on]; count != nil {
		count.Add(1)
	} else if on == Cached {
		s.noteCached(name)
	}
}

func (s *Store) noteRemoved(on Shelf, name Name) {
	if count := s.counts[on]; count != nil {
		count.Add(-1)
	} else if on == Cached {
		s.cache.forget(name)
	}
}

// CheckRoom passes so many more bytes, if they fit now or once some cached copies have gone.
func (s *Store) CheckRoom(bytes int64) error {
	if short := bytes - s.opts.Room(); short > 0 {
		if s.evict(short); bytes > s.opts.Room() {
			return ErrNoRoom
		}
	}
	return nil
}

// Full reports whether no more bytes fit.
func (s *Store) Full() bool { return s.opts.Room() <= 0 }

// LoadState reads a small file that SaveState wrote.
func (s *Store) LoadState(name string, state any) error {
	return disk.Load(s.opts.FS, s.Path(name), state)
}

// SaveState atomically replaces a small file in the store's folder.
func (s *Store) SaveState(name string, state any) error {
	return disk.Save(s.opts.FS, s.Path(name), state)
}

// marginMax is enough for a full log and the compactions beside it.
const marginMax = 8 << 30

// RoomOn returns how many bytes of files a volume can take. They leave a tenth of the disk, up to marginMax, beyond the
// reserve at which edits stop.
func RoomOn(v *disk.Volume) int64 { return v.Room() - min(disk.Size(v)/10, marginMax) }
