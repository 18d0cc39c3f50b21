package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	witnessName = "synced"
	// witnessedName is an empty file, which says that the witness has been synced with a whole sector. No power cut can then leave it without a note.
	// Release 1.0 makes none, and nor can a full disk.
	witnessedName = "witnessed"
	// noteBytes is the size of a note's body, which fills a sector with its length and checksum.
	noteBytes = sectorBytes - 2 - crc32.Size
)

// A witness says how far the log had been synced. Each block says that of those before it, but
// nothing follows the last, which damage could then make look like a write that a crash tore.
// It never says too much, and the zero witness says nothing.
type witness struct {
	place              // where the synced part of a segment ends
	next  uint64       // the position after it
	own   causal.Clock // this member's last edits in it
	// pending has the entries that were being written and had yet to be synced, if some were this member's.
	pending positions
	// abridged says that own is not known.
	abridged bool
	// illegible says that it may have vouched for anything, but that damage has taken its word.
	illegible bool
}

// positions are those from first to last. The zero value has none.
type positions struct{ first, last uint64 }

func (p positions) append(b []byte) []byte {
	if p == (positions{}) { // which is what a note's padding reads as
		return b
	}
	return codec.AppendUint(codec.AppendUint(b, p.first), p.last)
}

// readWitness fails if it cannot tell what the file holds. Until the log is witnessed, one that is missing, torn or has never been written says nothing.
func readWitness(files vfs.FS, dir string) (witness, error) {
	var data []byte
	path := files.PathJoin(dir, witnessName)
	err := disk.Insist(files, path, func() (err error) {
		data, err = disk.ReadFile(files, path)
		return err
	})
	if err != nil && !disk.Unreadable(err) && !errors.Is(err, fs.ErrNotExist) {
		return witness{}, err
	}
	if w, legible := parseWitness(data); legible {
		return w, nil
	}
	witnessed := disk.Exists(files, files.PathJoin(dir, witnessedName))
	return witness{illegible: witnessed || disk.Unreadable(err) || len(bytes.TrimLeft(data, "\x00")) > 0 && !tornWitness(data)}, nil
}

// append appends a note, of one sector, so that no write can tear it. If the own edits do not fit, that one is abridged, and
// another follows, which has them. The checksum of an abridged one is inverted, or release 1.0 would take it that there were none.
func (w witness) append(b []byte) []byte {
	head := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, w.salt), w.offset), w.next)
	seal := func(b, body []byte, mask uint32) []byte {
		body = append(body, make([]byte, max(0, noteBytes-len(body)))...)
		return binary.BigEndian.AppendUint32(codec.AppendBytes(b, body), crc32.Checksum(body, castagnoli)^mask)
	}
	body := w.pending.append(w.own.Append(slices.Clone(head)))
	if len(body) > noteBytes || w.abridged {
		b = seal(b, w.pending.append(causal.Clock{}.Append(head)), math.MaxUint32)
	}
	if w.abridged {
		return b
	}
	return seal(b, body, 0)
}

func parseWitness(data []byte) (w witness, legible bool) {
	r := codec.NewReader(data)
	body, crc := r.Bytes(), r.Rest()
	abridged := len(body) == noteBytes && len(crc) >= crc32.Size && ^binary.BigEndian.Uint32(crc) == crc32.Checksum(body, castagnoli)
	if !abridged && !intact(body, crc) {
		return witness{}, false
	}
	r = codec.NewReader(body)
	w = witness{place: place{uint32(r.Uint()), int64(r.Uint())}, next: r.Uint(), own: causal.ReadClock(r), abridged: abridged}
	if w.pending = (positions{r.Uint(), r.Uint()}); abridged {
		if whole, legible := parseWitness(crc[crc32.Size:]); legible && whole.place == w.place { // unless it is torn, or of another sync
			w.own, w.abridged = whole.own, false
		}
	}
	return w, true
}

func intact(body, crc []byte) bool {
	return len(body) > 0 && len(crc) >= crc32.Size && binary.BigEndian.Uint32(crc) == crc32.Checksum(body, castagnoli)
}

// tornWitness reports whether a power cut can have left data, which is not intact, in a log that is not witnessed. That takes a note that had outgrown
// the file, whose new length may reach the disk later than its bytes, or one of several sectors. Either begins as a note does.
func tornWitness(data []byte) bool {
	const dotBytesMin, dotBytesMax = 8 + 1, 8 + binary.MaxVarintLen64
	size, n := binary.Uvarint(data)
	last := len(data) - crc32.Size
	if size == noteBytes {
		return len(data) < sectorBytes
	} else if n <= 0 || n > last || size <= uint64(min(last, sectorBytes-crc32.Size)-n) || intact(data[n:last], data[last:]) {
		return false // in the last case only its size is wrong
	}
	r := codec.NewReader(data[n:])
	_, _, _, dots := r.Uint(), r.Uint(), r.Uint(), r.Uint()
	size -= uint64(len(data) - n - len(r.Rest()))
	return r.Failed() || dots <= size/dotBytesMin && size <= dots*dotBytesMax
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
}

// openWitness makes the log witnessed if it can, with what its witness has said so far.
func openWitness(opts Options, found witness) *witnessFile {
	w := &witnessFile{files: disk.Impatient(opts.FS), dir: opts.Dir, last: found}
	w.last.pending = positions{} // since the start has synced them, or their positions will be used again
	if opts.ReadOnly || opts.Scratch {
		return w
	}
	w.witnessed = disk.Exists(w.files, w.files.PathJoin(w.dir, witnessedName)) && !found.illegible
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

// note records that all of seg is synced. If it fails they must not be acknowledged, since a read-only start would hold them back.
// That is risked for want of room, which is no failure of the disk.
func (w *witnessFile) note(seg *segment, member causal.MemberID) error {
	w.last = witness{place: place{seg.salt, seg.bytes}, next: seg.next, own: seg.clockOf(member)}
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
	_, err := w.file.WriteAt(note.append(make([]byte, 0, sectorBytes)), 0)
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
		w.witnessed = disk.WriteFile(w.files, w.files.PathJoin(w.dir, witnessedName), nil) == nil
	}
}

func (w *witnessFile) close() {
	if w.file != nil {
		w.sync()
		_, w.file = w.file.Close(), nil
	}
}
