package admission

import (
	"bytes"
	"net/http"
)

const (
	// shortHeadBytes holds a browser's headers, with a token and a usual context. Every connection keeps such a buffer.
	shortHeadBytes = 3 << 10
	// headerLinesMax is several times what a browser behind proxies sends. Lines are bounded
	// apart from bytes because a header map keeps about a hundred bytes for a line of four.
	headerLinesMax = 100
)

// A malformed request is refused with this status before any handler sees it.
type malformed int

func (m malformed) Error() string { return http.StatusText(int(m)) }

const errBadRequest = malformed(http.StatusBadRequest)

// A head is a request's text up to the end of its first empty line. It may be ill formed: see [parsedRequest.parse].
type head []byte

// A headScanner finds the end of a head whose text comes in pieces. It looks at each byte once.
type headScanner struct {
	lines     int
	lineStart int // of the line that has yet to end
	scanned   int
}

// scan is given ever longer prefixes of the same text. It returns the head's length, or zero if its end has not come.
func (s *headScanner) scan(text []byte) (length int, _ error) {
	for {
		n := bytes.IndexByte(text[s.scanned:], '\n')
		if n < 0 {
			if s.scanned = len(text); len(text) > HeaderBytesMax {
				return 0, malformed(http.StatusRequestHeaderFieldsTooLarge)
			}
			return 0, nil
		}
		s.scanned += n + 1
		if line := text[s.lineStart:s.scanned]; string(line) == "\r\n" || string(line) == "\n" {
			return s.scanned, nil
		}
		if s.lines, s.lineStart = s.lines+1, s.scanned; s.lines > 1+headerLinesMax {
			return 0, errBadRequest
		}
	}
}

// authorization returns the value of the first such header.
func (h head) authorization() []byte {
	const name = "Authorization:"
	for line := range bytes.Lines(h) {
		if hasName(line, name) {
			return bytes.Trim(line[len(name):], " \t\r\n")
		}
	}
	return nil
}

func hasName(line []byte, name string) bool {
	return len(line) > len(name) && bytes.EqualFold(line[:len(name)], []byte(name))
}
