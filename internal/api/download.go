package api

import (
	"cmp"
	"encoding/base64"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
)

const (
	fileIDHeader       = "Depot-File-Id"
	fileSizeHeader     = "Depot-File-Size"
	digestHeader       = "Repr-Digest"
	contentRangeHeader = "Content-Range"

	// rangesMax bounds one request's ranges, since each may cost a whole piece. With more, the whole file is sent.
	rangesMax = 16
)

var downloadTerms = terms{"If-Range", ifMatchHeader, ifNoneMatchHeader, "If-Modified-Since", "If-Unmodified-Since"}

// download sends a file, or the ranges of it that were asked for, for as long as the token stays good and allowed passes.
// It closes content.
//
// The console shares this origin. So the file is an attachment, and a browser that shows it anyway runs nothing in it.
func (c *call) download(content *files.Content, allowed func() error) error {
	defer content.Close()
	ref := content.Ref()
	if c.r.Method != http.MethodHead {
		if err := c.holdAnswer(int(min(ref.Size, fileref.PieceBytes))); err != nil {
			return err
		}
	}
	w := &downloadWriter{call: c, allowed: allowed, header: http.Header{
		"Content-Type":            {ref.Type},
		"Content-Disposition":     {mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(c.subject)})},
		"Content-Security-Policy": {"sandbox; default-src 'none'"},
		"X-Content-Type-Options":  noSniff,
		"Cache-Control":           noStore,
		"Etag":                    c.w.Header()["Etag"],
		fileIDHeader:              {ref.ID.String()},
		fileSizeHeader:            {strconv.FormatInt(ref.Size, 10)},
		digestHeader:              {"sha-256=:" + base64.StdEncoding.EncodeToString(ref.SHA256[:]) + ":"},
	}}
	ranges := tidyRanges(strings.Join(c.r.Header["Range"], ","), ref.Size)
	if c.r.Header.Del("Range"); ranges != "" && c.r.Method == http.MethodGet {
		c.r.Header.Set("Range", ranges)
	}
	http.ServeContent(w, c.r, "", time.Time{}, content)

	switch err := cmp.Or(w.err, content.Err()); {
	case err != nil && w.begun:
		if err != errReaderGone {
			c.metrics.CountError(string(c.explain(err).Code))
		}
		panic(http.ErrAbortHandler) // only a broken connection can tell the client that what it has is not whole
	case err != nil:
		return err
	case w.status == http.StatusRequestedRangeNotSatisfiable:
		c.w.Header().Set(contentRangeHeader, "bytes */"+strconv.FormatInt(ref.Size, 10))
		return badRange.with("the Range is malformed, or lies beyond the file's %d bytes", ref.Size)
	case w.status == http.StatusPreconditionFailed:
		return preconditionFailed.with("the file has another ETag")
	}
	w.begin()
	_ = http.NewResponseController(c.w).Flush() // so that the client does not wait while the file is cached
	return nil
}

// tidyRanges spells a Range header so that net/http treats it as RFC 9110 asks, or returns nothing if it is to be ignored.
//
//   - The unit has any case, and another unit than bytes is ignored.
//   - A number may be too large for any integer.
//   - The last zero bytes cannot be sent, and nor can any range of an empty file.
func tidyRanges(header string, size int64) string {
	unit, specs, _ := strings.Cut(header, "=")
	if !strings.EqualFold(unit, "bytes") || strings.Count(specs, ",") >= rangesMax || size == 0 {
		return ""
	}
	var tidy []string
	for spec := range strings.SplitSeq(specs, ",") {
		if spec = strings.Trim(spec, " \t"); spec == "" {
			continue
		}
		firstText, lastText, dashed := strings.Cut(spec, "-")
		first, hasFirst := parsePosition(firstText)
		last, hasLast := parsePosition(lastText)
		switch {
		case hasFirst && hasLast:
			spec = strconv.FormatInt(first, 10) + "-" + strconv.FormatInt(last, 10)
		case hasFirst && dashed && lastText == "":
			spec = strconv.FormatInt(first, 10) + "-"
		case hasLast && firstText == "" && last > 0:
			spec = "-" + strconv.FormatInt(last, 10)
		case hasLast && firstText == "":
			spec = strconv.FormatInt(size, 10) + "-"
		default:
			return "bytes=malformed"
		}
		tidy = append(tidy, spec)
	}
	return "bytes=" + cmp.Or(strings.Join(tidy, ","), "malformed")
}

// parsePosition reads digits, and nothing else. It takes any number that is beyond every file as the first such.
func parsePosition(digits string) (n int64, ok bool) {
	for _, d := range []byte(digits) {
		if d < '0' || d > '9' {
			return 0, false
		}
		n = min(10*n+int64(d-'0'), fileref.BytesMax+1)
	}
	return n, digits != ""
}

// A downloadWriter holds back what http.ServeContent says until the first byte is in hand. So a file that cannot be
// fetched, a range that does not fit and a condition that fails can all still be answered with a problem.
type downloadWriter struct {
	call    *call
	allowed func() error
	header  http.Header
	status  int
	begun   bool
	err     error
}

var errReaderGone = badRequest.with("the client has stopped reading")

func (w *downloadWriter) Header() http.Header    { return w.header }
func (w *downloadWriter) WriteHeader(status int) { w.status = status }

func (w *downloadWriter) Write(p []byte) (int, error) {
	if w.status >= http.StatusBadRequest {
		return len(p), nil
	} else if w.err = cmp.Or(w.err, w.call.authenticate(), w.allowed()); w.err != nil { // a slow reader may take hours
		return 0, w.err
	}
	w.begin()
	w.call.pace.Yield()
	n, err := w.call.w.Write(p)
	if err != nil {
		w.err = errReaderGone
	}
	return n, err
}

func (w *downloadWriter) begin() {
	if !w.begun {
		w.begun = true
		for name, values := range w.header {
			if values != nil {
				w.call.w.Header()[name] = values
			}
		}
		w.call.w.WriteHeader(w.status)
	}
}
