package main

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

// standardStream, in place of a file's name, means standard input or output.
const standardStream = "-"

// A terminal is a command's standard streams. Results go to out; notes,
// prompts and progress go to err, so that out can be piped.
type terminal struct {
	in       io.Reader
	out, err io.Writer
}

// An output remembers the first error in writing to it, so that nothing that prints need look.
type output struct {
	to     io.Writer
	failed atomic.Pointer[error]
}

func (o *output) Write(p []byte) (int, error) {
	n, err := o.to.Write(p)
	if err != nil {
		o.failed.CompareAndSwap(nil, &err)
	}
	return n, err
}

func (o *output) failure() error {
	if err := o.failed.Load(); err != nil {
		return fmt.Errorf("the command has run, but its output is not whole: %w", *err)
	}
	return nil
}

func (t *terminal) printf(format string, args ...any) { fmt.Fprintf(t.out, format, args...) }
func (t *terminal) notef(format string, args ...any)  { fmt.Fprintf(t.err, format+"\n", args...) }

// json prints v on one line.
func (t *terminal) json(v any) error {
	encoder := json.NewEncoder(t.out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

// table aligns tab-separated rows when it is flushed.
func (t *terminal) table() *tabwriter.Writer { return tabwriter.NewWriter(t.out, 0, 0, 2, ' ', 0) }

// fileOf returns the file behind a stream, or nil, whose methods all fail.
func fileOf(stream any) *os.File {
	if o, ok := stream.(*output); ok {
		stream = o.to
	}
	f, _ := stream.(*os.File)
	return f
}

func isTerminal(stream any) bool {
	f := fileOf(stream)
	return f != nil && term.IsTerminal(int(f.Fd()))
}

// input is standard input, made to give up when ctx ends, so that Ctrl-C works at a prompt.
func (t *terminal) input(ctx context.Context) io.ReadCloser {
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(w, t.in)
		w.CloseWithError(err)
	}()
	return r
}

// typedValue is standard input, with a prompt if a person is there.
func (t *terminal) typedValue(ctx context.Context) io.ReadCloser {
	if isTerminal(t.in) {
		t.notef("Type the value, then Ctrl-D.")
	}
	return t.input(ctx)
}

// open opens a file or standard input. The size is -1 when it is not known.
func (t *terminal) open(ctx context.Context, path string) (r io.ReadCloser, size int64, err error) {
	if path == standardStream {
		return t.input(ctx), -1, nil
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
	inBytes unit = true
	inKeys  unit = false
)

// progress starts a bar that only a person sees. A total of -1 is unknown.
func (t *terminal) progress(doing string, total int64, u unit) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetVisibility(isTerminal(t.err)),
		progressbar.OptionSetWriter(t.err),
		progressbar.OptionSetDescription(doing),
		progressbar.OptionShowBytes(u == inBytes),
		progressbar.OptionShowCount(),
		progressbar.OptionShowTotalBytes(total >= 0),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(),
	)
}
