package identity

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Lock waits until no other command is changing the cluster whose authority is in dir, and keeps those out until the result is closed.
func Lock(dir string) (io.Closer, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	} else if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}
