package admission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httputil"
)

// A Stream is the rest of an answer that mostly waits. It has neither a worker nor a place, so streams need a bound of their own.
type Stream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	conn    *conn
	chunked bool
	other   http.ResponseWriter // in place of conn, under another server
}

// OpenStream sends an answer's headers. The handler must then use w no more, and must call Run as the last thing that it does.
func OpenStream(w http.ResponseWriter, r *http.Request) *Stream {
	w.Header().Set("Connection", "close")
	http.NewResponseController(w).Flush() // if this fails, so does the next write
	c, ours := connOf(r)
	if !ours {
		s := &Stream{other: w}
		s.ctx, s.cancel = context.WithCancel(r.Context())
		return s
	}
	s := &Stream{conn: c, chunked: c.worker.response.chunked}
	s.ctx, s.cancel = c.listener.untilStop(c.socket.open)
	c.worker.streams = true
	c.endCall()
	c.listener.hostStream(c)
	return s
}

// Context ends when the client leaves, or the server begins to stop.
func (s *Stream) Context() context.Context { return s.ctx }

// Cancel ends the context.
func (s *Stream) Cancel() { s.cancel() }

// Write sends p at once.
func (s *Stream) Write(p []byte) (int, error) {
	if s.other != nil {
		s.other.Write(p) // the flush reports any error
		return len(p), http.NewResponseController(s.other).Flush()
	} else if !s.chunked {
		return s.conn.stream.Write(p)
	}
	chunk := bytes.NewBuffer(make([]byte, 0, len(p)+len("ffffffff\r\n\r\n")))
	httputil.NewChunkedWriter(chunk).Write(p)
	_, err := chunk.WriteTo(s.conn.stream)
	return len(p), err
}

// Run calls step until that returns false, and then ends the answer. It may return before then.
// Each step has a new goroutine, so one that begins by waiting does that on a small stack.
func (s *Stream) Run(step func() (more bool)) {
	if s.other == nil {
		go s.take(step)
		return
	}
	defer s.cancel()
	for step() {
	}
}

func (s *Stream) take(step func() bool) {
	c, more := s.conn, false
	defer func() {
		if cause := recover(); cause != nil {
			c.logPanic(cause)
		}
		if !more {
			s.cancel()
			c.listener.remove(c)
		}
	}()
	if more = step(); more {
		go s.take(step)
		return
	} else if s.chunked {
		io.WriteString(c.stream, "0\r\n\r\n")
	}
	c.stream.Close()
}
