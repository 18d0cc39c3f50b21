package admission

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"
)

// A quickParser reads the usual kind of request with fasthttp's parser, into
// storage that it reuses, and leaves every other to net/http's.
type quickParser struct {
	text    bytes.Reader
	in      *bufio.Reader
	head    fasthttp.RequestHeader
	request http.Request
	url     url.URL
	header  http.Header
	values  []string
	scratch []byte
	ends    []int
	body    sizedBody
}

func (q *quickParser) read(in *bufio.Reader) (*http.Request, error) {
	buffered, _ := in.Peek(in.Buffered())
	if q.in == nil {
		q.in, q.header = bufio.NewReader(nil), http.Header{}
	}
	q.text.Reset(buffered)
	q.in.Reset(&q.text)
	h := &q.head
	if h.Read(q.in) != nil || !h.IsHTTP11() || h.ContentLength() == -1 || h.RequestURI()[0] != '/' || bytes.IndexByte(h.RequestURI(), '?') >= 0 {
		return http.ReadRequest(in)
	}
	q.scratch, q.ends = q.scratch[:0], q.ends[:0]
	add := func(b []byte) { q.scratch = append(q.scratch, b...); q.ends = append(q.ends, len(q.scratch)) }
	add(h.Method())
	add(h.RequestURI())
	add(h.Host())
	for name, value := range h.All() {
		add(name)
		add(value)
	}
	all, start := string(q.scratch), 0
	q.values = q.values[:0]
	for _, end := range q.ends {
		q.values, start = append(q.values, all[start:end]), end
	}
	q.url = url.URL{Path: q.values[1]}
	if strings.Contains(q.url.Path, "%") {
		var err error
		if q.url.Path, err = url.PathUnescape(q.url.Path); err != nil {
			return nil, err
		}
	}
	clear(q.header)
	for i := 3; i < len(q.values); i += 2 {
		values := q.values[i+1 : i+2 : i+2]
		if earlier := q.header[q.values[i]]; earlier != nil {
			values = append(earlier, values...)
		}
		q.header[q.values[i]] = values
	}
	in.Discard(len(buffered) - q.in.Buffered() - q.text.Len())
	q.request = http.Request{
		Method: q.values[0], RequestURI: q.values[1], Host: q.values[2], URL: &q.url, Header: q.header,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Close: h.ConnectionClose(),
		ContentLength: int64(max(h.ContentLength(), 0)), Body: http.NoBody,
	}
	if q.request.ContentLength > 0 {
		q.body = sizedBody{io.LimitedReader{R: in, N: q.request.ContentLength}}
		q.request.Body = &q.body
	}
	return &q.request, nil
}

type sizedBody struct{ io.LimitedReader }

func (b *sizedBody) Read(p []byte) (int, error) {
	n, err := b.LimitedReader.Read(p)
	if b.N == 0 {
		err = io.EOF
	} else if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (*sizedBody) Close() error { return nil }
