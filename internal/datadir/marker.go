package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// The marker is a small file whose inode and birth time are kept in the node state, so a
// copy of the folder does not match. A tool that puts an old copy back in place, as rsync
// does, leaves alone the files that have not changed. So the marker is replaced by one of
// another name at each start and stop, and every markerRounds between.
const markerRounds = 60

// foundingLife is how long a copy of a founding folder may be taken for a cluster's first start. Nothing but
// its age tells that from a machine that has been rebuilt, while the members that joined later are out of reach.
const foundingLife = 24 * time.Hour

// checkMarker notices a folder that is a copy, or a founding one that the cluster may have left behind.
func (f *Folder) checkMarker() error {
	was := f.nodeState.Get()
	if was.Stale != "" && was.Stale != nodestate.DamagedLog {
		return nil
	}
	founding := was.Stale == "" && !was.Used
	copied := founding // release 1.0 gave a founding folder no marker
	if was.Marker.Name != "" {
		identity, err := Identify(f.opts.FS, f.path(was.Marker.Name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
			return err
		}
		mayHaveCopy := founding && was.Spread && !isUnread(f.opts.FS, f.path(was.Marker.Name))
		original := err == nil && (identity == was.Marker.Identity || identity == was.Marker.ByChangeTime)
		copied = !original || mayHaveCopy
	}
	why := nodestate.Founding
	switch {
	case founding && was.Grown: // even the original, since a copy of it may have been served
		why = nodestate.Outgrown
	case !copied:
		return nil
	case !founding:
		why = nodestate.Copied
	case f.opts.WallClock().Sub(time.Unix(was.FoundedAt, 0)).Abs() > foundingLife || was.FoundedAt == 0: // release 1.0 left no date
		why = nodestate.Outdated
	}
	f.nodeState.Change(func(s *nodestate.State) { s.Stale, s.LogHeld = why, nil })
	return nil
}

// newMarker makes one, which the node state has yet to name.
func newMarker(files vfs.FS, dir string) (marker nodestate.Marker, err error) {
	marker.Name = nodestate.MarkerPrefix + rand.Text()
	if err = disk.WriteFile(files, files.PathJoin(dir, marker.Name), nil); err == nil {
		marker.Identity, err = Identify(files, files.PathJoin(dir, marker.Name))
	}
	return marker, err
}

// newFoundingMarker makes one that shows whether it has been read. It is not empty, since tar reads no empty file.
func newFoundingMarker(files vfs.FS, dir string) (marker nodestate.Marker, err error) {
	marker.Name = nodestate.MarkerPrefix + rand.Text()
	path := files.PathJoin(dir, marker.Name)
	if err := disk.WriteFile(files, path, []byte("founded\n")); err != nil {
		return marker, err
	}
	if err := markUnread(files, path); err != nil {
		return marker, err
	}
	marker.Identity, err = Identify(files, path)
	return marker, err
}

// renewMarker removes the old marker only once the node state names the new one. If it
// fails, as on a full disk, the old one still serves.
func (f *Folder) renewMarker() {
	marker, err := newMarker(f.opts.FS, f.opts.Dir)
	if err == nil {
		marker.Serial = f.nodeState.Get().Marker.Serial + 1
		f.nodeState.Change(func(s *nodestate.State) { s.Marker = marker })
		err = f.nodeState.Save()
	}
	if err == nil {
		err = f.nodeState.RemoveMarkers(marker.Name)
	}
	if err != nil {
		f.opts.Logger.Debug("cannot renew the data folder's marker", "error", err)
	}
}

// markerSpent reports whether the marker was removed in place of a save, which has since been made.
func (f *Folder) markerSpent() bool {
	return !disk.Exists(f.opts.FS, f.path(f.nodeState.Get().Marker.Name)) && f.nodeState.Save() == nil
}

// An Identifier is a file system that can tell a file from a copy of it. The
// real one needs no such method.
type Identifier interface {
	Identify(path string) (string, error)
}

// Identify returns what tells a file from any copy of it.
func Identify(files vfs.FS, path string) (string, error) {
	if i, ok := files.(Identifier); ok {
		return i.Identify(path)
	} else if files != vfs.Default {
		return "unknown", nil
	}
	return identifyFile(path)
}

// identifyByChangeTime serves kernels before 4.11, and containers that forbid statx. No copy can keep a file's
// change time. A chown changes it too, which errs on the safe side: the member takes its folder for a copy.
func identifyByChangeTime(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", fmt.Errorf("identify %s: %w", path, err)
	}
	return fmt.Sprintf("%d/%d.%09d", stat.Ino, stat.Ctim.Sec, stat.Ctim.Nsec), nil
}
