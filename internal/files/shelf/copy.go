package shelf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A copy is a Note, a Label, the file's bytes and its tree. The note has a sector to itself, since it is written in place.
const (
	noteBytes   = 512
	labelBytes  = 1536
	headerBytes = noteBytes + labelBytes

	// writeBackBytes is how much of a growing copy waits in memory. One sync of all of it would hold up the log's syncs.
	writeBackBytes = 1 << 20
)

// A Label says what a copy is of.
type Label struct {
	Key string
	fileref.Ref
}

// Name returns what the copy is filed under.
func (l Label) Name() Name { return NameOf(l.Key, l.ID) }

// Append encodes l.
func (l Label) Append(b []byte) []byte { return l.Ref.Append(codec.AppendBytes(b, l.Key)) }

// ParseLabel reads what Append wrote.
func ParseLabel(data []byte) (l Label, err error) {
	r := codec.NewReader(data)
	l.Key = string(r.Bytes())
	l.Ref, err = fileref.Parse(r.Rest()) // which is empty if r has failed
	return l, err
}

// A Note is what a site remembers about one copy. A damaged note reads as the zero one.
type Note struct {
	// Dot is that of the version which was last seen to name the file.
	Dot causal.Dot
	// StableAt is zero, or how long the site had run when it found that every member had seen the file deleted.
	StableAt time.Duration
	// Owed says that a Partial copy was whole until damage was found, and that others may have counted on it.
	Owed bool
}

func (n Note) encode() []byte {
	b := codec.AppendFixed(codec.AppendFixed(nil, uint64(n.Dot.Origin)), n.Dot.Counter)
	return frame(codec.AppendBool(codec.AppendFixed(b, uint64(n.StableAt)), n.Owed), noteBytes)
}

func parseNote(sector []byte) Note {
	r := codec.NewReader(unframe(sector))
	return Note{causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Fixed()}, time.Duration(r.Fixed()), r.Bool()}
}

// frame gives a part of the header its length and a checksum, and pads it to a size.
func frame(part []byte, size int) []byte {
	b := codec.AppendBytes(make([]byte, 0, size), part)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))[:size]
}

// unframe returns nil for a part that is damaged.
func unframe(framed []byte) []byte {
	r := codec.NewReader(framed)
	part := r.Bytes()
	covered := framed[:len(framed)-len(r.Rest())]
	if sum := r.Take(crc32.Size); r.Failed() || binary.BigEndian.Uint32(sum) != crc32.ChecksumIEEE(covered) {
		return nil
	}
	return part
}

func header(l Label, n Note) []byte { return append(n.encode(), frame(l.Append(nil), labelBytes)...) }

// A Copy is an open one, for one goroutine. It stays readable if it is moved or removed.
type Copy struct {
	On   Shelf // when it was opened
	file vfs.File
	// tree is nil until it has been read or written.
	tree fileref.Tree
}

// OpenAny opens the first copy that there is, to read it.
func (s *Store) OpenAny(name Name) (*Copy, error) {
	if !s.Used() {
		return nil, ErrAbsent
	}
	defer s.lock(name)()
	for _, on := range All {
		if f, err := s.opts.FS.Open(s.copyPath(on, name)); err == nil {
			if on == Cached {
				s.noteCached(name)
			}
			return &Copy{On: on, file: f}, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, explain(err)
		}
	}
	return nil, ErrAbsent
}

