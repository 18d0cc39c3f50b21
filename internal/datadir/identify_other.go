//go:build !linux

package datadir

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// identifyFile leaves out the device, whose number can change at a reboot.
func identifyFile(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", fmt.Errorf("identify %s: %w", path, err)
	}
	return fmt.Sprintf("%d/%d.%09d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec), nil
}
