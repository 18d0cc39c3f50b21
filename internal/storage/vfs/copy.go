package vfs

import (
	"errors"
	"io"
	"io/fs"
)

// Copy makes a synced copy of a file.
func Copy(files FS, oldname, newname string) error {
	from, err := files.Open(oldname)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := files.Create(newname)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Sync(), to.Close())
}

// LinkOrCopy gives a file a second name, or copies it where the file system has no links.
func LinkOrCopy(files FS, oldname, newname string) error {
	err := files.Link(oldname, newname)
	if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return Copy(files, oldname, newname)
}
