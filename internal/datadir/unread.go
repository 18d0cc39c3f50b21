package datadir

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"depotledger.example/depot/internal/storage/vfs"
)

// Copying a folder reads its marker, and no member ever does. So a founding folder whose marker
// still has the access time that it was given has not been copied, and no copy of it has been served.
const unreadSeconds = 1

// markUnread gives a file that access time, unless its file system would not change it at a read.
func markUnread(files vfs.FS, path string) error {
	if files != vfs.Default {
		return nil
	}
	accessed := time.Unix(unreadSeconds, 0)
	if err := os.Chtimes(path, accessed, time.Time{}); err != nil {
		return nil // the file keeps another time, and so counts as read
	}
	if _, err := os.ReadFile(path); err != nil || isUnread(files, path) {
		accessed = time.Now()
	}
	return os.Chtimes(path, accessed, time.Time{})
}

// isUnread reports whether a file is known not to have been read since markUnread.
func isUnread(files vfs.FS, path string) bool {
	var stat unix.Stat_t
	return files == vfs.Default && unix.Stat(path, &stat) == nil && stat.Atim.Sec == unreadSeconds
}
