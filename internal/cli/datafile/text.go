// Package datafile reads files as people and their tools save them: JSON in any layout, and CSV.
//
// Each record comes with its place in the file, and memory is bounded by the longest one. Nothing is
// guessed: what could be read in two ways is an error that names its cause.
package datafile

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const bufferBytes = 64 << 10

// Text returns a file's text. It unpacks gzip, and obeys a byte-order mark of UTF-8 or UTF-16.
// Other bytes pass unchanged, so that [CheckText] can name the line that has them.
func Text(file io.Reader) (*bufio.Reader, error) {
	const gzipSignatureBytes = 3
	buffered := bufio.NewReaderSize(file, bufferBytes)
	start, err := buffered.Peek(gzipSignatureBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	var plain io.Reader = buffered
	if http.DetectContentType(start) == "application/x-gzip" {
		unpacked, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, explainGzip(err)
		}
		plain = gzipReader{unpacked}
	}
	return bufio.NewReaderSize(transform.NewReader(plain, unicode.BOMOverride(transform.Nop)), bufferBytes), nil
}

// A gzipReader says that its errors are gzip's, or a cut file would be blamed on its last record.
type gzipReader struct{ *gzip.Reader }

func (r gzipReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		err = explainGzip(err)
	}
	return n, err
}

// explainGzip does not wrap, or a parser would take an unexpected end for that of its own input.
func explainGzip(err error) error {
	return fmt.Errorf("the gzip file is cut short or damaged: %v", err)
}

var (
	errNUL = errors.New("it has NUL bytes, so it is a workbook, an archive, or UTF-16 with no byte-order mark: " +
		"save it as UTF-8 text")
	errNotUTF8 = errors.New("it is not UTF-8, and a legacy code page cannot be guessed: " +
		"save the file as UTF-8, or convert it, as with iconv -f WINDOWS-1252 -t UTF-8")
)

// CheckText refuses what is not text in UTF-8.
func CheckText(text []byte) error {
	if bytes.IndexByte(text, 0) >= 0 {
		return errNUL
	} else if !utf8.Valid(text) {
		return errNotUTF8
	}
	return nil
}

// ErrLostCharacter explains text for which [HasLostCharacter] is true.
var ErrLostCharacter = errors.New("it has U+FFFD, which stands for a character that is lost: " +
	"half of a UTF-16 surrogate pair, or one that an earlier conversion could not read")

// HasLostCharacter reports whether text has the mark that decoders, that of [Text] too, put for what they cannot read.
func HasLostCharacter(text []byte) bool { return bytes.Contains(text, []byte("\ufffd")) }

// StartsAsJSON reports whether text opens an object or an array. It consumes nothing.
func StartsAsJSON(text *bufio.Reader) bool {
	for n := 1; ; n++ {
		start, err := text.Peek(n)
		if err != nil {
			return false
		} else if c := start[n-1]; bytes.IndexByte([]byte(space), c) < 0 {
			start, _ = text.Peek(n + 1)
			return c == '{' || c == '[' && len(bytes.Trim(start[n:], space+`{[]"`)) == 0 // and not a column's name, as in [No]
		}
	}
}
