package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// DataDir returns the folder that holds all that the member stores.
func (m *Member) DataDir() string { return filepath.Join(m.Dir, "data") }

// DataBytes returns the size of all the files in the member's data folder.
func (m *Member) DataBytes() (size int64) {
	counted := map[uint64]bool{} // snapshots and escrows share the store's tables, by links
	_ = filepath.WalkDir(m.DataDir(), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil // a running member removes files as they are listed
		}
		if info, err := entry.Info(); err == nil {
			if inode := info.Sys().(*syscall.Stat_t).Ino; !counted[inode] {
				size, counted[inode] = size+info.Size(), true
			}
		}
		return nil
	})
	return size
}

// Wipe kills the member, and destroys its disk.
func (m *Member) Wipe() error {
	m.Kill()
	return os.RemoveAll(m.DataDir())
}

// CopyData copies the member's disk to a new folder. It must be stopped or paused.
func (m *Member) CopyData(to string) error {
	return os.CopyFS(to, os.DirFS(m.DataDir()))
}

// ReplaceData kills the member, and gives it a copy of a folder made by CopyData.
// Every file is new, as when an operator restores from a file backup.
func (m *Member) ReplaceData(from string) error {
	if err := m.Wipe(); err != nil {
		return err
	}
	return os.CopyFS(m.DataDir(), os.DirFS(from))
}

// RollBack kills the member, and returns its disk to a folder made by CopyData.
// Files keep their inodes, as when a volume goes back to a snapshot, so the
// member cannot tell by looking.
func (m *Member) RollBack(from string) error {
	m.Kill()
	if err := errors.Join(removeExtra(m.DataDir(), from), overwrite(m.DataDir(), from)); err != nil {
		return fmt.Errorf("roll back %s: %w", m.Name, err)
	}
	return nil
}

// removeExtra removes from dir what model does not have.
func removeExtra(dir, model string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(model, name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil || !entry.IsDir() {
			return err
		}
		return fs.SkipDir
	})
}

// overwrite writes model's files into dir, reusing those that exist.
func overwrite(dir, model string) error {
	return fs.WalkDir(os.DirFS(model), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(dir, name), 0o700)
		}
		src, err := os.Open(filepath.Join(model, name))
		if err != nil {
			return err
		}
		defer src.Close()
		dst, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		_, err = io.Copy(dst, src)
		return errors.Join(err, dst.Close())
	})
}
