package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// The files of a data folder, beside those of package db.
const (
	lockFile     = "lock"
	ownerFile    = "edge.json"
	unblockFile  = "unblock.json"
	remakeFile   = "remake.json"
	asideFile    = "set-aside.json"
	acceptedFile = "loss-accepted.json"
)

// ErrForeignFolder says that a data folder is a member's or another edge's.
var ErrForeignFolder = errors.New("it is not this edge's data folder, and has not been changed")

// A Folder is an edge's data folder.
type Folder struct {
	FS  vfs.FS
	Dir string
}

// Path returns that of a file in the folder.
func (f Folder) Path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// An Owner says whose a data folder is.
type Owner struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
}

// claim makes the data folder if need be, checks that it is this edge's, and keeps other processes out.
func (f Folder) claim(self Owner) (io.Closer, error) {
	files, path := f.FS, f.Path(ownerFile)
	if err := disk.MakeDir(files, f.Dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(files, f.Path(lockFile))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", f.Dir, err)
	}
	var found Owner
	switch err = disk.Load(files, path, &found); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged):
		if err = self.checkContents(files, f.Dir); err == nil {
			// It cannot be replaced, so each start checks the contents.
			if err = disk.Save(files, path, self); disk.BadInode(err) || disk.NoSpace(err) {
				err = nil
			}
		}
	case err == nil:
		err = self.check(f.Dir, found)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (want Owner) check(dir string, found Owner) error {
	if found != want {
		return fmt.Errorf("%s belongs to %s of %s: %w", dir, found.Name, found.Cluster, ErrForeignFolder)
	}
	return nil
}

// checkContents passes a folder with no sound ownerFile, unless what it holds is somebody else's.
func (want Owner) checkContents(files vfs.FS, dir string) error {
	if used, err := usedByEdge(files, dir); !used {
		return err
	}
	o, err := ReadOutbox(files, dir)
	if err != nil {
		return err
	}
	defer o.Close()
	if o.state.Owner != (Owner{}) {
		return want.check(dir, o.state.Owner)
	}
	return eachOrigin(o.db.Tree, streamTable, func(id causal.Origin, _ []byte) error { // release 2.0 stored no Owner
		if uint32(id.Member()) != wire.StreamTag(want.Name) {
			return fmt.Errorf("%s has the writes of another edge: %w", dir, ErrForeignFolder)
		}
		return nil
	})
}

// usedByEdge reports whether a folder has any of an edge's storage. It refuses a member's, whose folders have the same
// names.
func usedByEdge(files vfs.FS, dir string) (bool, error) {
	names, err := files.List(dir)
	if !slices.Contains(names, ownerFile) && (format.Marked(names) > 0 || slices.Contains(names, nodestate.FileName)) {
		return false, fmt.Errorf("%s is a member's: %w", dir, ErrForeignFolder)
	}
	return slices.Contains(names, db.StoreDir) || slices.Contains(names, db.LogDir), err
}
