package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const witnessName = "synced"

// A witness says how far the log had been synced. Each block says that of those before it, but
// nothing follows the last, which damage could then make look like a write that a crash tore.
// It never says too much, and the zero witness says nothing.
type witness struct {
	place              // where the synced part of a segment ends
	next  uint64       // the position after it
	own   causal.Clock // this member's last edits in it
	// illegible says that it may have vouched for anything, but that damage has taken its word.
	illegible bool
}

// readWitness fails if it cannot tell what the file holds. One that is missing, torn or has never been written says nothing.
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
	r := codec.NewReader(data)
	body, crc := r.Bytes(), r.Rest()
	if !intact(body, crc) {
		return witness{illegible: disk.Unreadable(err) || len(bytes.TrimLeft(data, "\x00")) > 0 && !tornWitness(data)}, nil
	}
	r = codec.NewReader(body)
	return witness{place: place{uint32(r.Uint()), int64(r.Uint())}, next: r.Uint(), own: causal.ReadClock(r)}, nil
}

func intact(body, crc []byte) bool {
	return len(body) > 0 && len(crc) >= crc32.Size && binary.BigEndian.Uint32(crc) == crc32.Checksum(body, castagnoli)
}

// tornWitness reports whether a power cut can have left data, which is not intact. That takes a note that had outgrown
// the file, whose new length may reach the disk later than its bytes, or one of several sectors. Either begins as a note does.
func tornWitness(data []byte) bool {
	const dotBytesMin, dotBytesMax = 8 + 1, 8 + binary.MaxVarintLen64
	size, n := binary.Uvarint(data)
	last := len(data) - crc32.Size
	if n <= 0 || n > last || size <= uint64(min(last, sectorBytes-crc32.Size)-n) || intact(data[n:last], data[last:]) {
		return false // in the last case only its size is wrong
	}
	r := codec.NewReader(data[n:])
	_, _, _, dots := r.Uint(), r.Uint(), r.Uint(), r.Uint()
	size -= uint64(len(data) - n - len(r.Rest()))
	return r.Failed() || dots <= size/dotBytesMin && size <= dots*dotBytesMax
}

// A witnessFile is written over after every sync, and is itself synced only once the log is
// quiet. So it outlives a killed process at once, and costs a write no second sync.
// The log does without it if it fails.
type witnessFile struct {
	file          vfs.File // nil if it could not be opened
	notes         atomic.Uint64
	seen, settled uint64 // notes, as of the last settle and the last sync
}

func openWitness(files vfs.FS, dir string) *witnessFile {
	files = disk.Impatient(files)
	file, err := files.OpenReadWrite(files.PathJoin(dir, witnessName))
	if err == nil {
		_ = disk.SyncDir(files, dir)
	}
	return &witnessFile{file: file}
}

// note records that all of seg is synced.
func (w *witnessFile) note(seg *segment, member causal.MemberID) {
	if w.file == nil {
		return
	}
	body := codec.AppendUint(codec.AppendUint(codec.AppendUint(make([]byte, 0, 64), seg.salt), seg.bytes), seg.next)
	body = seg.appendClockOf(body, member)
	_, _ = w.file.WriteAt(binary.BigEndian.AppendUint32(codec.AppendBytes(nil, body), crc32.Checksum(body, castagnoli)), 0)
	w.notes.Add(1)
}

// settle syncs the file if nothing has been noted since the last call.
func (w *witnessFile) settle() {
	notes := w.notes.Load()
	if notes == w.seen && notes != w.settled {
		_, w.settled = w.file.SyncData(), notes
	}
	w.seen = notes
}

func (w *witnessFile) close() {
	if w.file != nil {
		w.seen = w.notes.Load()
		w.settle()
		_, w.file = w.file.Close(), nil
	}
}
