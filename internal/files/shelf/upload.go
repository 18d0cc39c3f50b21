package shelf

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/storage/disk"
)

const (
	// An upload is its bytes, laid out as a copy's are, and a state file which says how many of those are durable.
	uploadsDir  = "uploads"
	stateSuffix = ".json"

	// UploadLife is how long an upload lasts unused.
	UploadLife = 7 * 24 * time.Hour
	// UnknownSize stands for a size that the sender has not stated.
	UnknownSize = -1
)

// What the sender of an upload can be told.
var (
	ErrNoUpload   = errors.New("this sender has no such upload at this site: it was saved, was deleted, or went unused for a week")
	ErrUploadBusy = errors.New("another call is using that upload")
	// ErrMisfit refuses a piece that leaves a gap, or disagrees with what came before. It also refuses to save too few bytes.
	ErrMisfit = errors.New("that does not fit the upload")
)

// An UploadName is the name that a client chose, and who that client is.
type UploadName struct{ Sender, Name string }

func (s *Store) uploadPath(n UploadName) string {
	sum := sha256.Sum256(append(codec.AppendBytes(nil, n.Sender), n.Name...))
	return s.Path(uploadsDir, hex.EncodeToString(sum[:16]))
}

// Progress is how far an upload has durably come.
type Progress struct {
	Received int64
	Size     int64             // or UnknownSize
	SHA256   [sha256.Size]byte // of the bytes received
}

type uploadState struct {
	Size   int64  `json:"size"`
	Hasher []byte `json:"hasher"`
}

// An Upload is a Draft that lasts from one call to the next. It is for one goroutine, and must be closed.
type Upload struct {
	draft   Draft
	size    int64
	stored  bool // it has a state file
	release func()
}

// loadUpload takes a damaged state for none, so that the sender begins again.
func (s *Store) loadUpload(path string) (*fileref.Hasher, int64, error) {
	var state uploadState
	err := disk.Load(s.opts.FS, path+stateSuffix, &state)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) || !disk.Exists(s.opts.FS, path) {
		return nil, 0, ErrNoUpload
	} else if err != nil {
		return nil, 0, explain(err)
	}
	h, err := fileref.ParseHasher(state.Hasher)
	if err != nil {
		return nil, 0, ErrNoUpload
	}
	return h, state.Size, nil
}

// UploadProgress does not wait for a piece that is still coming.
func (s *Store) UploadProgress(n UploadName) (Progress, error) {
	h, size, err := s.loadUpload(s.uploadPath(n))
	if err != nil {
		return Progress{}, err
	}
	ref, _ := h.Sum()
	return Progress{ref.Size, size, ref.SHA256}, nil
}

// OpenUpload waits for any other call that is using the upload. With create, it begins one that does not exist.
func (s *Store) OpenUpload(ctx context.Context, n UploadName, create bool) (_ *Upload, err error) {
	u := &Upload{draft: Draft{store: s, path: s.uploadPath(n)}}
	if u.release, err = s.uploading.Await(ctx, u.draft.path); err != nil {
		return nil, ErrUploadBusy
	}
	d := &u.draft
	if d.hasher, u.size, err = s.loadUpload(d.path); err == nil {
		u.stored = true
		d.file, err = s.opts.FS.OpenReadWrite(d.path)
		err = explain(err)
	} else if err == ErrNoUpload && create {
		d.hasher, u.size, err = fileref.NewHasher(), UnknownSize, u.create()
	}
	if err != nil {
		u.release()
		return nil, err
	}
	return u, nil
}

// create first removes any state that is left of an earlier upload, which would vouch for the new bytes.
func (u *Upload) create() error {
	d, s := &u.draft, u.draft.store
	err := s.makeDir(s.Path(uploadsDir))
	if err == nil {
		err = disk.RemoveAll(s.opts.FS, d.path+stateSuffix)
	}
	if err == nil {
		d.file, err = s.opts.FS.Create(d.path)
	}
	return explain(err)
}

// Progress counts what Add has stored.
func (u *Upload) Progress() Progress { return Progress{u.draft.Size(), u.size, u.draft.Sum().SHA256} }

// Add durably stores a piece that begins at some offset, or as much of it as comes before body fails.
// It may overlap what has come, as a retry does, if the bytes are the same.
func (u *Upload) Add(offset, size int64, body io.Reader) error {
	d := &u.draft
	switch {
	case offset > d.Size():
		return fmt.Errorf("%w, which has %d bytes so far: go on from there", ErrMisfit, d.Size())
	case size == UnknownSize:
		size = u.size
	case u.size != UnknownSize && size != u.size:
		return fmt.Errorf("%w, whose size was given as %d", ErrMisfit, u.size)
	case size < d.Size():
		return fmt.Errorf("%w, which has %d bytes already", ErrMisfit, d.Size())
	}
	if err := d.store.CheckRoom(max(size-d.Size(), 0) + headerBytes); err != nil {
		return err
	} else if err := u.skipRepeated(offset, body); err != nil {
		return err
	}
	var unread error
	if u.size = size; size == UnknownSize {
		_, unread = d.ReadFrom(body)
	} else if _, unread = d.ReadFrom(io.LimitReader(body, size-d.Size())); unread == nil {
		if n, _ := io.ReadFull(body, make([]byte, 1)); n > 0 {
			unread = fmt.Errorf("%w, whose size was given as %d", ErrMisfit, size)
		}
	}
	if d.failed != nil {
		return d.failed
	} else if err := u.save(); err != nil {
		return err
	}
	return unread
}

