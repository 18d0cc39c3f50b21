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

// A parser reads one connection's requests. It knows only the plainest spelling
// of HTTP/1.1, and makes from that what [http.ReadRequest] would, in storage that
// it uses again. It refuses nothing: all else is left, unread, to net/http.
type parser struct {
	request http.Request
	header  http.Header
	values  [fieldsMax]string
	body    sizedBody
}

// fieldsMax is more header lines than a browser sends.
const fieldsMax = 24

// read returns the next request, which lasts until the one after.
func (p *parser) read(in *bufio.Reader) (*http.Request, error) {
	const blankLine = "\r\n\r\n"
	arrived, _ := in.Peek(in.Buffered())
	head, _, whole := bytes.Cut(arrived, []byte(blankLine))
	if !whole || !p.parse(string(head)) {
		return http.ReadRequest(in)
	}
	in.Discard(len(head) + len(blankLine))
	if p.request.ContentLength > 0 {
		p.body = sizedBody{in, p.request.ContentLength}
		p.request.Body = &p.body
	}
	return &p.request, nil
}

// parse reports whether head is plain.
func (p *parser) parse(head string) bool {
	line, fields, _ := strings.Cut(head, "\r\n")
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if !isWord(method) || !strings.HasPrefix(target, "/") || version != "HTTP/1.1" {
		return false
	}
	target = strings.Clone(target) // a key that is kept must not keep the whole head
	address, err := url.ParseRequestURI(target)
	clear(p.header)
	p.request = http.Request{
		Method: method, RequestURI: target, URL: address, Proto: version, ProtoMajor: 1, ProtoMinor: 1, Header: p.header, Body: http.NoBody,
	}
	for i := 0; fields != ""; i++ {
		if line, fields, _ = strings.Cut(fields, "\r\n"); i == fieldsMax || !p.field(line, p.values[i:i+1:i+1]) {
			return false
		}
	}
	return err == nil
}

// field adds a header, with its value in place, and reports whether it is plain.
func (p *parser) field(line string, place []string) bool {
	name, value, _ := strings.Cut(line, ": ")
	if !isWord(name) || !isText(value) {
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

// isText reports whether text is printable ASCII, and starts and ends with a mark.
func isText(text string) bool {
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' {
			return false
		}
	}
	return text != "" && text[0] != ' ' && text[len(text)-1] != ' '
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
