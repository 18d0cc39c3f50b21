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

// findHead returns the head that text begins with, or nil if that is too long or announces trailers. It does not decide if more text could end it.
func findHead(text []byte) (_ head, decided bool) {
	length, lines := 0, 0
	for line := range bytes.Lines(text) {
		if length, lines = length+len(line), lines+1; string(line) == "\r\n" || string(line) == "\n" {
			return text[:length], true
		} else if hasName(line, trailerName) || lines > headerLinesMax { // a lineCounter must see those
			return nil, true
		}
	}
	return nil, len(text) >= shortHeadBytes
}

// authorization returns the value of the first such header, and where its line is. It returns nothing if that is folded over several lines.
func (h head) authorization() (value string, start, end int) {
	const name = "Authorization:"
	for line := range bytes.Lines(h) {
		start, end = end, end+len(line)
		if start == 0 || !hasName(line, name) {
			continue
		} else if h[end] == ' ' || h[end] == '\t' { // the empty line is still to come
			break
		}
		return string(bytes.Trim(line[len(name):], " \t\r\n")), start, end
	}
	return "", 0, 0
}

func hasName(line []byte, name string) bool {
	return len(line) > len(name) && bytes.EqualFold(line[:len(name)], []byte(name))
}

const trailerName = "trailer:"

// A lineCounter counts the lines of a text that comes in pieces. Each name in a Trailer header counts as one, since it costs net/http as much.
type lineCounter struct {
	column    int
	otherName bool // the line does not begin as a Trailer header does
	inTrailer bool
}

// first measures text up to the end of its first few lines, or to its own end.
func (c *lineCounter) first(text []byte, few int) (length, lines int) {
	const lowerCase = 0x20
	for ; length < len(text) && lines < few; length++ {
		b := text[length]
		if c.column == 0 {
			c.otherName, c.inTrailer = false, c.inTrailer && (b == ' ' || b == '\t') // a header may be folded
		}
		if c.column < len(trailerName) {
			c.otherName = c.otherName || b|lowerCase != trailerName[c.column]
		} else if !c.otherName {
			c.inTrailer = true
		}
		if c.column++; b == '\n' {
			c.column, lines = 0, lines+1
		} else if b == ',' && c.inTrailer {
			lines++
		}
	}
	return length, lines
}
