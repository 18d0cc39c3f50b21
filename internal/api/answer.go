package api

import (
	"cmp"
	"encoding/base64"
	"io"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/seal"
)

// Header values are shared between answers, and never changed.
var (
	jsonType    = []string{"application/json"}
	problemType = []string{"application/problem+json"}
	noStore     = []string{"no-store"}
	noSniff     = []string{"nosniff"}
)

// valuePiece is how much of a value is encoded at once. Escapes can make
// text six times longer. It is a multiple of three, as base64 needs.
const valuePiece = 3 << 11

func (c *call) setType(contentType []string) {
	h := c.w.Header()
	h["Content-Type"], h["Cache-Control"], h["X-Content-Type-Options"] = contentType, noStore, noSniff
}

// sendJSON is for the answers that are small and seldom asked for.
func (c *call) sendJSON(status int, contentType []string, v any) {
	text, err := json.Marshal(v, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(err) // every type that is sent can be marshalled
	}
	c.setType(contentType)
	c.w.Header().Set("Content-Length", strconv.Itoa(len(text)+1))
	c.w.WriteHeader(status)
	c.w.Write(append(text, '\n'))
}

// An answer writes keys and values as JSON through a small buffer, so that it
// never holds a second copy of them. It keeps the first error, and stops there.
type answer struct {
	noContexts bool // its items are written without them
	// incrementsOf is the cluster's tag, if its documents are written with their increments.
	incrementsOf string

	*call
	out io.Writer
	buf []byte
	err error
}

// begin starts an answer, which the caller must end.
func (c *call) begin(status int, contentType []string) *answer {
	c.setType(contentType)
	c.w.WriteHeader(status)
	c.answer = answer{call: c, out: c.w, buf: c.scratch[:0]}
	return &c.answer
}

func (a *answer) end() {
	a.write()
	a.scratch = a.buf
}

func (a *answer) write() {
	if a.err == nil {
		_, a.err = a.out.Write(a.buf)
	}
	a.buf = a.buf[:0]
}

// spill writes the buffer out if it is full, and reports whether to go on.
func (a *answer) spill() bool {
	if len(a.buf) >= freeBytes {
		if err := a.authenticate(); err != nil { // a slow reader may take hours
			a.abort(err)
		}
		a.write()
		a.pace.Yield()
	}
	return a.err == nil
}

func (a *answer) flush() {
	if a.write(); a.err == nil {
		a.err = http.NewResponseController(a.w).Flush()
	}
}

func (a *answer) raw(text string) *answer {
	a.buf = append(a.buf, text...)
	return a
}

func (a *answer) quote(text string) *answer {
	a.buf, _ = jsontext.AppendQuote(a.buf, text) // keys and names are valid UTF-8
	return a
}

// list writes a JSON array of n elements.
func (a *answer) list(n int, element func(i int)) {
	a.raw("[")
	for i := 0; i < n && a.spill(); i++ {
		if i > 0 {
			a.raw(",")
		}
		element(i)
	}
	a.raw("]")
}

func (a *answer) dot(d causal.Dot) *answer {
	a.buf = append(d.AppendString(a.raw(`"dot":"`).buf), '"')
	return a
}

func (a *answer) context(key string, seen causal.Context) {
	a.buf = append(a.signer.AppendContext(a.raw(`"context":"`).buf, key, seen), '"')
}

func (a *answer) result(key string, r replica.Result) {
	a.raw("{").dot(r.Dot).raw(",").context(key, r.Context)
	if r.Siblings > 0 {
		a.buf = strconv.AppendInt(a.raw(`,"siblings":`).buf, int64(r.Siblings), 10)
	}
	if file := a.files[key]; file != nil && file.draft != nil {
		a.fileSum(file.draft.Sum())
	}
	a.raw("}")
}

// item writes no more siblings than most, unless that is zero. The context must have seen no others.
func (a *answer) item(it replica.Item, most int) {
	if seal.IsKey(it.Key) {
		a.seals(it, nil)
		return
	}
	if a.raw(`{"key":`).quote(clientKey(it.Key)); !a.noContexts {
		a.raw(",").context(it.Key, it.Context)
	}
	a.etag(it)
	if document.IsKey(it.Key) {
		a.document(it.Document)
		a.missing(it)
		a.increments(it.Document.Increments)
		a.raw("}")
		return
	}
	if it.Partial {
		a.raw(`,"partial":true`)
	}
	if a.raw(`,"siblings":[`); fileref.IsKey(it.Key) {
		a.fileSiblings(it, most)
		return
	}
	n, more := 0, true
	for ; more && n < len(it.Siblings); n++ {
		more = a.nthSibling(it.Key, &it.Siblings[n], n, most)
	}
	if more && it.Rest != nil {
		a.restOf(replica.Item{Key: it.Key, Rest: it.Rest}, n, most)
	}
	a.raw("]}")
}

