package wal

import (
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	witnessName = "synced"
	// unwitnessedName is an empty file that a new log has until its witness has been synced with a whole sector, which
	// a full disk may delay. After that no power cut can leave the witness without a note, so one that has none is damaged.
	unwitnessedName = "unwitnessed"
	// noteBytes is the size of a note's body, which fills a sector with its checksum, so that no write can tear it.
	noteBytes = sectorBytes - crc32.Size
	// secondNoteAt is where the file has the note again, which no one bad sector takes with the first.
	secondNoteAt = 4096
)

// A witness says how far the log had been synced. Each block says that of those before it, but
// nothing follows the last, which damage could then make look like a write that a crash tore.
// It never says too much, and the zero witness says nothing.
type witness struct {
	place              // where the synced part of the window ends
	next    uint64     // the position after it
	ownNext uint64     // likewise in the own stream
	lastOwn causal.Dot // the edit before that
	// pending has the entries that were being written and had yet to be synced, if some were this member's.
	pending positions
	// illegible says that it may have vouched for anything, but that damage has taken its word.
	illegible bool
}

// positions are those from first to last. The zero value has none.
type positions struct{ first, last uint64 }

// pendingAt returns the first pending position of a log that ends at head, or zero if it does not end among those.
func (w witness) pendingAt(head uint64) uint64 {
	if head < w.pending.first || w.pending.last < head {
		return 0
	}
	return w.pending.first
}

// readWitness fails if it cannot tell what the file holds.
// Until the log is witnessed, one that is missing, torn or has never been written says nothing.
func readWitness(files vfs.FS, dir string) (witness, error) {
	file := scan(files, files.PathJoin(dir, witnessName), place{})
	data := file.bytes(0, sectorBytes)
	if !intact(data) {
		data = file.bytes(secondNoteAt, sectorBytes)
	}
	if err := file.close(); err != nil {
		return witness{}, err
	} else if !intact(data) {
		return witness{illegible: len(file.unreadable) > 0 || witnessed(files, dir)}, nil
	}
	r := codec.NewReader(data)
	return witness{
		place: place{uint32(r.Uint()), int64(r.Uint())}, next: r.Uint(), ownNext: r.Uint(),
		lastOwn: causal.Dot{Origin: causal.Origin(r.Uint()), Counter: r.Uint()}, pending: positions{r.Uint(), r.Uint()},
	}, nil
}

// begun reports whether a log has a folder for either stream.
func begun(files vfs.FS, dir string) bool {
	return disk.Exists(files, files.PathJoin(dir, windowDir)) || disk.Exists(files, files.PathJoin(dir, ownDir))
}

// witnessed reports whether a log must have a witness. No loss of files makes that false while a stream remains.
func witnessed(files vfs.FS, dir string) bool {
	_, err := files.Stat(files.PathJoin(dir, unwitnessedName))
	return err != nil && begun(files, dir)
}

// markUnwitnessed is the first step in making a log. It does nothing to one that has been begun.
func markUnwitnessed(opts Options) error {
	if opts.Scratch || begun(opts.FS, opts.Dir) {
		return nil
	} else if err := disk.MakeDir(opts.FS, opts.Dir); err != nil {
		return err
	}
	return disk.WriteFile(opts.FS, opts.FS.PathJoin(opts.Dir, unwitnessedName), nil)
}

func intact(note []byte) bool {
	return len(note) == sectorBytes && binary.BigEndian.Uint32(note[noteBytes:]) == crc32.Checksum(note[:noteBytes], castagnoli)
}

// encode returns the whole file, in the memory that it is given.
func (w witness) encode(file *[secondNoteAt + sectorBytes]byte) []byte {
	clear(file[:sectorBytes])
	b := file[:0]
	for _, n := range []uint64{
		uint64(w.salt), uint64(w.offset), w.next, w.ownNext,
		uint64(w.lastOwn.Origin), w.lastOwn.Counter, w.pending.first, w.pending.last,
	} {
		b = codec.AppendUint(b, n)
	}
	b = b[:noteBytes]
	copy(file[secondNoteAt:], binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)))
	return file[:]
}

// A witnessFile is written over after every sync, and before own entries are written. It is itself synced only
// once the log is quiet. So it outlives a killed process at once, and costs a write no second sync.
// The log does without it if it fails, unless that leaves it saying that synced entries are pending.
type witnessFile struct {
	files         vfs.FS
	dir           string
	file          vfs.File // nil if it could not be opened
	last          witness  // as of the last sync of the log
	pending       atomic.Bool
	notes         atomic.Uint64
	seen, settled uint64 // notes, as of the last settle and the last sync
	witnessed     bool
	buffer        [secondNoteAt + sectorBytes]byte
}

// openWitness makes the log witnessed if it can, with what its witness has said so far.
func openWitness(opts Options, found witness) *witnessFile {
	w := &witnessFile{files: disk.Impatient(opts.FS), dir: opts.Dir, last: found}
	w.last.pending = positions{} // since the start has synced them, or their positions will be used again
	if opts.ReadOnly || opts.Scratch {
		return w
	}
	w.witnessed = witnessed(w.files, w.dir) && !found.illegible
	if w.file, _ = w.files.OpenReadWrite(w.files.PathJoin(w.dir, witnessName)); !w.witnessed || found.pending != w.last.pending {
		_ = w.write(w.last)
		w.sync()
	}
	return w
}

// announce records that the entries which are not synced, and are about to be written, have not been acknowledged.
func (w *witnessFile) announce(unsynced positions) {
	note := w.last
	if note.pending = unsynced; w.write(note) == nil {
		w.pending.Store(true)
	}
}

// note records that both streams are synced. If it fails their entries must not be acknowledged, since a read-only start would hold them back.
// That is risked for want of room, which is no failure of the disk.
func (w *witnessFile) note(window *segment, ownNext uint64, lastOwn causal.Dot) error {
	w.last = witness{place: place{window.salt, window.bytes}, next: window.next, ownNext: ownNext, lastOwn: lastOwn}
	if err := w.write(w.last); err == nil {
		w.pending.Store(false)
	} else if w.pending.Load() && !disk.NoSpace(err) {
		return err
	}
	return nil
}

func (w *witnessFile) write(note witness) error {
	if w.file == nil {
		return fs.ErrClosed
	}
	_, err := w.file.WriteAt(note.encode(&w.buffer), 0)
	if err == nil {
		w.notes.Add(1)
	}
	return err
}

// settle syncs the file if nothing has been noted since the last call. It does not while entries are
// pending, or a power cut would bring that word back after they had been acknowledged.
func (w *witnessFile) settle() {
	notes := w.notes.Load()
	if notes == w.seen && !w.pending.Load() {
		w.sync()
	}
	w.seen = notes
}

func (w *witnessFile) sync() {
	notes := w.notes.Load()
	if notes == w.settled {
		return
	}
	if w.settled = notes; w.file.SyncData() == nil && !w.witnessed && disk.SyncDir(w.files, w.dir) == nil {
		w.witnessed = disk.RemoveAll(w.files, w.files.PathJoin(w.dir, unwitnessedName)) == nil
	}
}

func (w *witnessFile) close() {
	if w.file != nil {
		w.sync()
		_, w.file = w.file.Close(), nil
	}
}
