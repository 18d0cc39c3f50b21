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

// Write must be given whole frames.
func (w sharedWriter) Write(frames []byte) (int, error) {
	w.turn.Lock()
	defer w.turn.Unlock()
	return w.to.Write(frames)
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
