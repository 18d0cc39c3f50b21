// Package record is what the recorder writes down: every call, fault and survey. It judges nothing.
package record

import (
	"fmt"
	"strings"
)

// Seconds spells a time of the record.
func Seconds(t int64) string { return fmt.Sprintf("%.3fs", float64(t)/1e6) }

// IsCounter reports whether a field is one that the clients increment.
func IsCounter(field string) bool { return strings.HasPrefix(field, "n") }

// Kinds of entry.
const (
	KindHeader  = "header"
	KindRead    = "read"    // a get, or one page of a scan
	KindWrite   = "write"   // one attempt at a write
	KindFault   = "fault"   // something that was done to a member, from Start to End
	KindLife    = "life"    // a member has a new disk: founded, joined, wiped, restored and so on
	KindBackup  = "backup"  // a copy of a disk that a later life may start from, or a folder that is set aside with damage in Ranges
	KindSent    = "sent"    // a member's status said that it had no unsent edits
	KindDamage  = "damage"  // files were damaged in a way that may leave no good copy
	KindGiveUp  = "giveup"  // a member emptied its damaged ranges, and began a new generation
	KindSalvage = "salvage" // an attempt to salvage the folders whose entries are in Calls, and what it listed
	KindSurvey  = "survey"  // every key at every member, once all was healed and quiet
	KindMirror  = "mirror"  // what a watcher held at a survey
	KindEvent   = "event"   // a change that a watch reported
	KindFeed    = "feed"    // what a feed listed, from a position taken at Start until a survey or position_gone
	KindHistory = "history" // all that the archives listed at a survey, of the time from Start on
	KindParent  = "parent"  // an edge has called the member named in Text, or its status has named that as its parent
	KindPolicy  = "policy"  // an attempt to narrow the role, or declare the schema, whose path is in Key
	KindProbe   = "probe"   // whether a site allowed the permission in Text of such a role or schema
	KindProblem = "problem" // a broken promise that is seen directly, such as a crash
)

// ListedAsExpired is the What of a fault's entry that says that some member's status named another as expired.
const ListedAsExpired = "(listed as expired)"

