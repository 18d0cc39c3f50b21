package files

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

// A Content reads one file's bytes, from this site's disk or else from other sites. It gives no byte of a piece before
// the whole piece has been checked, and holds one piece in memory. It is safe for concurrent use, and must be closed.
type Content struct {
	mu      sync.Mutex
	site    *Site
	version Version
	local   *shelf.Copy // or nil
	remote  supplier
	// draft gathers a file that is read in order from elsewhere, for the cache.
	draft *shelf.Draft

	offset int64
	buffer []byte
	free   func()
	loaded int // the piece in the buffer, or -1
	err    error
}

// Read opens one version of a file. It touches the network only once bytes are asked for.
func (s *Site) Read(ctx context.Context, key string, v Version) (*Content, error) {
	rules, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	c := s.newContent(ctx, key, v)
	c.remote.members = s.holders(rules, key, v.ID, v.Dot.Origin.Member())
	return c, nil
}

func (s *Site) newContent(ctx context.Context, key string, v Version) *Content {
	label := shelf.Label{Key: key, Ref: v.Ref}
	c := &Content{site: s, version: v, remote: supplier{site: s, ctx: ctx, label: label}, loaded: -1, free: func() {}}
	c.local, _ = s.Store.OpenAny(label.Name()) // another site may have what this disk cannot give
	return c
}

// Ref describes the file.
func (c *Content) Ref() fileref.Ref { return c.version.Ref }

// Seek implements io.Seeker.
func (c *Content) Seek(offset int64, whence int) (int64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch whence {
	case io.SeekCurrent:
		offset += c.offset
	case io.SeekEnd:
		offset += c.version.Size
	}
	if offset < 0 {
		return 0, fs.ErrInvalid
	}
	c.offset = offset
	return offset, nil
}

// Read implements io.Reader. After an error other than io.EOF it gives no more.
func (c *Content) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil && c.offset >= c.version.Size {
		return 0, io.EOF
	}
	piece := int(c.offset / fileref.PieceBytes)
	if c.err == nil && piece != c.loaded {
		c.loaded, c.err = piece, c.load(piece)
	}
	if c.err != nil {
		return 0, c.err
	}
	n := copy(p, c.buffer[c.offset%fileref.PieceBytes:c.version.PieceSize(piece)])
	c.offset += int64(n)
	return n, nil
}

// Err returns the error that has ended its reads, if any.
func (c *Content) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func (c *Content) load(piece int) error {
	if c.buffer == nil {
		c.buffer, c.free = newBuffer(c.version.Ref)
	}
	data := c.buffer[:c.version.PieceSize(piece)]
	streaming := c.remote.next == piece && piece < c.remote.end
	if !streaming && c.readLocal(piece, data) {
		return nil
	}
	err := c.remote.read(piece, c.version.Pieces(), data)
	if err == nil {
		c.gather(piece, data)
	} else if errors.Is(err, ErrUnavailable) && streaming && c.readLocal(piece, data) {
		return nil
	}
	return err
}

func (c *Content) readLocal(piece int, data []byte) bool {
	if c.local == nil {
		return false
	}
	damage := c.local.ReadPiece(c.version.Ref, piece, data)
	if damage != nil {
		c.site.damaged(c.local.On, c.remote.label.Name(), damage)
	}
	return damage == nil
}

// gather adds a piece to the draft. A draft that is left short, as by a full disk, is never cached.
func (c *Content) gather(piece int, data []byte) {
	store := c.site.Store
	if piece == 0 && c.draft == nil && c.local == nil && store.MayCache(c.version.Size) {
		c.draft, _ = store.NewDraft(c.version.Size)
	}
	if c.draft != nil && c.draft.Size() == int64(piece)*fileref.PieceBytes {
		_, _ = c.draft.ReadFrom(bytes.NewReader(data))
	}
}

// Close caches the file if all of it has come from elsewhere.
func (c *Content) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == fs.ErrClosed {
		return
	}
	c.err = fs.ErrClosed
	c.remote.close()
	if c.free(); c.local != nil {
		c.local.Close()
	}
	if c.draft == nil {
		return
	}
	defer c.draft.Close()
	s, label := c.site, c.remote.label
	if c.draft.Size() == label.Size && s.Store.Find(label.Name()) == shelf.Nowhere &&
		c.draft.Shelve(shelf.Cached, label, shelf.Note{Dot: c.version.Dot}) == nil {
		s.Store.TrimCache()
		s.changes.add(label.Key)
		s.used.Send()
	}
}
