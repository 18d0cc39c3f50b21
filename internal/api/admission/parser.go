package admission

import (
	"bufio"
	"bytes"
	"encoding/binary"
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
	if n, _ := word(method); n == 0 || n < len(method) || !strings.HasPrefix(target, "/") || strings.Contains(target, "?") || version != "HTTP/1.1" {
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
	const each = 0x0101010101010101
	end := 0
	for ; end+8 <= len(lines); end += 8 {
		// A byte's top bit is set by the first term if it is below a space, and by the second if above a tilde.
		if b := binary.LittleEndian.Uint64([]byte(lines[end : end+8])); ((b-' '*each)|(b+each))&(0x80*each) != 0 {
			break
		}
	}
	for end < len(lines) && ' ' <= lines[end] && lines[end] <= '~' {
		end++
	}
	if rest, ended := strings.CutPrefix(lines[end:], "\r\n"); ended {
		return lines[:end], rest
	}
	return "", ""
}

// field adds a header, with its value in place, and reports whether it is plain.
func (p *parser) field(line string, place []string) bool {
	n, canonical := word(line)
	value, named := strings.CutPrefix(line[n:], ":")
	if value = strings.Trim(value, " "); n == 0 || !named || value == "" {
		return false
	}
	name := line[:n]
	if !canonical {
		name = http.CanonicalHeaderKey(name)
	}
	switch name {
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

// word returns how many letters, digits and hyphens text starts with, and whether
// they have capitals just where a header's canonical name does.
func word(text string) (n int, canonical bool) {
	canonical = true
	for capital := true; n < len(text); n++ {
		b := text[n]
		switch {
		case 'a' <= b && b <= 'z':
			canonical = canonical && !capital
		case 'A' <= b && b <= 'Z':
			canonical = canonical && capital
		case b != '-' && (b < '0' || b > '9'):
			return n, canonical
		}
		capital = b == '-'
	}
	return n, canonical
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
