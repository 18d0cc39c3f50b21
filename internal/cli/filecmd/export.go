package filecmd

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"path/filepath"

	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// AddToBackup saves some bytes in a folder as depot file backup would, unless they lack the hash that is stated.
func AddToBackup(t *terminal.Terminal, dir string, sum [sha256.Size]byte, bytes io.Reader) error {
	path, err := vault(dir).path(hex.EncodeToString(sum[:]))
	if err != nil {
		return err
	} else if err := errors.Join(disk.MakeDir(vfs.Default, dir), disk.MakeDir(vfs.Default, filepath.Dir(path))); err != nil {
		return err
	}
	return t.Save(path, func(w io.Writer) error {
		hash := sha256.New()
		_, err := io.Copy(io.MultiWriter(w, hash), bytes)
		if err == nil && [sha256.Size]byte(hash.Sum(nil)) != sum {
			return disk.ErrDamaged
		}
		return err
	})
}
