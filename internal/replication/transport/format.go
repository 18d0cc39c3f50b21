//go:build !nextformat

package transport

import "io"

// inFormat returns the stream that frames are sent on. It is the same in both of this release's formats.
func inFormat(_ int, secured io.ReadWriter) io.ReadWriter { return secured }