// Open opens the copy on one shelf, to read it.
func (s *Store) Open(on Shelf, name Name) (*Copy, error) {
	f, err := s.opts.FS.Open(s.copyPath(on, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrAbsent
	} else if err != nil {
		return nil, explain(err)
	}
	return &Copy{On: on, file: f}, nil
}

// Edit opens the copy on one shelf, to change it.
func (s *Store) Edit(on Shelf, name Name) (*Copy, error) {
	defer s.lock(name)()
	if !disk.Exists(s.opts.FS, s.copyPath(on, name)) {
		return nil, ErrAbsent
	}
	f, err := s.opts.FS.OpenReadWrite(s.copyPath(on, name))
	if err != nil {
		return nil, explain(err)
	}
	return &Copy{On: on, file: f}, nil
}

// Expect puts a copy with no pieces on the Partial shelf, or mends the header of the one that is there.
// Nothing is synced: the record from which it was made lasts, and can make it again.
func (s *Store) Expect(l Label, dot causal.Dot) error {
	name := l.Name()
	if !disk.Exists(s.opts.FS, s.copyPath(Partial, name)) { // or thousands of empty copies would take the room of edits
		if err := s.CheckRoom(StoredSize(l.Ref)); err != nil {
			return err
		}
	}
	if err := s.makeDir(s.shardPath(Partial, name.Shard())); err != nil {
		return explain(err)
	}
	defer s.lock(name)()
	path := s.copyPath(Partial, name)
	existed := disk.Exists(s.opts.FS, path)
	f, err := s.opts.FS.OpenReadWrite(path)
	if err != nil {
		return explain(err)
	} else if !existed {
		s.noteAdded(Partial, name)
	}
	if has, note, unread := (&Copy{file: f}).Header(); unread != nil || has != l {
		_, err = f.WriteAt(header(l, Note{Dot: dot, Owed: note.Owed}), 0)
	}
	return explain(errors.Join(err, f.Close()))
}

// Describe returns the header of a copy. An error that wraps disk.ErrDamaged says that it has no label.
func (s *Store) Describe(on Shelf, name Name) (Label, Note, error) {
	c, err := s.Open(on, name)
	if err != nil {
		return Label{}, Note{}, err
	}
	defer c.Close()
	l, n, err := c.Header()
	if err == nil && l.Name() != name {
		err = fmt.Errorf("it has the label of another file: %w", disk.ErrDamaged)
	}
	return l, n, err
}

// ModTime returns when a copy was last written.
func (s *Store) ModTime(on Shelf, name Name) (time.Time, error) {
	info, err := s.opts.FS.Stat(s.copyPath(on, name))
	if err != nil {
		return time.Time{}, explain(err)
	}
	return info.ModTime(), nil
}

// Bare reports whether a Partial copy is known to have no piece.
func (s *Store) Bare(name Name) bool {
	info, err := s.opts.FS.Stat(s.copyPath(Partial, name))
	return err == nil && info.Size() <= headerBytes
}

// SetNote changes the note of a copy. Unless it is durable, a power cut may undo that.
func (s *Store) SetNote(on Shelf, name Name, n Note, durable bool) error {
	c, err := s.Edit(on, name)
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err = c.file.WriteAt(n.encode(), 0); err == nil && durable {
		err = c.file.SyncData()
	}
	return explain(err)
}

// Close may lose what has been written and not synced.
func (c *Copy) Close() { _ = c.file.Close() }

// Uncache makes the next reads go to the disk, as a check must.
func (c *Copy) Uncache() { vfs.Uncache(c.file) }

// readAt takes any failure for damage. If it was a passing one, the repair finds every piece sound, and fetches nothing.
func (c *Copy) readAt(p []byte, offset int64) error {
	if n, err := c.file.ReadAt(p, offset); n < len(p) {
		return fmt.Errorf("%w: %v", disk.ErrDamaged, err)
	}
	return nil
}

// Header returns the note even if the label is damaged.
func (c *Copy) Header() (Label, Note, error) {
	b := make([]byte, headerBytes)
	if err := c.readAt(b, 0); err != nil {
		return Label{}, Note{}, err
	}
	l, err := ParseLabel(unframe(b[noteBytes:]))
	if err != nil {
		err = fmt.Errorf("its label: %w", disk.ErrDamaged)
	}
	return l, parseNote(b[:noteBytes]), err
}

// Tree returns the file's tree, once that has been checked against its record.
func (c *Copy) Tree(ref fileref.Ref) (fileref.Tree, error) {
	if c.tree == nil {
		tree := make(fileref.Tree, ref.TreeSize())
		if err := c.readAt(tree, headerBytes+ref.Size); err != nil {
			return nil, err
		} else if !ref.HasTree(tree) {
			return nil, fmt.Errorf("its tree: %w", disk.ErrDamaged)
		}
		c.tree = tree
	}
	return c.tree, nil
}

// RebuildTree writes the tree anew from the file's bytes, if those are all sound.
func (c *Copy) RebuildTree(ref fileref.Ref) error {
	h := fileref.NewHasher()
	_, err := io.Copy(h, c.Bytes(ref))
	if sum, tree := h.Sum(); err == nil && sum.SHA256 == ref.SHA256 {
		return c.WriteTree(ref, tree)
	}
	return fmt.Errorf("its tree and its bytes: %w", disk.ErrDamaged)
}

// ReadPiece fills a buffer of the piece's size, and fails unless that is then the piece which the record names.
func (c *Copy) ReadPiece(ref fileref.Ref, piece int, into []byte) error {
	tree, err := c.Tree(ref)
	if err == nil {
		err = c.readAt(into, pieceAt(piece))
	}
	if err == nil && !ref.HasPiece(tree, piece, into) {
		err = fmt.Errorf("piece %d: %w", piece, disk.ErrDamaged)
	}
	return err
}

func pieceAt(piece int) int64 { return headerBytes + int64(piece)*fileref.PieceBytes }

// WriteTree stores a tree that has been checked.
func (c *Copy) WriteTree(ref fileref.Ref, tree fileref.Tree) error {
	c.tree = append(fileref.Tree{}, tree...)
	_, err := c.file.WriteAt(append([]byte{}, tree...), headerBytes+ref.Size)
	return explain(err)
}

// WritePiece stores a piece that has been checked, and may scramble it.
func (c *Copy) WritePiece(piece int, data []byte) error {
	_, err := c.file.WriteAt(data, pieceAt(piece))
	if err == nil {
		err = startSync(c.file, pieceAt(piece)+int64(len(data)))
	}
	return explain(err)
}

// startSync leaves out the page that the next write will change.
func startSync(f vfs.File, written int64) error {
	const pageBytes = 4 << 10
	if written < writeBackBytes {
		return nil
	}
	return f.StartSync(written / pageBytes * pageBytes)
}

// Sync makes what has been written durable.
func (c *Copy) Sync() error { return explain(c.file.Sync()) }

// StoredSize returns how many bytes Stored gives.
func StoredSize(ref fileref.Ref) int64 { return headerBytes + ref.Size + int64(ref.TreeSize()) }

// Stored returns the copy as it is on the disk, unchecked.
func (c *Copy) Stored(ref fileref.Ref) io.Reader {
	return io.NewSectionReader(c.file, 0, StoredSize(ref))
}

// Bytes returns the file's bytes, unchecked.
func (c *Copy) Bytes(ref fileref.Ref) io.Reader {
	return io.NewSectionReader(c.file, headerBytes, ref.Size)
}
