package shelf

import (
	"crypto/rand"
	"errors"
	"io"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	draftsDir = "drafts"
	// BufferBytes is the memory that taking in a file needs, however large that is.
	BufferBytes = 128 << 10
)

// A Draft is a file's bytes on their way in, in order, before they have a name. It is for one goroutine.
type Draft struct {
	store  *Store
	path   string
	file   vfs.File
	hasher *fileref.Hasher
	// checked is the size at which the room was last checked, and writing back was last begun.
	checked int64
	// failed is the error of a write. What the disk then holds is unknown, so the draft is of no more use.
	failed error
}

// NewDraft begins one, if there is room for so many bytes. It must be closed.
func (s *Store) NewDraft(expected int64) (*Draft, error) {
	if err := s.CheckRoom(headerBytes + expected); err != nil {
		return nil, err
	} else if err := s.makeDir(s.Path(draftsDir)); err != nil {
		return nil, explain(err)
	}
	path := s.Path(draftsDir, rand.Text())
	f, err := s.opts.FS.Create(path)
	if err != nil {
		return nil, explain(err)
	}
	return &Draft{store: s, path: path, file: f, hasher: fileref.NewHasher()}, nil
}

// Size returns how many bytes it has.
func (d *Draft) Size() int64 { return d.hasher.Size() }

// Sum describes its bytes, with neither an ID nor a type.
func (d *Draft) Sum() fileref.Ref {
	ref, _ := d.hasher.Sum()
	return ref
}

// ReadFrom appends all that r gives. If r fails, or the room runs out, the draft has the bytes that came before.
func (d *Draft) ReadFrom(r io.Reader) (int64, error) {
	began, buf := d.Size(), make([]byte, BufferBytes)
	for {
		n, unread := r.Read(buf)
		if err := d.write(buf[:n]); err != nil || unread == io.EOF {
			return d.Size() - began, err
		} else if unread != nil {
			return d.Size() - began, unread
		}
	}
}

func (d *Draft) write(p []byte) error {
	at := headerBytes + d.Size()
	if d.failed != nil || len(p) == 0 {
		return d.failed
	} else if d.Size()+int64(len(p)) > fileref.BytesMax {
		return fileref.ErrTooLarge
	} else if d.Size()-d.checked >= writeBackBytes {
		if err := d.store.CheckRoom(writeBackBytes); err != nil {
			return err
		} else if d.checked, d.failed = d.Size(), explain(startSync(d.file, at)); d.failed != nil {
			return d.failed
		}
	}
	d.hasher.Write(p) // first, since the disk may scramble p
	_, err := d.file.WriteAt(p, at)
	d.failed = explain(err)
	return d.failed
}

// Shelve makes the draft a durable copy on a shelf. The label must describe its bytes.
func (d *Draft) Shelve(on Shelf, l Label, n Note) error {
	if err := d.seal(l, n); err != nil {
		return err
	}
	defer d.store.lock(l.Name())()
	return d.store.link(d.path, l.Name(), on)
}

// Unshelve removes the copy that Shelve has made, or has begun to. If the disk fails, that is left to be collected.
func (d *Draft) Unshelve(on Shelf, name Name) { _ = d.store.Move(name, on, Nowhere) }

func (d *Draft) seal(l Label, n Note) error {
	ref, tree := d.hasher.Sum()
	if ref.ID, ref.Type = l.ID, l.Type; d.failed != nil {
		return d.failed
	} else if ref != l.Ref {
		return ErrOtherBytes
	}
	_, err := d.file.WriteAt(tree, headerBytes+ref.Size)
	if err == nil {
		_, err = d.file.WriteAt(header(l, n), 0)
	}
	if err == nil {
		err = d.file.Sync()
	}
	d.failed = explain(err)
	return d.failed
}

// ErrOtherBytes refuses bytes that are offered as a file's, and are not.
var ErrOtherBytes = errors.New("these are not the bytes that the file's record names")

// Close removes the draft. A copy that Shelve has made of it stays.
func (d *Draft) Close() {
	_ = d.file.Close()
	_ = d.store.opts.FS.Remove(d.path) // or the next start does
}

// Import reads what Copy.Stored gave, checks it, and puts it on the Unsent shelf. It stops before the tree.
func (s *Store) Import(stored io.Reader) error {
	b := make([]byte, headerBytes)
	if _, err := io.ReadFull(stored, b); err != nil {
		return err
	}
	l, err := ParseLabel(unframe(b[noteBytes:]))
	if err != nil {
		return disk.ErrDamaged
	}
	d, err := s.NewDraft(l.Size)
	if err != nil {
		return err
	}
	defer d.Close()
	if _, err := d.ReadFrom(io.LimitReader(stored, l.Size)); err != nil {
		return err
	}
	return d.Shelve(Unsent, l, Note{Dot: parseNote(b[:noteBytes]).Dot})
}
