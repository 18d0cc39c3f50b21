//go:build nextformat

package transport

import (
	"bytes"
	"io"

	"depotledger.example/depot/internal/format"
)

// inFormat returns the stream that frames are sent on. The test build's new format inverts every byte.
func inFormat(agreed int, secured io.ReadWriter) io.ReadWriter {
	if agreed > format.Second {
		return inverted{secured}
	}
	return secured
}

type inverted struct{ plain io.ReadWriter }

func (s inverted) Write(p []byte) (int, error) { return s.plain.Write(invert(bytes.Clone(p))) }

func (s inverted) Read(p []byte) (int, error) {
	n, err := s.plain.Read(p)
	invert(p[:n])
	return n, err
}

func invert(p []byte) []byte {
	for i := range p {
		p[i] = ^p[i]
	}
	return p
}
