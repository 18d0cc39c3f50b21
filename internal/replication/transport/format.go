//go:build !nextformat

package transport

import "io"

// inFormat returns the stream that frames are sent on. This release has only one format.
func inFormat(_ int, secured io.ReadWriter) io.ReadWriter { return secured }
