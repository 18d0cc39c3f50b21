package edges_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/sim"
)

const (
	piece = fileref.PieceBytes
	// keepDeleted is in rounds.
	keepDeleted = 40
)

// fileStory has b and c keep the wagons' files. So the quarry's first parent is no keeper, and its second is one.
func fileStory(t *testing.T, tell func(yard)) {
	t.Helper()
	story(t, func(y yard) {
		y.declareKeepers(y.b, y.c)
		tell(y)
	})
}

func (y yard) declareKeepers(members ...*sim.Member) {
	y.T.Helper()
	k := client.Keepers{Name: "photos", Prefix: "wagon/", KeepDeleted: "40s"}
	for _, m := range members {
		k.Members = append(k.Members, m.Name)
	}
	_, err := y.Client(y.a).PutKeepers(y.T.Context(), k)
	y.Must(err)
	y.Converge()
	y.Rounds(6)
}

func (y yard) check(holds bool, format string, args ...any) {
	if y.T.Helper(); !holds {
		y.T.Fatalf(format, args...)
	}
}

// A photo is a file whose bytes follow from its key.
type photo struct {
	key  string
	size int
}

func (p photo) bytes() []byte {
	data := make([]byte, p.size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(p.key))).Read(data)
	return data
}

func (p photo) trySave(ctx context.Context, c *client.Client, opts ...client.WriteOption) error {
	_, err := c.PutFile(ctx, p.key, bytes.NewReader(p.bytes()), "image/jpeg", "", opts...)
	return err
}

func (c crew) save(key string, size int) photo {
	c.t.Helper()
	p := photo{key, size}
	c.must(p.trySave(c.ctx, c.Client))
	return p
}

var errWrongBytes = errors.New("a read gave bytes that were not saved")

// tryRead reads from some byte on, and fails with errWrongBytes if even one that it was given is wrong.
func (p photo) tryRead(ctx context.Context, c *client.Client, from int) error {
	r, err := c.OpenFile(ctx, p.key, client.FilePart{Offset: int64(from)})
	if err != nil {
		return err
	}
	defer r.Close()
	got, err := io.ReadAll(r)
	if want := p.bytes()[from:]; !bytes.HasPrefix(want, got) || err == nil && len(got) != len(want) {
		return errWrongBytes
	}
	return err
}

func (c crew) read(photos ...photo) {
	c.t.Helper()
	for _, p := range photos {
		if err := p.tryRead(c.ctx, c.Client, 0); err != nil {
			c.t.Fatalf("read %s: %v", p.key, err)
		}
	}
}

func (c crew) stat(key string) client.FileItem {
	c.t.Helper()
	item, err := c.StatFile(c.ctx, key)
	c.must(err)
	return item
}

func (c crew) deleteFile(key string) {
	c.t.Helper()
	_, err := c.DeleteFile(c.ctx, key, c.stat(key).Context)
	c.must(err)
}

// shelvesOf returns those of a disk that have a copy of any file under a key. It looks beneath the site, which may be down.
func shelvesOf(d *sim.Disk, key string) (found []shelf.Shelf) {
	want, store := shelf.NameOf(key, fileref.ID{}), shelf.Inspect(d.FS(), sim.DataDir)
	for _, on := range shelf.All {
		names, _ := store.Names(on, want.Shard())
		for _, name := range names {
			if name.KeyHash == want.KeyHash {
				found = append(found, on)
			}
		}
	}
	return found
}

func (y yard) quarryHas(p photo, on ...shelf.Shelf) {
	y.T.Helper()
	found := shelvesOf(y.quarry.Disk, p.key)
	y.check(slices.Equal(found, on), "the quarry has %s on %q, and not on %q", p.key, found, on)
}

func (y yard) awaitShelf(p photo, rounds int, on ...shelf.Shelf) {
	y.T.Helper()
	y.Await(p.key+" to move at the quarry", rounds, func() bool { return slices.Equal(shelvesOf(y.quarry.Disk, p.key), on) })
}

// awaitSent waits until the quarry has given its files up, and demands that b and c then have these.
func (y yard) awaitSent(rounds int, photos ...photo) {
	y.T.Helper()
	y.Await("the quarry's files to leave", rounds, func() bool { return y.quarry.Status().Files.Unsent.Count == 0 })
	for _, p := range photos {
		for _, m := range []*sim.Member{y.b, y.c} {
			y.check(slices.Contains(shelvesOf(m.Disk, p.key), shelf.Kept), "the quarry has given up %s, which %s does not keep", p.key, m)
		}
	}
}

// savedAtAMember returns a file that is at its keepers, and whose record is at the quarry.
func (y yard) savedAtAMember(key string, size int) photo {
	y.T.Helper()
	p := y.at(y.c).save(key, size)
	y.Await("the file to reach b", 20, func() bool { return y.c.Status().UnsentFiles == 0 })
	y.settle()
	return p
}
