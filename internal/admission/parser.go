package admission

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// A parser reads requests. It knows only the plainest spelling of HTTP/1.1, with
// no query, and makes from that what [http.ReadRequest] would, in storage that
// it uses again. It refuses nothing: all else is left, unread, to net/http.
type parser struct {
	request http.Request
	address url.URL
	header  http.Header
	values  [fieldsMax]string
	body    sizedBody
	// usual are lines that will probably come again. They are most of a request's bytes.
	usual map[string]field
}

// A field is a header, under its canonical name.
type field struct{ name, value string }

const (
	// fieldsMax is more header lines than a browser sends.
	fieldsMax = 24
	// These keep the usual lines within what the connection's buffers take.
	usualMax, usualBytesMax = 8, 1 << 10
)

var lineEnd = []byte("\r\n")

func newParser() parser { return parser{header: http.Header{}, usual: map[string]field{}} }

// read returns the next request, which lasts until the one after.
func (p *parser) read(in *bufio.Reader) (*http.Request, error) {
	arrived, _ := in.Peek(in.Buffered())
	rest, plain := p.parse(arrived)
	if !plain {
		return http.ReadRequest(in)
	}
	in.Discard(len(arrived) - len(rest))
	if p.request.ContentLength > 0 {
		p.body = sizedBody{in, p.request.ContentLength}
		p.request.Body = &p.body
	}
	return &p.request, nil
}

// parse reports whether text starts with a plain request's head, and returns what follows that.
func (p *parser) parse(text []byte) (rest []byte, plain bool) {
	line, rest, ended := bytes.Cut(text, lineEnd)
	if !ended || !p.begin(printable(line)) {
		return nil, false
	}
	for i := range p.values {
		if line, rest, ended = bytes.Cut(rest, lineEnd); len(line) == 0 || !ended {
			return rest, ended
		}
		if f, ok := p.field(line); !ok || !p.add(f, p.values[i:i+1:i+1]) {
			break
		}
	}
	return nil, false
}

// begin starts a request from its first line, and reports whether that is plain.
func (p *parser) begin(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if !isWord(method) || !strings.HasPrefix(target, "/") || strings.Contains(target, "?") || version != "HTTP/1.1" {
		return false
	}
	path, err := url.PathUnescape(target)
	clear(p.header)
	p.address = url.URL{Path: path, RawPath: target}
	p.request = http.Request{
		Method: method, RequestURI: target, URL: &p.address, Proto: version, ProtoMajor: 1, ProtoMinor: 1, Header: p.header, Body: http.NoBody,
	}
	return err == nil
}

// printable returns a copy of line, or nothing unless it is printable ASCII.
func printable(line []byte) string {
	for _, b := range line {
		if b < ' ' || b > '~' {
			return ""
		}
	}
	return string(line)
}

// field reads a header's line, and reports whether it is plain.
func (p *parser) field(line []byte) (f field, plain bool) {
	if f, known := p.usual[string(line)]; known {
		return f, true
	}
	text := printable(line)
	name, value, _ := strings.Cut(text, ":")
	if value = strings.Trim(value, " "); !isWord(name) || value == "" {
		return f, false
	}
	switch f = (field{http.CanonicalHeaderKey(name), value}); f.name {
	case "Host", "User-Agent", "Authorization", "Accept", "Accept-Encoding", "Content-Type":
		if len(p.usual) == usualMax {
			clear(p.usual)
		}
		if len(text) <= usualBytesMax {
			p.usual[text] = f
		}
	}
	return f, true
}

// add adds a header, with its value in place, and reports whether the request is still plain.
func (p *parser) add(f field, place []string) bool {
	switch f.name {
	case "Host":
		first := p.request.Host == ""
		p.request.Host = f.value
		return first
	case "Content-Length":
		length, err := strconv.ParseUint(f.value, 10, 63)
		if p.request.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if f.value != "keep-alive" {
			return false
		}
	case "Transfer-Encoding", "Pragma": // net/http acts on these
		return false
	}
	before := len(p.header)
	place[0], p.header[f.name] = f.value, place
	return len(p.header) > before
}

// isWord reports whether text is one or more letters, digits and hyphens.
func isWord(text string) bool {
	for _, b := range []byte(text) {
		if lower := b | 0x20; (lower < 'a' || lower > 'z') && (b < '0' || b > '9') && b != '-' {
			return false
		}
	}
	return text != ""
}

// A sizedBody is a body whose length was stated.
type sizedBody struct {
	in   io.Reader
	left int64
}

func (b *sizedBody) Read(p []byte) (int, error) {
	n, err := b.in.Read(p[:min(int64(len(p)), b.left)])
	if b.left -= int64(n); b.left == 0 {
		return n, io.EOF
	} else if err == io.EOF {
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (b *sizedBody) Close() error { return nil }
