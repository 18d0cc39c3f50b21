package disk

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// ballastBytes is held in a file and given up if something else fills the
	// disk, so that edits already accepted can still be synced.
	ballastBytes = 4 << 20
	ballastName  = "ballast"
	trialName    = "trial-write"
	roomRetry    = 100 * time.Millisecond
	// slowSync is from where a sync is slow: many times what a sound disk takes.
	slowSync = time.Second
)

// A Volume is a file system on which a write that finds no space waits for
// some. The log and the store therefore never see a half-made write, and a
// full disk needs no recovery: callers only ask Full before taking on more.
// An open that finds no descriptor waits likewise.
type Volume struct {
	vfs.FS
	ctx       context.Context
	dir       string
	waiting   atomic.Int32
	ballasted atomic.Bool
	wasFull   atomic.Bool
	needed    atomic.Pointer[func(room int64) int64]
	claimed   atomic.Int64 // by the last Claim, if that was refused
	slowSyncs atomic.Uint64
	slowTime  atomic.Int64 // of the last of those
}

// NewVolume guards the disk that holds dir. Waiting writes fail when ctx ends.
func NewVolume(ctx context.Context, files vfs.FS, dir string) *Volume {
	return &Volume{FS: files, ctx: ctx, dir: dir}
}

// Dir returns the folder that the volume was made for.
func (v *Volume) Dir() string { return v.dir }

// KeepBallast sets the ballast aside, unless it is there or there is no room.
// A volume works without one, so a failure is only tried again next time.
func (v *Volume) KeepBallast() {
	if v.ballasted.Load() || v.Room() < ballastBytes {
		return
	}
	if f, err := v.FS.Create(v.PathJoin(v.dir, ballastName)); err == nil {
		v.ballasted.Store(errors.Join(f.Preallocate(0, ballastBytes), f.Close()) == nil)
	}
}

// DropBallast gives the ballast's space back.
func (v *Volume) DropBallast() {
	v.ballasted.Store(false)
	_ = v.Remove(v.PathJoin(v.dir, ballastName)) // it may be spent already
}

// Waiting reports whether some write is waiting for space.
func (v *Volume) Waiting() bool { return v.waiting.Load() > 0 }

// SlowSyncs counts the slow syncs that have ended. It tells a disk that is slow from one that hangs.
func (v *Volume) SlowSyncs() uint64 { return v.slowSyncs.Load() }

// SlowSyncTime returns how long the last of those took.
func (v *Volume) SlowSyncTime() time.Duration { return time.Duration(v.slowTime.Load()) }

// SyncPatience returns a context that ends when a sync may be taken to hang. That allows for the one ahead of it too,
// and for those that are not counted as slow, however short a round is.
func (v *Volume) SyncPatience(ctx context.Context, round time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 2*(max(round, slowSync)+v.SlowSyncTime()))
}

// UnlessFull returns a context that ends once some write is waiting for space. Whatever
// waits for such a write can then give up, and leave it to go on by itself.
func (v *Volume) UnlessFull(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for !v.Waiting() && signal.Sleep(ctx, roomRetry) {
		}
		cancel(syscall.ENOSPC)
	}()
	return ctx, func() { cancel(nil) }
}

// Patience returns a context that ends when work that is due each round should go on without the disk. That is before a link times out.
func (v *Volume) Patience(ctx context.Context, round time.Duration) (context.Context, context.CancelFunc) {
	if v.Waiting() {
		return context.WithTimeout(ctx, round/2)
	}
	return context.WithTimeout(ctx, 2*round)
}

// withDescriptor repeats op for as long as the process or the system has no descriptor for it.
func (v *Volume) withDescriptor(op func() error) error {
	for {
		if err := op(); !NoDescriptor(err) || !signal.Sleep(v.ctx, roomRetry) {
			return err
		}
	}
}

// patiently repeats change for as long as it fails for lack of space, or of a descriptor.
func (v *Volume) patiently(change func() error) error {
	op := func() error { return v.withDescriptor(change) }
	err := op()
	if !NoSpace(err) {
		return err
	}
	v.waiting.Add(1)
	defer v.waiting.Add(-1)
	v.DropBallast()
	for err = op(); NoSpace(err) && signal.Sleep(v.ctx, roomRetry); {
		err = op()
	}
	return err
}

