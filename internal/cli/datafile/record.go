package datafile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// space is JSON's white space.
const space = " \t\r\n"

// A Place is where a record begins. No two records of a file have the same one.
type Place struct {
	Line   int64 // from 1
	Before int64 // how many records began earlier on that line, as in an array with no line breaks
}

func (p Place) String() string {
	if p.Before == 0 {
		return fmt.Sprint("line ", p.Line)
	}
	return fmt.Sprintf("line %d, record %d", p.Line, p.Before+1)
}

// A Record is one object of a JSON file, or one row of a CSV. Its bytes are good only until the next.
type Record struct {
	Place
	Text    []byte // as the file has it
	Object  []byte // as a JSON object
	Err     error  // why there is no object. The records after it can still be read
	InArray bool
	// MayBeCut marks a CSV's last row if neither a line break nor a quote ends it. Some programs
	// save whole files so, and nothing tells those from one that was cut inside its last cell.
	MayBeCut bool
}

var errTooLong = errors.New("too long for one record, whose value may have 1 MiB")

// A tape is a reader that keeps what a parser has read ahead, until that is taken as a record.
// So it knows each record's line and text, can play a part again, and can refuse a record that never ends.
type tape struct {
	from     io.Reader
	bytesMax int
	err      error // from's last, or errTooLong

	buffer []byte // of which kept is a part
	kept   []byte // read from the file, and not yet taken
	played int    // how much of kept the parser has been given
	offset int64  // of kept[0], as the parser counts
	line   int64  // of kept[0]
}

func newTape(from io.Reader, bytesMax int) *tape {
	return &tape{from: from, bytesMax: bytesMax, line: 1}
}

func (t *tape) Read(p []byte) (int, error) {
	for t.played == len(t.kept) {
		if !t.fill() {
			return 0, t.err
		}
	}
	const playedAtOnce = 4 << 10 // what a parser has read ahead is copied again after each bad line
	n := copy(p[:min(len(p), playedAtOnce)], t.kept[t.played:])
	t.played += n
	return n, nil
}

// fill reads more of the file, and reports whether that could be tried.
func (t *tape) fill() bool {
	if t.err == nil && len(t.kept) >= t.bytesMax {
		t.err = errTooLong
	}
	if t.err != nil {
		return false
	}
	if len(t.kept) == cap(t.kept) {
		if wanted := 2*len(t.kept) + bufferBytes; len(t.buffer) < wanted {
			t.buffer = make([]byte, wanted+bufferBytes)
		}
		t.kept = t.buffer[:copy(t.buffer, t.kept)]
	}
	n, err := t.from.Read(t.kept[len(t.kept):min(cap(t.kept), t.bytesMax)])
	t.kept, t.err = t.kept[:len(t.kept)+n], err
	return true
}

// skip drops the kept bytes that are in set, up to the first that is not.
func (t *tape) skip(set string) { t.take(len(t.kept) - len(bytes.TrimLeft(t.kept, set))) }

// takeUpTo returns the bytes before a parser's offset.
func (t *tape) takeUpTo(offset int64) []byte { return t.take(int(offset - t.offset)) }

func (t *tape) take(n int) (text []byte) {
	text, t.kept = t.kept[:n], t.kept[n:]
	t.played, t.offset = t.played-n, t.offset+int64(n)
	t.line += int64(bytes.Count(text, []byte("\n")))
	return text
}

// takeLine returns the rest of the line, and rewinds to its end for a new parser. It fails if the file does.
func (t *tape) takeLine() (text []byte, ok bool) {
	for searched := 0; ; {
		if end := bytes.IndexByte(t.kept[searched:], '\n'); end >= 0 {
			text = t.take(searched + end)
			break
		} else if searched = len(t.kept); t.fill() {
			continue
		} else if t.err != io.EOF {
			return nil, false
		}
		text = t.take(len(t.kept))
		break
	}
	t.played, t.offset = 0, 0
	return bytes.TrimRight(text, "\r"), true
}

// lineAt returns the line of a parser's offset.
func (t *tape) lineAt(offset int64) int64 {
	before := t.kept[:max(0, min(int(offset-t.offset), len(t.kept)))]
	return t.line + int64(bytes.Count(before, []byte("\n")))
}

func atLine(line int64, err error) error { return fmt.Errorf("line %d: %w", line, err) }
