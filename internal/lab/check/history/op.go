package history

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// Kind is the call that an Op made.
type Kind string

// The kinds of Op. A Change is one event of a watch, and a Feed is one page of /v1/changes.
const (
	Get    Kind = "get"
	Scan   Kind = "scan"
	Change Kind = "change"
	Put    Kind = "put"
	Delete Kind = "delete"
	Batch  Kind = "batch"
	Patch  Kind = "patch"
	Feed   Kind = "feed"
)

// Op is one request and its answer. Each retry is an Op of its own, with the same Writes.
type Op struct {
	Kind   Kind   `json:"kind"`
	Member string `json:"member"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// Documents says that the keys of its writes and items are fields.
	Documents bool `json:"documents,omitempty"`

	// Session numbers a pinned client's chain of requests, each carrying the header of the last answer.
	Session        int     `json:"session,omitempty"`
	Stream         int     `json:"stream,omitempty"`
	IdempotencyKey string  `json:"idempotency_key,omitempty"`
	Writes         []Write `json:"writes,omitempty"`
	Page           *Page   `json:"page,omitempty"`
	// Author is the name in the token, if the run knows it.
	Author    string     `json:"author,omitempty"`
	Condition *Condition `json:"condition,omitempty"`
	// CopiesWanted and Copies are the Depot-Copies of the request and of the answer.
	CopiesWanted int `json:"copies_wanted,omitempty"`
	Copies       int `json:"copies,omitempty"`

	// Status is the HTTP status, or zero if no whole answer came, in which case Error says why.
	Status int    `json:"status,omitempty"`
	Code   string `json:"code,omitempty"`
	Error  string `json:"error,omitempty"`
	// Unsent says that no connection was made, so the member cannot have seen the request.
	Unsent bool `json:"unsent,omitempty"`
	// Flaw says how the answer departed from the documented form.
	Flaw    string   `json:"flaw,omitempty"`
	Results []Result `json:"results,omitempty"`
	Items   []Item   `json:"items,omitempty"`
	Edits   []Edit   `json:"edits,omitempty"`
	// More says that a Feed had further pages.
	More bool `json:"more,omitempty"`
}

// Condition is what a write with If-Match or If-None-Match expects its member to hold.
type Condition struct {
	Held []Item `json:"held"`
	// ReadAt is the start of a read that showed just that there, or zero if none did.
	ReadAt Time `json:"read_at,omitempty"`
}

// Edit is one entry of a Feed. Only a put's Sibling has a Write.
type Edit struct {
	Sibling
	Key string `json:"key"`
	Op  string `json:"op"`
}

// WriteID names a put or a delete. A put's value is made from it, so a value names the put that wrote it.
type WriteID uint64

// Write is one key's part of a put, delete or batch.
type Write struct {
	ID     WriteID `json:"id"`
	Key    string  `json:"key"`
	Delete bool    `json:"delete,omitempty"`
	// Counter says that the key is a counter, which the write increments, sets or removes.
	Counter bool `json:"counter,omitempty"`
	// Saw lists the siblings that came with the context that was sent, or the write that returned it.
	Saw    []WriteID `json:"saw,omitempty"`
	Source Source    `json:"source,omitzero"`
	// Way has every call that a document's context came through, from its read on. A field's Source is only one of those.
	Way []Source `json:"way,omitempty"`
}

// Source is the call whose answer gave a context.
type Source struct {
	Kind   Kind   `json:"kind"`
	Member string `json:"member"`
	Start  Time   `json:"start"`
}

// Read reports whether the context came with siblings, rather than from a write.
func (s Source) Read() bool { return s.Kind == Get || s.Kind == Scan }

// Result is the answer to a Write. A context can be long and is opaque, so only its checksum is kept.
type Result struct {
	Dot        string `json:"dot"`
	ContextSum uint32 `json:"context_sum"`
}

// Page is the question that a scan asked, and where its answer stopped.
type Page struct {
	Prefix    string `json:"prefix"`
	After     string `json:"after,omitempty"`
	Limit     int    `json:"limit"`
	Conflicts bool   `json:"conflicts,omitempty"`
	Next      string `json:"next,omitempty"`
}

// Spans reports whether key lies in the stretch of keys that the page went through.
func (p *Page) Spans(key string) bool {
	key = RecordOf(key)
	return strings.HasPrefix(key, p.Prefix) && key > p.After && (p.Next == "" || key <= p.Next)
}

// Item is a key's siblings, in the order given.
type Item struct {
	Key      string    `json:"key"`
	Siblings []Sibling `json:"siblings,omitempty"`
	// DocumentSum is a checksum of all that was shown of a field's document, such as its empty objects.
	DocumentSum uint32 `json:"document_sum,omitempty"`
}

// Equal reports whether two items have the same key, and the same siblings in the same order.
func (i Item) Equal(other Item) bool {
	return i.Key == other.Key && i.DocumentSum == other.DocumentSum && slices.Equal(i.Siblings, other.Siblings)
}

// Sibling is one value. Write is zero if its bytes are not those of any put. A field's has no Dot, and may have no Member.
type Sibling struct {
	Write  WriteID `json:"write"`
	Dot    string  `json:"dot"`
	Member string  `json:"member"`
	Author string  `json:"author,omitempty"`
}

// Answered reports whether the member did what was asked.
func (o *Op) Answered() bool {
	return o.Status == http.StatusOK || o.Status == http.StatusNotFound && o.Kind == Get || o.Status == http.StatusAccepted && o.CopiesWanted > 0
}

// Refused reports whether the request is sure to have changed nothing.
func (o *Op) Refused() bool {
	return o.Unsent || o.Status/100 == 4 || o.Status == http.StatusServiceUnavailable
}

// SessionLost reports whether the member said that it no longer holds the session's history.
func (o *Op) SessionLost() bool { return o.Code == "session_lost" }

// Call names what was asked.
func (o *Op) Call() string {
	call := string(o.Kind)
	if o.Documents {
		call = "document " + call
	}
	switch {
	case o.Condition != nil:
		return "conditional " + call
	case o.CopiesWanted > 0:
		return "copied " + call
	}
	return call
}

func (o *Op) String() string {
	text := fmt.Sprintf("%s at %s, %s to %s", o.Call(), o.Member, Stamp(o.Start), Stamp(o.End))
	if o.Session != 0 {
		text += fmt.Sprintf(", session %d", o.Session)
	}
	if o.Stream != 0 {
		text += fmt.Sprintf(", stream %d", o.Stream)
	}
	if o.Status == 0 {
		return text + ", no answer"
	}
	return strings.TrimSpace(fmt.Sprintf("%s, answered %d %s", text, o.Status, o.Code))
}

// Stamp writes a time as evidence gives it.
func Stamp(t Time) string { return fmt.Sprintf("%.4fs", t.Seconds()) }

// Keys are spelled RUN/SHELF/LOT/SLOT. No batch or scan reaches outside one lot, so each lot can be checked
// alone, and the cost of a check grows only in step with the length of the run. A lot has keys on shelves
// that are far apart in key order, so that a repair which goes through keys in order could tear a batch.
const lotSegment = 2

// ShelfPrefix is the prefix of a lot's keys on one shelf.
func ShelfPrefix(run, shelf string, lot int) string {
	return fmt.Sprintf("%s/%s/%06d/", run, shelf, lot)
}

// LotOf returns the lot of a key or a ShelfPrefix, or "" if it is neither.
func LotOf(key string) string {
	for range lotSegment {
		_, key, _ = strings.Cut(key, "/")
	}
	lot, _, _ := strings.Cut(key, "/")
	return lot
}
