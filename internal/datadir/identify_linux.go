package datadir

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// identifyFile leaves out the device, whose number can change at a reboot.
func identifyFile(path string) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EOPNOTSUPP) {
		return identifyByChangeTime(path)
	} else if err != nil {
		return "", fmt.Errorf("identify %s: %w", path, err)
	}
	return fmt.Sprintf("%d/%d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}

// identifyByChangeTime serves kernels before 4.11, and containers that forbid statx. No copy can keep a file's
// change time. A chown changes it too, which errs on the safe side: the member takes its folder for a copy.
func identifyByChangeTime(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", fmt.Errorf("identify %s: %w", path, err)
	}
	return fmt.Sprintf("%d/%d.%09d", stat.Ino, stat.Ctim.Sec, stat.Ctim.Nsec), nil
}