// Patiently repeats a change that has failed for lack of space, if files is a Volume, which then counts as Waiting.
func Patiently(files vfs.FS, change func() error) error {
	if v, ok := files.(*Volume); ok {
		return v.patiently(change)
	}
	return change()
}

// NoSpace reports whether err says that the disk, or a quota, is full.
func NoSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// NoDescriptor reports whether err says that the process, or the system, has too many files open.
func NoDescriptor(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// ReadOnly reports whether err says that the file system takes no more writes.
func ReadOnly(err error) bool { return errors.Is(err, syscall.EROFS) }

// Unwritable reports whether err came of a disk that takes no more writes, room or no room. One
// I/O error may pass, so that counts only if a trial write in dir then fails too.
func Unwritable(files vfs.FS, dir string, err error) bool {
	if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrReadsFail) {
		return ReadOnly(err)
	}
	files, trial := Impatient(files), files.PathJoin(dir, trialName)
	err = errors.Join(WriteFile(files, trial, []byte{0}), RemoveAll(files, trial))
	return errors.Is(err, syscall.EIO) || ReadOnly(err)
}

func (v *Volume) open(open func() (vfs.File, error)) (f vfs.File, err error) {
	if err := v.patiently(func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return patientFile{f, v}, nil
}

// Create implements vfs.FS.
func (v *Volume) Create(name string) (vfs.File, error) {
	return v.open(func() (vfs.File, error) {
		f, err := v.FS.Create(name)
		if err == nil && strings.HasSuffix(name, TableSuffix) {
			f = &tableFile{File: f, volume: v}
		}
		return f, err
	})
}

// OpenReadWrite implements vfs.FS.
func (v *Volume) OpenReadWrite(name string) (vfs.File, error) {
	return v.open(func() (vfs.File, error) { return v.FS.OpenReadWrite(name) })
}

// Open implements vfs.FS.
func (v *Volume) Open(name string) (f vfs.File, err error) {
	err = v.withDescriptor(func() error { f, err = v.FS.Open(name); return err })
	return f, err
}

// OpenDir implements vfs.FS.
func (v *Volume) OpenDir(name string) (f vfs.File, err error) {
	if err = v.withDescriptor(func() error { f, err = v.FS.OpenDir(name); return err }); err != nil {
		return nil, err
	}
	return patientFile{f, v}, nil
}

// List implements vfs.FS.
func (v *Volume) List(dir string) (names []string, err error) {
	err = v.withDescriptor(func() error { names, err = v.FS.List(dir); return err })
	return names, err
}

// RemoveAll implements vfs.FS.
func (v *Volume) RemoveAll(name string) error {
	return v.withDescriptor(func() error { return v.FS.RemoveAll(name) })
}

// MkdirAll implements vfs.FS.
func (v *Volume) MkdirAll(dir string, perm fs.FileMode) error {
	return v.patiently(func() error { return v.FS.MkdirAll(dir, perm) })
}

// A patientFile waits out a lack of space on writes, but never on a sync: what
// a failed sync left on the disk is unknown (R5).
type patientFile struct {
	vfs.File
	volume *Volume
}

func (f patientFile) Write(p []byte) (written int, err error) {
	err = f.volume.patiently(func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

func (f patientFile) Sync() error     { return f.timed(f.File.Sync) }
func (f patientFile) SyncData() error { return f.timed(f.File.SyncData) }

func (f patientFile) timed(sync func() error) error {
	began := time.Now()
	err := sync()
	if took := time.Since(began); took >= slowSync {
		f.volume.slowSyncs.Add(1)
		f.volume.slowTime.Store(int64(took))
	}
	return err
}

// Impatient returns files such that a write that finds no space fails at once.
func Impatient(files vfs.FS) vfs.FS {
	if v, ok := files.(*Volume); ok {
		return v.FS
	}
	return files
}
