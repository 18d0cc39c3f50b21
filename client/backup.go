package client

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"strings"
)

// backupEndPrefix begins the name of a backup's last entry. The rest is the archive's version.
const backupEndPrefix = "depot-backup-"

// copyBackup copies an archive, and fails with [io.ErrUnexpectedEOF] unless it has its last entry.
// The end of the connection proves nothing: a proxy may pass a cut answer on as a whole one.
func copyBackup(w io.Writer, body io.Reader) (written int64, err error) {
	copied := &countingWriter{to: w}
	archive := tar.NewReader(io.TeeReader(body, copied))
	buffer := make([]byte, 256<<10)
	for ended := false; ; {
		header, err := archive.Next()
		if err == nil {
			ended = strings.HasPrefix(header.Name, backupEndPrefix)
			// Left to skip an entry itself, the reader would write it 8 KiB at a time.
			_, err = io.CopyBuffer(&countingWriter{to: io.Discard}, archive, buffer)
		}
		switch {
		case copied.err != nil:
			return copied.bytes, copied.err
		case err == io.EOF && ended:
			_, err = io.Copy(copied, body)
			return copied.bytes, err
		case err == io.EOF, errors.Is(err, io.ErrUnexpectedEOF):
			return copied.bytes, fmt.Errorf("the backup was cut short after %d bytes: %w", copied.bytes, io.ErrUnexpectedEOF)
		case errors.Is(err, tar.ErrHeader):
			return copied.bytes, fmt.Errorf("the answer is not a backup: %w", err)
		case err != nil:
			return copied.bytes, err
		}
	}
}

// A countingWriter keeps its failure, which [io.ReadFull] drops if it comes with the last byte wanted.
type countingWriter struct {
	to    io.Writer
	bytes int64
	err   error
}

func (w *countingWriter) Write(p []byte) (n int, _ error) {
	if w.err == nil {
		n, w.err = w.to.Write(p)
		w.bytes += int64(n)
	}
	return n, w.err
}