// An Entry is one line of the record. Times are microseconds from the start.
type Entry struct {
	ID     int    `json:"id"`
	Kind   string `json:"kind"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`
	Member string `json:"member,omitempty"`
	Life   int    `json:"life,omitempty"` // names one disk of one member
	What   string `json:"what,omitempty"` // the kind of fault, life or problem
	Text   string `json:"text,omitempty"`

	Client      string `json:"client,omitempty"`
	Session     int    `json:"session,omitempty"`      // the session that the call was part of
	SessionLife int    `json:"session_life,omitempty"` // the life that gave the header which was sent
	Status      int    `json:"status,omitempty"`       // 0 if there was no answer
	Code        string `json:"code,omitempty"`

	// Reads. A page speaks for every key under Key that is above After and up to Until.
	Docs   bool   `json:"docs,omitempty"`
	Key    string `json:"key,omitempty"`
	Scan   bool   `json:"scan,omitempty"`
	After  string `json:"after,omitempty"`
	Until  string `json:"until,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	Items  []Item `json:"items,omitempty"`
	Stream int    `json:"stream,omitempty"` // the events of one watch at one disk, between two resets
	Survey int    `json:"survey,omitempty"`

	Reverse bool           `json:"reverse,omitempty"` // the page is of the keys below After, down to Until
	Asked   []string       `json:"asked,omitempty"`   // the keys of a read of many, as StoreKey spells them
	Query   *Query         `json:"query,omitempty"`   // of the documents under Key. The entry has all its pages
	Groups  map[string]int `json:"groups,omitempty"`  // the query's counts, by value

	// Writes. Attempts at one write share its number.
	Write  int      `json:"write,omitempty"`
	Ops    []Op     `json:"ops,omitempty"`
	Dots   []string `json:"dots,omitempty"`
	Copies int      `json:"copies,omitempty"`
	First  bool     `json:"first,omitempty"` // it said that no earlier attempt can have been made

	InDoubt      bool       `json:"in_doubt,omitempty"` // its refusal said that an earlier attempt may have been made
	Author       string     `json:"author,omitempty"`   // the name in this attempt's token
	CopiesWanted int        `json:"copies_wanted,omitempty"`
	ContextsHash uint32     `json:"contexts_hash,omitempty"` // of the contexts in the answer
	Reuses       int        `json:"reuses,omitempty"`        // the answered write whose idempotency key it took
	Condition    *Condition `json:"condition,omitempty"`
	Push         string     `json:"push,omitempty"` // it was sent as an edge's push: SoundPush, or what was wrong with it

	Prefixes []string `json:"prefixes,omitempty"` // that an edge's life holds, or that a schema covers
	Withheld []string `json:"withheld,omitempty"` // the permissions that a change of policy takes away
	Denied   bool     `json:"denied,omitempty"`   // a probe's outcome

	From    int      `json:"from,omitempty"` // the backup that a life starts from
	Ranges  []Range  `json:"ranges,omitempty"`
	Lives   []int    `json:"lives,omitempty"` // those that a survey read
	Level   Wait     `json:"level,omitzero"`  // from the healing until all were ready, with one clock, by the fastest member, so that one whose rounds hang cannot hide that
	Wait             // and until every scrub and repair had ended too, by the slowest
	Changes []Change `json:"changes,omitempty"`
	Gaps    []Gap    `json:"gaps,omitempty"`
	Listed  []Line   `json:"listed,omitempty"`
	Promise string   `json:"promise,omitempty"`
	Excuse  string   `json:"excuse,omitempty"`
	Calls   []int    `json:"calls,omitempty"`
}

// A Gap is consecutive edits that the history says it lacks.
type Gap struct {
	First string `json:"first"`
	Edits uint64 `json:"edits"`
}

// SoundPush is the Push of a request that has nothing wrong with it.
const SoundPush = "sound"

// Spans reports whether a page speaks for a key.
func (e *Entry) Spans(key string) bool {
	if !strings.HasPrefix(key, e.Key) {
		return false
	} else if e.Reverse {
		return (e.After == "" || key < e.After) && key >= e.Until
	}
	return key > e.After && (e.Until == "" || key <= e.Until)
}

// A Query asks for the documents in which a field has a value from From up to and including To.
type Query struct {
	Field string `json:"field"`
	From  string `json:"from"`
	To    string `json:"to"`
	Group bool   `json:"group,omitempty"` // it counts them by that field's values
}

// Matches reports whether a value meets the query's condition.
func (q *Query) Matches(value string) bool { return q.From <= value && value <= q.To }

// A Condition is what a write expects its member to hold: what a read showed, or nothing.
type Condition struct {
	Read   int  `json:"read"`             // the entry of the read that came before
	Op     int  `json:"op,omitempty"`     // which of a batch's ops has it
	Absent bool `json:"absent,omitempty"` // If-None-Match: *, in place of If-Match with the read's tag
}

// A Writer is whom an answer names as having made a write.
type Writer struct {
	Member string `json:"member"`
	Author string `json:"author"`
}

// A Change is one edit in a feed.
type Change struct {
	Key  string `json:"key"`
	Dot  string `json:"dot"`
	Op   string `json:"op"`
	Name string `json:"name,omitempty"` // of a put's value, if the feed gave one
	Writer
}

// A Wait is what passed while the members came to agree.
type Wait struct {
	Rounds int `json:"rounds,omitempty"`
	Bytes  int `json:"bytes,omitempty"` // the most that one member received from its peers
}

// An Item is a record as a read showed it. A plain value has the one field "".
// A value is the name of the write that made it, a counter's total, or "null".
type Item struct {
	Key     string              `json:"key"`
	Docs    bool                `json:"docs,omitempty"` // where one answer has both documents and values
	Fields  map[string][]string `json:"fields,omitempty"`
	Dots    []string            `json:"dots,omitempty"`
	Writers map[string]Writer   `json:"writers,omitempty"` // by value, for siblings and conflicts
}

// A Line is what a salvage has listed of a record.
type Line struct {
	Item
	Note string `json:"note"`
}

// An Op is a write to one record. A delete is Remove of the path "".
type Op struct {
	Docs    bool              `json:"docs,omitempty"`
	Key     string            `json:"key"`
	Set     map[string]string `json:"set,omitempty"`
	Keep    string            `json:"keep,omitempty"` // "$max" or "$min", if the values of Set are sent with one
	Inc     map[string]string `json:"inc,omitempty"`
	Remove  []string          `json:"remove,omitempty"`
	Context int               `json:"context,omitempty"` // the entry whose answer gave the context
}

// Verb is the op's name in a batch and in a feed.
func (op Op) Verb() string {
	switch deletes := len(op.Remove) == 1 && op.Remove[0] == ""; {
	case deletes && op.Docs:
		return "delete_doc"
	case deletes:
		return "delete"
	case op.Docs:
		return "patch"
	}
	return "put"
}

// A Range is of keys as the damage calls spell them. An empty To has no end.
type Range struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Has reports whether a key is in the range.
func (r Range) Has(key string) bool { return key >= r.From && (r.To == "" || key < r.To) }

// StoreKey spells a key as the damage calls do.
func StoreKey(docs bool, key string) string {
	if docs {
		return "\x01" + key
	}
	return key
}

// SetAside is the fault whose entry lists the writes that an edge has set aside. Each line's note is its label.
const SetAside = "set aside"
