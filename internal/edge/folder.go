package edge

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/storage/disk"
)

// The files of a data folder, beside those of package db.
const (
	lockFile    = "lock"
	ownerFile   = "edge.json"
	unblockFile = "unblock.json"
	remakeFile  = "remake.json"
	asideFile   = "set-aside.json"
	stageDir    = "stage"
)

// ErrForeignFolder says that a data folder is a member's or another edge's.
var ErrForeignFolder = errors.New("it is not this edge's data folder, and has not been changed")

// An owner says whose a data folder is.
type owner struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
}

// claimFolder makes the data folder if need be, checks that it is this edge's, and keeps other processes out.
func claimFolder(opts Options) (io.Closer, error) {
	files, path := opts.FS, opts.FS.PathJoin(opts.Dir, ownerFile)
	if err := disk.MakeDir(files, opts.Dir); err != nil {
		return nil, err
	}
	lock, err := files.Lock(files.PathJoin(opts.Dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", opts.Dir, err)
	}
	var found owner
	self := owner{opts.Name, opts.Cluster}
	switch err = disk.Load(files, path, &found); {
	case errors.Is(err, fs.ErrNotExist) && disk.Exists(files, files.PathJoin(opts.Dir, db.StoreDir)):
		err = fmt.Errorf("%s has no %s: %w", opts.Dir, ownerFile, ErrForeignFolder)
	case errors.Is(err, fs.ErrNotExist):
		err = disk.Save(files, path, self)
	case err == nil && found != self:
		err = fmt.Errorf("%s belongs to %s of %s: %w", opts.Dir, found.Name, found.Cluster, ErrForeignFolder)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (e *Edge) path(name string) string { return e.opts.FS.PathJoin(e.opts.Dir, name) }
