//go:build !linux || !(amd64 || arm64)

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// yielding leaves it to Go to notice that a sync or a read is slow.
func yielding(_ vfs.FS, f vfs.File) vfs.File { return f }
