// Package terminal is a command's input and output: the standard streams, progress bars, and files that appear only once they are whole.
package terminal

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// StandardStream, in place of a file's name, means standard input or output.
const StandardStream = "-"

// A Terminal is a command's standard streams. Results go to Out; notes,
// prompts and progress go to Err, so that Out can be piped.
type Terminal struct {
	In       io.Reader
	Out, Err io.Writer
}

// An Output remembers the first error in writing to it, so that nothing that prints need look.
type Output struct {
	To     io.Writer
	failed atomic.Pointer[error]
}

func (o *Output) Write(p []byte) (int, error) {
	n, err := o.To.Write(p)
	if err != nil {
		o.failed.CompareAndSwap(nil, &err)
	}
	return n, err
}

// Failure returns that error, or nil.
func (o *Output) Failure() error {
	if err := o.failed.Load(); err != nil {
		return fmt.Errorf("the command has run, but its output is not whole: %w", *err)
	}
	return nil
}

func (t *Terminal) Printf(format string, args ...any) { fmt.Fprintf(t.Out, format, args...) }
func (t *Terminal) Notef(format string, args ...any)  { fmt.Fprintf(t.Err, format+"\n", args...) }

// JSON prints v on one line.
func (t *Terminal) JSON(v any) error {
	encoder := json.NewEncoder(t.Out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// Table aligns tab-separated rows when it is flushed.
func (t *Terminal) Table() *tabwriter.Writer { return tabwriter.NewWriter(t.Out, 0, 0, 2, ' ', 0) }

// fileOf returns the file behind a stream, or nil, whose methods all fail.
func fileOf(stream any) *os.File {
	if o, ok := stream.(*Output); ok {
		stream = o.To
	}
	f, _ := stream.(*os.File)
	return f
}

// IsTerminal reports whether a person is at the other end of a stream.
func IsTerminal(stream any) bool {
	f := fileOf(stream)
	return f != nil && term.IsTerminal(int(f.Fd()))
}

// Input is standard input, made to give up when ctx ends, so that Ctrl-C works at a prompt.
func (t *Terminal) Input(ctx context.Context) io.ReadCloser {
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(w, t.In)
		w.CloseWithError(err)
	}()
	return r
}

// TypedValue is standard input, with a prompt if a person is there.
func (t *Terminal) TypedValue(ctx context.Context) io.ReadCloser {
	if IsTerminal(t.In) {
		t.Notef("Type the value, then Ctrl-D.")
	}
	return t.Input(ctx)
}

// Open opens a file or standard input. The size is -1 when it is not known.
func (t *Terminal) Open(ctx context.Context, path string) (r io.ReadCloser, size int64, err error) {
	if path == StandardStream {
		return t.Input(ctx), -1, nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return f, info.Size(), nil
	}
	return f, -1, nil
}

// A unit is what a progress bar counts.
type unit bool

const (
	InBytes unit = true
	InKeys  unit = false
)

// Progress starts a bar that only a person sees. A total of -1 is unknown.
func (t *Terminal) Progress(doing string, total int64, u unit) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetVisibility(IsTerminal(t.Err)),
		progressbar.OptionSetWriter(t.Err),
		progressbar.OptionSetDescription(doing),
		progressbar.OptionShowBytes(u == InBytes),
		progressbar.OptionShowCount(),
		progressbar.OptionShowTotalBytes(total >= 0),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(),
	)
}
