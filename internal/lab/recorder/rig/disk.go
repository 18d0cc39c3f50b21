package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

func makeExt4(mount string) {
	MustCommand("truncate", "-s", diskSize, mount+".img")
	MustCommand("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-I", "256", mount+".img")
	MountExt4(mount)
}

// MountExt4 mounts the image that lies beside a mount point.
func MountExt4(mount string) { MustCommand("mount", "-o", "loop", mount+".img", mount) }

// Unplug stops a file system at once, and writes out nothing more.
func Unplug(mount string) { MustCommand("xfs_io", "-x", "-c", "shutdown", mount) }

// Unmount waits for a file system to fall idle, and unmounts it.
func Unmount(mount string) {
	for range 50 {
		if _, err := Command("umount", mount); err == nil {
			return
		}
		time.Sleep(Round)
	}
	MustCommand("umount", mount)
}

// provePowerCuts shows that unplug keeps what was synced and drops what was not.
func provePowerCuts(work string) {
	mount := filepath.Join(work, "proof")
	Must(os.Mkdir(mount, 0o700))
	makeExt4(mount)
	f, err := os.Create(filepath.Join(mount, "file"))
	Must(err)
	f.WriteString("synced")
	Must(f.Sync())
	f.WriteString(" and not synced")
	f.Close()
	Unplug(mount)
	Unmount(mount)
	MountExt4(mount)
	left, _ := os.ReadFile(f.Name())
	Unmount(mount)
	os.Remove(mount + ".img")
	if string(left) != "synced" {
		Must(fmt.Errorf("a power cut left %q, so it is not a real one", left))
	}
}
