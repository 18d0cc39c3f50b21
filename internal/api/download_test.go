package api

import (
	"bytes"
	"fmt"
	"io"
	"math/big"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/files/fileref"
)

// parts returns each range of a 206 as its Content-Range, a space and its bytes.
func parts(t testing.TB, header http.Header, body []byte) (all []string) {
	kind, parameters, _ := mime.ParseMediaType(header.Get("Content-Type"))
	if kind != "multipart/byteranges" {
		return []string{header.Get(contentRangeHeader) + " " + string(body)}
	}
	for reader := multipart.NewReader(bytes.NewReader(body), parameters["boundary"]); ; {
		part, err := reader.NextPart()
		if err == io.EOF {
			return all
		} else if err != nil {
			t.Fatal(err)
		}
		text, _ := io.ReadAll(part)
		all = append(all, part.Header.Get(contentRangeHeader)+" "+string(text))
	}
}

func spansOf(body string, bounds ...int) (all []string) {
	for pair := range slices.Chunk(bounds, 2) {
		all = append(all, fmt.Sprintf("bytes %d-%d/%d %s", pair[0], pair[1], len(body), body[pair[0]:pair[1]+1]))
	}
	return all
}

// The first six are the examples of RFC 9110, section 14.1.2.
func TestRangesAreAsRFC9110Says(t *testing.T) {
	d, body := keeping(t), counting(10000)
	d.putFile("k", body)
	const huge = "99999999999999999999999"
	for header, bounds := range map[string][]int{
		"bytes=0-499":                    {0, 499},
		"bytes=-500":                     {9500, 9999},
		"bytes=9500-":                    {9500, 9999},
		"bytes=0-0,-1":                   {0, 0, 9999, 9999},
		"bytes= 0-999, 4500-5499, -1000": {0, 999, 4500, 5499, 9000, 9999},
		"bytes=500-700,601-999":          {500, 700, 601, 999},
		"BYTES=9999-" + huge:             {9999, 9999},
		"bytes=-" + huge:                 {0, 9999},
		"bytes=,007-8,,10000-,-0":        {7, 8},
	} {
		r := d.getFile("k", "Range", header).is(206)
		if got := parts(t, r.resp.Header, r.body); !slices.Equal(got, spansOf(body, bounds...)) {
			t.Errorf("%s gives %.40q", header, got)
		}
	}
	for _, header := range []string{"bytes=10000-", "bytes=-0", "bytes=" + huge + "-", "bytes=5-4", "bytes=+1-2", "bytes="} {
		d.getFile("k", "Range", header).refused(416, badRange).
			hasHeaders(map[string]string{contentRangeHeader: "bytes */10000", "Content-Disposition": ""})
	}
	for _, ignored := range []string{"wagons=1-2", "bytes=0-,0-", "bytes=" + strings.Repeat("1-2,", rangesMax) + "1-2"} {
		d.getFile("k", "Range", ignored).gives(200, body)
	}
	d.do("HEAD", filePath+"k", "", "Range", "bytes=0-0").is(200)
	d.putFile("empty", "")
	d.getFile("empty", "Range", "bytes=-1").gives(200, "")
}

func TestARangeMaySpanPiecesAndResumesOnlyTheSameFile(t *testing.T) {
	const piece = fileref.PieceBytes
	d, body := keeping(t), counting(3*piece+7)
	d.putFile("k", body)
	r := d.getFile("k", "Range", fmt.Sprintf("bytes=-9,%d-%d", piece-1, 2*piece)).is(206)
	if !slices.Equal(parts(t, r.resp.Header, r.body), spansOf(body, len(body)-9, len(body)-1, piece-1, 2*piece)) {
		t.Error("the ranges have other bytes")
	}
	tag := r.resp.Header.Get("ETag")
	d.getFile("k", "Range", "bytes=5-", "If-Range", tag).gives(206, body[5:])
	d.getFile("k", "Range", "bytes=5-", "If-Range", "W/"+tag).gives(200, body)
	d.getFile("k", "Range", "bytes=5-", ifNoneMatchHeader, tag).gives(304, "")

	d.putFile("k", "another file", ifMatchHeader, tag)
	d.getFile("k", "Range", "bytes=5-", "If-Range", tag).gives(200, "another file")
	d.getFile("k", "Range", "bytes=5-", ifMatchHeader, tag).refused(412, preconditionFailed)
}

var rangeSpec = regexp.MustCompile(`^[ \t]*(?:(\d+)-(\d*)|-(\d+))?[ \t]*$`)

// satisfiable reads a set of ranges by the RFC's grammar, with numbers of any length.
func satisfiable(set string, size int) (bounds []int, valid bool) {
	number := func(digits string) *big.Int { n, _ := new(big.Int).SetString(digits, 10); return n }
	capped := func(digits string, most int) int {
		if digits == "" || number(digits).Cmp(big.NewInt(int64(most))) > 0 {
			return most
		}
		return int(number(digits).Int64())
	}
	for spec := range strings.SplitSeq(set, ",") {
		switch m := rangeSpec.FindStringSubmatch(spec); {
		case m == nil || m[2] != "" && number(m[1]).Cmp(number(m[2])) > 0:
			return nil, false
		case m[1] != "" && capped(m[1], size) < size:
			bounds = append(bounds, capped(m[1], size), capped(m[2], size-1))
		case m[3] != "" && capped(m[3], size) > 0:
			bounds = append(bounds, size-capped(m[3], size), size-1)
		}
	}
	return bounds, true
}

// A server may ignore any Range, and may refuse or ignore an invalid one. Otherwise it has no choice.
func FuzzRange(f *testing.F) {
	for _, seed := range []string{"0-0,-1", " 1-, -0", "7-99999999999999999999", "5-4", "1--2", "-", "100-", "\t,"} {
		f.Add(seed, uint8(99))
	}
	f.Fuzz(func(t *testing.T, set string, last uint8) {
		body := counting(int(last) + 1)
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil)
		r.Header.Set("Range", tidyRanges("bytes="+set, int64(len(body))))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(body))
		switch bounds, valid := satisfiable(set, len(body)); {
		case w.Code == 200 && w.Body.String() == body && strings.Contains(set, ","):
		case w.Code == 416 && len(bounds) == 0:
		case w.Code == 206 && !valid && strings.Contains(set, ","): // net/http skips a range that begins past the end
		case w.Code != 206 || !slices.Equal(parts(t, w.Header(), w.Body.Bytes()), spansOf(body, bounds...)):
			t.Errorf("%d %q, and the RFC gives %v", w.Code, w.Body, bounds)
		}
	})
}
