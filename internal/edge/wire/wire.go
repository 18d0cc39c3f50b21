// Package wire is the protocol between an edge and a member: its messages, their encodings, and what each does to a record.
// Both ends use it. It does no I/O beyond a reader or a writer, and README.md is its specification.
//
// Versions here hold their values as they were written, with no envelope, and their authors are encoded [causal.Byline]s.
package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"slices"
	"strings"

	"github.com/klauspost/compress/zlib"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/keyset"
)

// The calls, all of which are POSTs, and the type of their binary bodies.
const (
	PullPath    = "/v1/sync/pull"
	PushPath    = "/v1/sync/push"
	ReportPath  = "/v1/sync/report"
	PolicyPath  = "/v1/sync/policy"
	RetriesPath = "/v1/sync/retries"
	FilesPath   = "/v1/sync/files"
	ContentType = "application/octet-stream"
)

// TunnelProtocol is what a call of FilesPath is upgraded to. It then carries files' bytes.
const TunnelProtocol = "depot-tunnel"

// version begins every binary request.
const version = 1

// versionDeclared begins a pull that asks for the declarations. A Declared comes next, and then a pull of the usual version.
const versionDeclared = 0x44

// versionFormer begins a pull that has former tokens. Those come next, and then any other pull.
const versionFormer = 0x54

// FormerTokensMax bounds the signatures that one pull has a member check.
const FormerTokensMax = 64

// The limits of a request.
const (
	// RequestBytesMax is its inflated size. It has room for 4 million hashes, or for the largest batch that the API takes.
	RequestBytesMax = 34 << 20
	OperationsMax   = 1000
	WritesMax       = 1000 // in one operation
	// CounterMax bounds the numbers in dots and labels, so that JavaScript holds them exactly.
	CounterMax uint64 = 1<<53 - 1
)

// ErrTooLarge says that a message is over a limit.
var ErrTooLarge = errors.New("too large")

// A Hello is what an edge must know besides records.
type Hello struct {
	Parent    causal.MemberID            `json:"parent"`
	Edge      string                     `json:"edge"`
	StreamTag uint32                     `json:"stream_tag"`
	Members   map[causal.MemberID]string `json:"members"`
	Revoked   []string                   `json:"revoked"` // the IDs of tokens
	// Disk names the parent's disk, and changes whenever that may have lost edits. It is from 1 to 2^53.
	Disk uint64 `json:"disk"`
	// Declared has the roles, issuers and schemas, if the pull asked for them and the edge has others.
	Declared json.RawMessage `json:"declared,omitempty"`
	// Stalled says that the parent takes no edits, as when its disk is full.
	Stalled bool `json:"stalled,omitempty"`
	// CutNoticeMS is how long after a cut of its own the parent may still give commits no lag.
	CutNoticeMS int64 `json:"cut_notice_ms,omitempty"`
	// SavedAt says that the cluster keeps when each operation was saved. Only then may a push have Times.
	SavedAt bool `json:"saved_at,omitempty"`
	// Files says that the answer has the records of files. From level 4 on, Keepers then has the rules of their bytes,
	// unless the parent cannot read those.
	Files   bool            `json:"files,omitempty"`
	Keepers json.RawMessage `json:"keepers,omitempty"`
	// FormerTags are the stream tags of the pull's good former tokens. It has those edges' receipts too.
	FormerTags []uint32 `json:"former_tags,omitempty"`
	// Receipts, in the first hello, has those that the pull's clock lacks, and those of the streams that it named. Nil says nothing.
	Receipts []Receipt `json:"receipts,omitzero"`
	// GivenUp comes before a commit that says so. It has the ranges of the pull's keys that were, from and up to, in hexadecimal.
	GivenUp [][2]string `json:"given_up,omitzero"`
}

// A Receipt says how far a stream has been made, ahead of the changes that bring that to the view.
type Receipt struct {
	Stream causal.Origin `json:"stream,string"`
	Made   uint64        `json:"made"`
	Hash   uint64        `json:"hash,string"`
}

// A Report is an edge's own account of its state.
type Report struct {
	Pending         int    `json:"pending"`
	OldestPendingMS int64  `json:"oldest_pending_ms"`
	LagMS           int64  `json:"lag_ms"`
	Waiting         string `json:"waiting"`
	// NextMS is how soon the next report will come. Zero promises nothing.
	NextMS int64 `json:"next_ms,omitzero"`
	// Others has the edge's other parents, with 0 for one that has yet to say who it is.
	Others []causal.MemberID `json:"others,omitempty"`
}

// StreamTag returns the 24 bits that begin each of an edge's streams. A dot has its member's ID there, and members are
// numbered from 1, so the highest bit is set to keep a label from passing for a dot.
func StreamTag(edge string) uint32 {
	return uint32(hash([]byte(edge))%uint64(causal.MaxMemberID)) | 1<<23
}

// NewStream returns an edge's stream for a random draw.
func NewStream(edge string, random uint64) causal.Origin {
	return causal.NewOrigin(causal.MemberID(StreamTag(edge)), random)
}

// Prefixes choose the values, the documents and the files whose keys start with any of them.
type Prefixes []string

// Hold reports whether a record's key is chosen.
func (p Prefixes) Hold(key string) bool {
	key = ClientKey(key)
	return (key == "" || key[0] >= ' ') && slices.ContainsFunc(p, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// ClientKey returns a record's key without the byte that makes it a document's or a file's.
func ClientKey(key string) string {
	if document.IsKey(key) || fileref.IsKey(key) {
		return key[1:]
	}
	return key
}

// Minimal returns the same choice in order, without any prefix that another includes.
func (p Prefixes) Minimal() Prefixes { return Prefixes(keyset.Of(p...)) }

func hash(b []byte) uint64 {
	h := fnv.New64a()
	h.Write(b)
	return h.Sum64()
}

// Deflate returns the body that carries an encoded request.
func Deflate(request []byte) []byte {
	var body bytes.Buffer
	w := zlib.NewWriter(&body)
	w.Write(request) // a buffer takes everything
	w.Close()
	return body.Bytes()
}

// Inflate returns the encoded request in a body. It calls reserve with the memory that it is about to hold in all.
func Inflate(body io.Reader, reserve func(bytes int) error) ([]byte, error) {
	r, err := zlib.NewReader(body)
	var request []byte
	for err == nil && len(request) <= RequestBytesMax {
		if len(request) == cap(request) {
			size := min(max(2*len(request), 4<<10), RequestBytesMax+1)
			if err := reserve(size); err != nil {
				return nil, err
			}
			request = append(make([]byte, 0, size), request...)
		}
		var n int
		n, err = r.Read(request[len(request):cap(request)])
		request = request[:len(request)+n]
	}
	if len(request) > RequestBytesMax {
		return nil, fmt.Errorf("%w: a request may inflate to %d bytes at most", ErrTooLarge, RequestBytesMax)
	} else if err != io.EOF {
		return nil, fmt.Errorf("%w: the body is no zlib stream: %w", codec.ErrMalformed, err)
	}
	return request, nil
}

func readRequest(data []byte, itemsMax int) *boundedReader {
	r := &boundedReader{Reader: codec.NewReader(data), most: itemsMax}
	if r.Uint() != version {
		r.Fail()
	}
	return r
}

// dotBytes is the least that a dot takes in a request.
const dotBytes = 9

func appendAmount(b []byte, a causal.Amount) []byte {
	return codec.AppendInt(codec.AppendInt(b, a.Low), a.Wraps)
}

func readAmount(r *codec.Reader) causal.Amount { return causal.Amount{Low: r.Int(), Wraps: r.Int()} }
