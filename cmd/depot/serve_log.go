package main

import (
	"bytes"
	"fmt"
	"io"
	"time"
)

// logWait is how long a line may wait for the log's reader, before the member goes on without it.
const logWait = time.Second

// A logWriter keeps a reader that has stalled from stalling the member. While one line is stuck,
// later ones are dropped and counted. It is for one goroutine at a time, as a slog handler ensures.
type logWriter struct {
	to      io.Writer
	stuck   chan struct{} // unless nil, it is closed when the line that timed out has been written
	dropped int
}

func (w *logWriter) Write(line []byte) (int, error) {
	if w.stuck != nil {
		select {
		case <-w.stuck:
			w.stuck = nil
		default:
			w.dropped++
			return len(line), nil
		}
	}
	text := bytes.Clone(line)
	if w.dropped > 0 {
		text = fmt.Appendf(nil, "level=WARN msg=\"the log's reader had stalled\" dropped_lines=%d\n%s", w.dropped, line)
		w.dropped = 0
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, _ = w.to.Write(text) // there is nowhere to report a failure
	}()
	select {
	case <-written:
	case <-time.After(logWait):
		w.stuck = written
	}
	return len(line), nil
}
