package node

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"strings"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// The marker is an empty file whose inode and birth time are kept in the node state, so a
// copy of the folder does not match. A tool that puts an old copy back in place, as rsync
// does, leaves alone the files that have not changed. So the marker is replaced by one of
// another name at each start and stop, and every markerRounds between.
const (
	markerPrefix = "marker-"
	markerRounds = 60
)

// checkMarker notices a folder that is a copy.
func (f *folder) checkMarker() error {
	was := f.nodeState.Get()
	if was.Marker.Name == "" || was.Stale != "" && was.Stale != nodestate.DamagedLog {
		return nil
	}
	identity, err := identify(f.opts.FS, f.path(was.Marker.Name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if identity != was.Marker.Identity {
		f.nodeState.Change(func(s *nodestate.State) { s.Stale, s.LogHeld = nodestate.Copied, nil })
	}
	return nil
}

// renewMarker removes the old marker only once the node state names the new one. If it
// fails, as on a full disk, the old one still serves.
func (f *folder) renewMarker() {
	files, marker := f.opts.FS, nodestate.Marker{Name: markerPrefix + rand.Text()}
	err := disk.WriteFile(files, f.path(marker.Name), nil)
	if err == nil {
		marker.Identity, err = identify(files, f.path(marker.Name))
	}
	if err == nil {
		f.nodeState.Change(func(s *nodestate.State) { s.Marker = marker })
		err = f.nodeState.Save()
	}
	if err != nil {
		f.opts.Logger.Debug("cannot renew the data folder's marker", "error", err)
		return
	}
	names, _ := files.List(f.opts.Dir) // or the next renewal removes them
	for _, name := range names {
		if strings.HasPrefix(name, markerPrefix) && name != marker.Name {
			_ = files.Remove(f.path(name))
		}
	}
}

// An Identifier is a file system that can tell a file from a copy of it. The
// real one needs no such method.
type Identifier interface {
	Identify(path string) (string, error)
}

func identify(files vfs.FS, path string) (string, error) {
	if i, ok := files.(Identifier); ok {
		return i.Identify(path)
	} else if files != vfs.Default {
		return "unknown", nil
	}
	return identifyFile(path)
}
