package identity

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"depotledger.example/depot/internal/signal"
)

// lockRetry spaces out the attempts. A wait in the kernel could not be interrupted.
const lockRetry = 20 * time.Millisecond

// Lock waits until no other command is changing the cluster whose authority is in dir, and keeps those out until the result is closed.
func Lock(ctx context.Context, dir string) (io.Closer, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for {
		switch err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
		case err == nil:
			return folder, nil
		case !errors.Is(err, unix.EWOULDBLOCK):
			return nil, errors.Join(err, folder.Close())
		case !signal.Sleep(ctx, lockRetry):
			return nil, errors.Join(ctx.Err(), folder.Close())
		}
	}
}
