package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// errBeforeFirstRelease refuses a folder or a backup that no release can read.
var errBeforeFirstRelease = fmt.Errorf("it is from a build before release 1.0: %w; serve it with that build, "+
	"run depot export, and give the file to depot import in a new cluster", format.ErrUnreadable)

// FormatStatus gives the format of all that a member sends and stores.
type FormatStatus struct {
	InUse int `json:"in_use"`
}

// checkFolderFormat refuses a data folder of another format. It writes nothing, and comes
// before anything else judges the folder, to which another format would look like damage.
func checkFolderFormat(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	switch marked := format.Marked(names); {
	case marked != 0:
		err = format.Check(marked)
	case slices.Contains(names, replica.StoreDir) && store.PredatesReleases(files, files.PathJoin(dir, replica.StoreDir)):
		err = errBeforeFirstRelease
	case slices.Contains(names, replica.StoreDir) || slices.Contains(names, replica.LogDir):
		err = format.Check(format.Unmarked)
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", dir, err)
	}
	return nil
}