// restOf writes the siblings that follow the first n. It is apart from item, since its loop moves a whole item to the heap.
//
//go:noinline
func (a *answer) restOf(it replica.Item, n, most int) {
	for v, err := range it.All() {
		if err != nil {
			a.abort(err)
		} else if !a.nthSibling(it.Key, &v, n, most) {
			return
		}
		n++
	}
}

// nthSibling writes one that follows n others, and reports whether another may follow it.
func (a *answer) nthSibling(key string, v *causal.Version, n, most int) bool {
	if n > 0 {
		a.raw(",")
	}
	a.sibling(key, v)
	return a.spill() && n+1 != most
}

func (a *answer) items(items []replica.Item) {
	a.list(len(items), func(i int) { a.item(items[i], 0) })
}

// abort ends an answer that cannot be finished. Only a broken connection can tell the client that it is not whole.
func (a *answer) abort(err error) {
	a.metrics.CountError(string(a.explain(err).Code))
	panic(http.ErrAbortHandler)
}

func (a *answer) sibling(key string, v *causal.Version) {
	shown := v.ShownDot()
	a.buf = shown.AppendString(a.raw(`{"dot":"`).buf)
	if shown != v.Dot { // the writes of an edge's batch share their label, and have distinct keys (B14)
		a.buf = strconv.AppendUint(append(a.buf, '-'), xxhash.Sum64String(key), 16)
	}
	a.raw(`"`).value(v.Value).source(v)
	a.raw("}")
}

// value writes bytes as one more member of an object.
func (a *answer) value(value []byte) *answer {
	if utf8.Valid(value) {
		a.raw(`,"value":"`).text(value)
	} else {
		a.raw(`,"value_base64":"`).binary(value)
	}
	return a.raw(`"`)
}

// source writes the members that say where, by whom and when a version was made.
func (a *answer) source(v *causal.Version) {
	by := causal.ParseByline(v.Author)
	a.raw(`,"member":`).quote(cmp.Or(by.Edge, a.backend.WrittenAt(v)))
	a.raw(`,"author":`).quote(by.Name).raw(`,"time":"`)
	a.buf = append(appendTime(a.buf, time.UnixMilli(v.Time).UTC()), '"')
	if by.SavedAt > 0 {
		a.buf = append(appendTime(a.raw(`,"saved_at":"`).buf, time.UnixMilli(by.SavedAt).UTC()), '"')
	}
}

// appendTime writes a time in UTC to the millisecond. A layout for that would take three times as long.
func appendTime(b []byte, t time.Time) []byte {
	b, ms := t.AppendFormat(b, time.RFC3339), t.Nanosecond()/1e6
	return append(b[:len(b)-len("Z")], '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10), 'Z')
}

// text writes the inside of a JSON string, in pieces that end between characters.
func (a *answer) text(value []byte) {
	for len(value) > 0 && a.spill() {
		n := min(len(value), valuePiece)
		for n < len(value) && !utf8.RuneStart(value[n]) {
			n--
		}
		start := len(a.buf)
		quoted, _ := jsontext.AppendQuote(a.buf, value[:n])
		a.buf, value = append(quoted[:start], quoted[start+1:len(quoted)-1]...), value[n:]
	}
}

func (a *answer) binary(value []byte) {
	for len(value) > 0 && a.spill() {
		n := min(len(value), valuePiece)
		a.buf, value = base64.StdEncoding.AppendEncode(a.buf, value[:n]), value[n:]
	}
}

// holdAnswer charges for items that a slow client could keep in memory. Answers leave
// a quarter of the budget to requests, so that the readers of one record cannot shut out writers.
func (c *call) holdAnswer(bytes int) error {
	if bytes <= freeBytes {
		return nil
	}
	return c.hold(bytes, c.bytes.Size()/4)
}
