package shelf

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// Each three bytes of the script are a piece: its offset, its length, and what goes wrong. The power fails after each.
// Whatever happens, the upload has the start of the file, and at least as much as was acknowledged.
func FuzzUpload(f *testing.F) {
	f.Add([]byte{0, 10, 0, 5, 10, 0, 30, 5, 0, 2, 20, 1, 10, 50, 2, 20, 9, 3, 0, 255, 4, 0, 99, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		const size = 200
		whole, name := make([]byte, 512), UploadName{"patel", "u"}
		for i := range whole {
			whole[i] = byte(i)
		}
		disk := vfstest.NewCrashableMem()
		open := func() (*Store, *Upload) {
			s := Open(Options{FS: disk, Dir: "/", Room: func() int64 { return 1 << 30 }})
			u, err := s.OpenUpload(t.Context(), name, true)
			must(err)
			return s, u
		}
		_, u := open()
		must(u.Add(0, size, bytes.NewReader(nil)))
		for step := range slices.Chunk(script[:len(script)/3*3], 3) {
			offset, had, stated := int64(step[0]), u.Progress().Received, int64(size)
			piece := bytes.Clone(whole[offset:][:step[1]])
			var body io.Reader = bytes.NewReader(piece)
			misfit := offset > had
			switch step[2] % 5 {
			case 1:
				if offset < had && len(piece) > 0 {
					piece[0], misfit = ^piece[0], true
				}
			case 2:
				body = io.MultiReader(body, iotest.ErrReader(io.ErrUnexpectedEOF))
			case 3:
				stated, misfit = size+1, true
			case 4:
				stated = UnknownSize
			}
			err, end := u.Add(offset, stated, body), offset+int64(len(piece))
			want := min(max(had, end), size)
			if misfit {
				want = had
			}
			u.Close()
			disk = disk.Crash(0, 0)
			_, u = open()
			if p := u.Progress(); p.Received != want || p.SHA256 != sha256.Sum256(whole[:want]) ||
				errors.Is(err, ErrMisfit) != (misfit || end > size) {
				t.Fatalf("after %v it has %d bytes, and not %d: %v", step, p.Received, want, err)
			}
		}
		must(u.Add(0, size, bytes.NewReader(whole[:size])))
		ref, err := u.Sum()
		must(err)
		ref.ID, ref.Type = fileref.NewID(), fileref.DefaultType
		label := Label{"k", ref}
		must(u.Shelve(Unsent, label, Note{}))
		u.Close()
		disk = disk.Crash(0, 0)
		s, u := open()
		defer u.Close()
		must(u.Add(0, UnknownSize, bytes.NewReader(whole[1:]))) // a new one, which must not share the copy's bytes
		c, err := s.Open(Unsent, label.Name())
		must(err)
		defer c.Close()
		must(c.ReadPiece(ref, 0, make([]byte, size)))
	})
}
