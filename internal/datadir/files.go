package datadir

import (
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// takeOverFiles moves the files' bytes into a data folder that has none, from one that the same member has set aside
// beside it. It returns that folder's name, if there is one.
//
// A restore or a refill begins by setting the data folder aside, and only the records in it are in doubt. The bytes
// are checked whenever they are read, a keeper may have terabytes of them, and if every member is restored they are
// the only copies.
func takeOverFiles(files vfs.FS, dataDir string, id *identity.Identity) (from string, _ error) {
	own, parent := files.PathJoin(dataDir, shelf.Dir), files.PathDir(files.PathJoin(dataDir))
	if disk.Exists(files, own) {
		return "", nil
	}
	if from = lastSetAside(files, parent, id); from == "" {
		return "", nil
	}
	dir := files.PathJoin(parent, from)
	lock, err := lockFolder(files, dir)
	if err != nil {
		return from, err
	}
	defer lock.Close()
	if err := files.Rename(files.PathJoin(dir, shelf.Dir), own); err != nil {
		return from, err
	}
	return from, errors.Join(disk.SyncDir(files, dataDir), disk.SyncDir(files, dir))
}

// lastSetAside returns the name of the member's folder that has files, and was last in use. Any other is an older copy.
func lastSetAside(files vfs.FS, parent string, id *identity.Identity) (last string) {
	var lastUsed time.Time
	siblings, _ := files.List(parent) // a member needs no right to the folder above its own
	for _, sibling := range slices.Sorted(slices.Values(siblings)) {
		names, _ := files.List(files.PathJoin(parent, sibling))
		if !slices.Contains(names, shelf.Dir) || !slices.Contains(names, ownerName(id)) {
			continue
		}
		for _, name := range names {
			info, err := files.Stat(files.PathJoin(parent, sibling, name))
			if err == nil && (last == "" || info.ModTime().After(lastUsed)) {
				last, lastUsed = sibling, info.ModTime()
			}
		}
	}
	return last
}

// takeOverFiles is for a disk that is not trusted. If it fails, the member fetches what it is to keep from others.
func (f *Folder) takeOverFiles() {
	if f.nodeState.Get().Stale == "" {
		return
	} else if from, err := takeOverFiles(f.opts.FS, f.opts.Dir, f.opts.Identity); err != nil {
		f.opts.Logger.Warn("cannot take over the files of a folder that was set aside", "folder", from, "error", err)
	} else if from != "" {
		f.opts.Logger.Info("took over the files of a folder that was set aside", "folder", from)
	}
}
