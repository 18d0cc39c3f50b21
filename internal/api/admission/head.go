package admission

import "bytes"

const (
	// shortHeadBytes holds a browser's headers, with a token and a usual context. Every connection keeps such a buffer.
	shortHeadBytes = 3 << 10
	// headerLinesMax is several times what a browser behind proxies sends. Lines are bounded
	// apart from bytes because net/http keeps about a hundred bytes for a line of four.
	headerLinesMax = 100
)

// A head is a request's text up to the end of its first empty line. Only net/http judges whether it is well formed.
type head []byte

// findHead returns the head that text begins with, or nil if that is too long. It does not decide if more text could end it.
func findHead(text []byte) (_ head, decided bool) {
	length, lines := 0, 0
	for line := range bytes.Lines(text) {
		if length, lines = length+len(line), lines+1; string(line) == "\r\n" || string(line) == "\n" {
			return text[:length], true
		} else if lines > headerLinesMax {
			return nil, true
		}
	}
	return nil, len(text) >= shortHeadBytes
}

// authorization returns that header's value, for choosing a queue. The handler checks what net/http makes of it.
func (h head) authorization() string {
	const name = "Authorization:"
	for line := range bytes.Lines(h) {
		if len(line) > len(name) && bytes.EqualFold(line[:len(name)], []byte(name)) {
			return string(bytes.Trim(line[len(name):], " \t\r\n"))
		}
	}
	return ""
}

// firstLines measures text up to the end of its first few lines, or to its own end.
func firstLines(text []byte, few int) (length, lines int) {
	for ; lines < few; lines++ {
		end := bytes.IndexByte(text[length:], '\n')
		if end < 0 {
			return len(text), lines
		}
		length += end + 1
	}
	return length, lines
}