func (u *Upload) skipRepeated(offset int64, body io.Reader) error {
	var sent, stored []byte
	for size := u.draft.Size(); offset < size; {
		if sent == nil {
			sent, stored = make([]byte, BufferBytes/2), make([]byte, BufferBytes/2)
		}
		n, unread := body.Read(sent[:min(size-offset, int64(len(sent)))])
		if got, err := u.draft.file.ReadAt(stored[:n], headerBytes+offset); got < n {
			return explain(err)
		} else if !bytes.Equal(sent[:n], stored[:n]) {
			return fmt.Errorf("%w, which has other bytes at that place: delete it, or use a new name", ErrMisfit)
		} else if offset += int64(n); unread == io.EOF {
			return nil
		} else if unread != nil {
			return unread
		}
	}
	return nil
}

func (u *Upload) save() error {
	d := &u.draft
	err := d.file.Sync()
	if err == nil {
		u.stored = true // even if only part of the save is done
		err = disk.Save(d.store.opts.FS, d.path+stateSuffix, uploadState{u.size, d.hasher.Append(nil)})
	}
	return explain(err)
}

// Sum describes its bytes, with neither an ID nor a type, or fails unless they have all come.
// It reads them again, since they may have lain here for days, and their sender still has a good copy.
func (u *Upload) Sum() (fileref.Ref, error) {
	if u.size != UnknownSize && u.size != u.draft.Size() {
		return fileref.Ref{}, fmt.Errorf("%w, which has only %d of its %d bytes", ErrMisfit, u.draft.Size(), u.size)
	}
	ref, stored := u.draft.Sum(), sha256.New()
	bytes := io.NewSectionReader(u.draft.file, headerBytes, ref.Size)
	if _, err := io.CopyBuffer(stored, bytes, make([]byte, BufferBytes)); err != nil {
		return fileref.Ref{}, explain(err)
	} else if [sha256.Size]byte(stored.Sum(nil)) != ref.SHA256 {
		_ = u.Delete() // or the next try to save it does
		return fileref.Ref{}, fmt.Errorf("%w, which this site's disk has damaged: send it again", ErrMisfit)
	}
	return ref, nil
}

// Shelve is Draft.Shelve. The bytes then have no other name, so that no later call can write to the copy through the upload.
// If the file's record cannot be made, Unshelve gives the bytes back.
func (u *Upload) Shelve(on Shelf, l Label, n Note) error {
	d := &u.draft
	if err := d.seal(l, n); err != nil {
		return err
	}
	unlock := d.store.lock(l.Name())
	err := d.store.link(d.path, l.Name(), on)
	if unlock(); err == nil {
		err = explain(disk.RemoveAll(d.store.opts.FS, d.path))
	}
	return err
}

// Unshelve removes the copy that Shelve has made, or has begun to. If the disk fails, the upload is lost.
func (u *Upload) Unshelve(on Shelf, name Name) {
	s := u.draft.store
	linked := s.opts.FS.Link(s.copyPath(on, name), u.draft.path)
	if s.Move(name, on, Nowhere) == nil && (linked == nil || errors.Is(linked, fs.ErrExist)) {
		_ = disk.SyncDir(s.opts.FS, s.shardPath(on, name.Shard()))
		_ = disk.SyncDir(s.opts.FS, s.Path(uploadsDir))
	}
}

// Delete durably ends the upload.
func (u *Upload) Delete() error { return explain(disk.RemoveAll(u.draft.store.opts.FS, u.draft.path)) }

// Close lets other calls use the upload. It clears away what is left of one that has ended, or has never begun.
func (u *Upload) Close() {
	defer u.release()
	files, path := u.draft.store.opts.FS, u.draft.path
	if _ = u.draft.file.Close(); !u.stored || !disk.Exists(files, path) {
		_, _ = files.Remove(path), files.Remove(path+stateSuffix) // or ExpireUploads does
	}
}

// ExpireUploads removes those that have gone unused for UploadLife.
func (s *Store) ExpireUploads() {
	files := s.opts.FS
	names, _ := files.List(s.Path(uploadsDir)) // there may be no such folder
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		release, free := s.uploading.Try(s.Path(uploadsDir, stem))
		if !free {
			continue
		}
		info, err := files.Stat(s.Path(uploadsDir, stem+stateSuffix))
		if errors.Is(err, fs.ErrNotExist) || err == nil && time.Since(info.ModTime()) > UploadLife {
			_ = files.Remove(s.Path(uploadsDir, name)) // the next call tries again
		}
		release()
	}
}
