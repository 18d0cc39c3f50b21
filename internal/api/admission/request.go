package admission

import (
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A parsedRequest is the memory for one [http.Request] after another.
//
// Its parser accepts nothing that net/http would refuse or read in another way, and FuzzWhereRequestsEnd checks that.
// It also refuses a header that is folded over several lines, as RFC 9112 allows.
type parsedRequest struct {
	http.Request
	header http.Header
	values [16]string // room for the values of a usual head
}

// reset forgets the last request.
func (r *parsedRequest) reset() {
	if r.header == nil || len(r.header) > len(r.values) { // a map never shrinks
		r.header = http.Header{}
	}
	clear(r.header)
	clear(r.values[:])
	r.Request = http.Request{Header: r.header}
}

// parse fills in all but the body. Its error is [malformed].
func (r *parsedRequest) parse(h head) error {
	line, text := cutLine(string(h))
	if err := r.parseRequestLine(line); err != nil {
		return err
	}
	hosts, spare := 0, r.values[:]
	for line, text = cutLine(text); line != ""; line, text = cutLine(text) {
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || hasControl(value) {
			return errBadRequest
		}
		name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value)
		if name == "Host" {
			r.Host, hosts = value, hosts+1
		} else if earlier := r.Header[name]; earlier != nil || len(spare) == 0 {
			r.Header[name] = append(earlier, value)
		} else {
			spare[0] = value
			r.Header[name], spare = spare[:1:1], spare[1:]
		}
	}
	if hosts > 1 || hosts == 0 && r.ProtoMinor > 0 || !httpguts.ValidHostHeader(r.Host) {
		return errBadRequest
	}
	if expect := r.Header["Expect"]; expect != nil && expect[0] != "" && !strings.EqualFold(expect[0], "100-continue") {
		return malformed(http.StatusExpectationFailed)
	}
	connection := r.Header["Connection"]
	r.Close = httpguts.HeaderValuesContainsToken(connection, "close") ||
		r.ProtoMinor == 0 && !httpguts.HeaderValuesContainsToken(connection, "keep-alive")
	return r.parseLength()
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

func (r *parsedRequest) parseRequestLine(line string) (err error) {
	var wellFormed bool
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	r.ProtoMajor, r.ProtoMinor, wellFormed = http.ParseHTTPVersion(r.Proto)
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	switch {
	case err != nil || !wellFormed || !httpguts.ValidHeaderFieldName(r.Method) || r.Method == http.MethodConnect:
		return errBadRequest
	case r.ProtoMajor != 1:
		return malformed(http.StatusHTTPVersionNotSupported)
	}
	return nil
}

// parseLength sets ContentLength, which is -1 for a body in chunks.
func (r *parsedRequest) parseLength() error {
	if lengths := r.Header["Content-Length"]; lengths != nil {
		length, err := strconv.ParseUint(lengths[0], 10, 63)
		if err != nil || slices.ContainsFunc(lengths, func(other string) bool { return other != lengths[0] }) {
			return errBadRequest
		}
		r.ContentLength, r.Header["Content-Length"] = int64(length), lengths[:1]
	}
	codings := r.Header["Transfer-Encoding"]
	if codings == nil {
		return nil
	}
	delete(r.Header, "Transfer-Encoding")
	if r.ProtoMinor == 0 { // which has no chunks, so what follows may or may not be a request
		r.Close = true
		return nil
	} else if len(codings) > 1 || len(codings[0]) != len("chunked") || !strings.EqualFold(codings[0], "chunked") {
		return malformed(http.StatusNotImplemented)
	}
	delete(r.Header, "Content-Length")
	delete(r.Header, "Trailer")
	r.ContentLength, r.TransferEncoding = -1, codings
	return nil
}

// hasControl reports whether a header's value has a control character other than a tab.
// Tokens and contexts are most of a head, so it passes over eight printable bytes at a time.
func hasControl(value string) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for len(value) >= 8 {
		word := uint64(value[0]) | uint64(value[1])<<8 | uint64(value[2])<<16 | uint64(value[3])<<24 |
			uint64(value[4])<<32 | uint64(value[5])<<40 | uint64(value[6])<<48 | uint64(value[7])<<56
		if (word|(word-' '*ones)|(word+ones))&highs != 0 { // some byte is below a space, or above a tilde
			break
		}
		value = value[8:]
	}
	return !httpguts.ValidHeaderFieldValue(value)
}

// isTrailer reports whether the lines after a body's last chunk are well formed. Each must end in CRLF.
func isTrailer(lines head) bool {
	for line := range strings.Lines(string(lines)) {
		field, ends := strings.CutSuffix(line, "\r\n")
		name, value, hasColon := strings.Cut(field, ":")
		if !ends || field != "" && (!hasColon || !httpguts.ValidHeaderFieldName(name) || hasControl(value)) {
			return false
		}
	}
	return lines != nil
}
