package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"time"
)

// ErrHistoryIncomplete refuses an undo while the archive has a gap.
const ErrHistoryIncomplete Code = "history_incomplete"

// pageWait is how long a member may take to plan and write one page.
const pageWait = 20 * time.Second

// An UndoQuery chooses one author's edits.
type UndoQuery struct {
	Author string
	// Give one of Key, Prefix and EveryKey.
	Key, Prefix string
	EveryKey    bool
	// Since and Until are both included. Until is no bound if it is zero.
	Since, Until time.Time
	// Apply makes the writes. It is off, for a dry run, since a wrong author or time would take back good edits. Turn
	// it on once the dry run looks right. See journal/switches.md.
	Apply bool
	// DespiteGaps goes on though the archive lacks edits. It is off since the undo may then bring back a value that one
	// of those removed. Turn it on for a gap that will never be filled. See journal/undo.md.
	DespiteGaps bool
	PageSize    int    // in edits; 1,000 if it is zero, which is the most
	After       string // the Next of an earlier page
}

// An UndoPage says what an undo does to some records, by key and documents first.
type UndoPage struct {
	// Applied says that the Ops have been made.
	Applied bool `json:"applied"`
	// Edits counts the chosen edits of the page's records.
	Edits int         `json:"edits"`
	Ops   []UndoOp    `json:"ops"`
	Left  []LeftField `json:"left"`
	// Next is empty at the end. A page may be empty before that.
	Next string `json:"next,omitempty"`
	Coverage
}

// An UndoOp is the write that puts one record right.
type UndoOp struct {
	Op   string       `json:"op"` // "put", "delete", "patch" or "delete_doc"
	Key  string       `json:"key"`
	Diff []Difference `json:"diff"`
}

// A LeftField is one that an undo leaves for a person. Its values are spelled as a [Difference]'s are.
type LeftField struct {
	Key      string            `json:"key"`
	Document bool              `json:"document"`
	Path     string            `json:"path"`
	Now      []json.RawMessage `json:"now"`
	Old      []json.RawMessage `json:"old"` // which stay away
	// Reason is "overwritten", "order_unknown", "was_conflict", "too_large", "changing", or a refused write's code.
	Reason string `json:"reason"`
	Detail string `json:"detail"`
}

// Undo takes back an author's edits a page at a time, and keeps everybody else's. It writes only with Apply, and only
// as far as its pages are taken. To finish one that has stopped, run it again: what has been undone is not written
// twice, and is then on no page.
func (c *Client) Undo(ctx context.Context, q UndoQuery) iter.Seq2[UndoPage, error] {
	return func(yield func(UndoPage, error) bool) {
		body := map[string]any{"author": q.Author, "apply": q.Apply, "despite_gaps": q.DespiteGaps, "after": q.After}
		set := func(name string, value any, given bool) {
			if given {
				body[name] = value
			}
		}
		set("key", q.Key, q.Key != "")
		set("prefix", q.Prefix, q.Prefix != "" || q.EveryKey)
		set("since", spellTime(q.Since), !q.Since.IsZero())
		set("until", spellTime(q.Until), !q.Until.IsZero())
		set("limit", q.PageSize, q.PageSize != 0)
		for {
			var page UndoPage
			req, err := jsonCall(http.MethodPost, "/v1/undo", body)
			if req.harmless, req.wait = !q.Apply, pageWait; err == nil {
				err = c.do(ctx, req, &page)
			}
			if body["after"] = page.Next; !yield(page, err) || err != nil || page.Next == "" {
				return
			}
		}
	}
}
