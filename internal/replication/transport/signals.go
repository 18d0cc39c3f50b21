package transport

import (
	"context"
	"io"

	"depotledger.example/depot/internal/signal"
)

// A signal is a single byte between frames. Receive acts on it, and does not return it.
const (
	signalCallBack   = 0xfe // on a link: please call me
	signalCalledBack = 0xfd // first on the connection that answers that
)

// A sharedWriter lets signals in between the frames that another goroutine sends.
type sharedWriter struct {
	to   io.Writer
	turn signal.Mutex
}

func newSharedWriter(to io.Writer) sharedWriter { return sharedWriter{to, signal.NewMutex()} }

// write must be given what makes whole frames.
func (w sharedWriter) write(ahead [][]byte, rest []byte) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	for _, piece := range ahead {
		if _, err := w.to.Write(piece); err != nil {
			return err
		}
	}
	_, err := w.to.Write(rest)
	return err
}

// signal sends one. It does not wait for the write, which ends with the connection at the latest.
func (w sharedWriter) signal(ctx context.Context, which byte) error {
	if err := w.turn.LockContext(ctx); err != nil {
		return err
	}
	go func() {
		defer w.turn.Unlock()
		_, _ = w.to.Write([]byte{which}) // whoever else uses the connection sees the error
	}()
	return nil
}

// readKind returns the kind of the next frame, and acts on the signals before it.
func (c *Conn) readKind() (byte, error) {
	for {
		kind, err := c.in.ReadByte()
		switch {
		case err != nil || kind != signalCallBack && kind != signalCalledBack:
			return kind, err
		case kind == signalCallBack && c.onCallBack != nil:
			c.onCallBack()
		}
	}
}
