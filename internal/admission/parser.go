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
}

// fieldsMax is more header lines than a browser sends.
const fieldsMax = 24

// read returns the next request, which lasts until the one after.
func (p *parser) read(in *bufio.Reader) (*http.Request, error) {
	arrived, _ := in.Peek(in.Buffered())
	end := bytes.Index(arrived, []byte("\n\r\n")) + 1
	if end == 0 || !p.parse(string(arrived[:end])) {
		return http.ReadRequest(in)
	}
	in.Discard(end + len("\r\n"))
	if p.request.ContentLength > 0 {
		p.body = sizedBody{in, p.request.ContentLength}
		p.request.Body = &p.body
	}
	return &p.request, nil
}

// parse reports whether lines, which are all before the blank one, are plain.
func (p *parser) parse(lines string) bool {
	line, lines := cutLine(lines)
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if !isWord(method) || !strings.HasPrefix(target, "/") || strings.Contains(target, "?") || version != "HTTP/1.1" {
		return false
	}
	path, err := url.PathUnescape(target)
	if path == target {
		path = strings.Clone(path) // a key that is kept must not keep all the lines
	}
	clear(p.header)
	p.address = url.URL{Path: path, RawPath: target}
	p.request = http.Request{
		Method: method, RequestURI: target, URL: &p.address, Proto: version, ProtoMajor: 1, ProtoMinor: 1, Header: p.header, Body: http.NoBody,
	}
	for i := 0; lines != ""; i++ {
		if line, lines = cutLine(lines); i == fieldsMax || !p.field(line, p.values[i:i+1:i+1]) {
			return false
		}
	}
	return err == nil
}

// cutLine returns the first line, or nothing unless it is printable ASCII and ends in CRLF.
func cutLine(lines string) (line, rest string) {
	for i, b := range []byte(lines) {
		if b < ' ' || b > '~' {
			if rest, ended := strings.CutPrefix(lines[i:], "\r\n"); ended {
				return lines[:i], rest
			}
			break
		}
	}
	return "", ""
}

// field adds a header, with its value in place, and reports whether it is plain.
func (p *parser) field(line string, place []string) bool {
	name, value, _ := strings.Cut(line, ":")
	if value = strings.Trim(value, " "); !isWord(name) || value == "" {
		return false
	}
	switch name = http.CanonicalHeaderKey(name); name {
	case "Host":
		first := p.request.Host == ""
		p.request.Host = value
		return first
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if p.request.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if value != "keep-alive" {
			return false
		}
	case "Transfer-Encoding", "Pragma": // net/http acts on these
		return false
	}
	before := len(p.header)
	place[0], p.header[name] = value, place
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
