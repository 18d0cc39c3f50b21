package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"time"
)

// A ResolveQuery settles many conflicts by one rule.
type ResolveQuery struct {
	// Prefix may be empty only with EveryKey.
	Prefix   string
	EveryKey bool
	// Prefer is "member:NAME", "author:NAME", "greatest", "least", or by the sites' clocks "latest" or "earliest".
	Prefer string
	// Fields, unless it is empty, chooses only documents' conflicts at or inside these paths, such as "/status".
	Fields               []string
	DocsOnly, ValuesOnly bool
	// Apply makes the writes. It is off, for a dry run, since a rule discards values that a person should see first.
	// Turn it on once the dry run looks right. See journal/switches.md.
	Apply    bool
	PageSize int    // in records; 1,000 if it is zero, which is the most
	After    string // the Next of an earlier page
}

// A ResolvePage has decisions by key, documents first.
type ResolvePage struct {
	// Applied says that what is kept has been written.
	Applied   bool       `json:"applied"`
	Decisions []Decision `json:"decisions"`
	// Next is empty at the end. A page may be empty before that.
	Next string `json:"next,omitempty"`
}

// A Decision is what a rule makes of one conflict.
type Decision struct {
	Dropped []Side `json:"dropped,omitempty"`
	// Kept is nil if the conflict stays, and Left then says why.
	Kept *Side   `json:"kept,omitempty"`
	Key  string  `json:"key"`
	Left string  `json:"left,omitempty"`
	Path *string `json:"path,omitempty"` // nil for a plain value
}

// A Side is one of a conflict's values. [Decision.ValueOf] gives it.
type Side struct {
	Author string          `json:"author"`
	Member string          `json:"member"`
	Time   time.Time       `json:"time"` // when it was saved, at its edge if it has one
	Value  json.RawMessage `json:"value,omitempty"`
	Binary []byte          `json:"value_base64,omitempty"`
}

// ValueOf returns the JSON of a field's side, or the bytes of a plain value's.
func (d Decision) ValueOf(s Side) []byte {
	var text string
	if d.Path != nil {
		return s.Value
	} else if json.Unmarshal(s.Value, &text) != nil {
		return s.Binary
	}
	return []byte(text)
}

// Resolve settles conflicts a page at a time, and leaves those that the rule does not decide. A value that arrives
// meanwhile stays. It writes only with Apply, and only as far as its pages are taken. A page whose answer is lost is
// asked for again, and then lacks what was settled.
func (c *Client) Resolve(ctx context.Context, q ResolveQuery) iter.Seq2[ResolvePage, error] {
	return func(yield func(ResolvePage, error) bool) {
		body := map[string]any{"prefer": q.Prefer, "apply": q.Apply, "after": q.After}
		set := func(name string, value any, given bool) {
			if given {
				body[name] = value
			}
		}
		set("prefix", q.Prefix, q.Prefix != "" || q.EveryKey)
		set("fields", q.Fields, len(q.Fields) > 0)
		set("only", "docs", q.DocsOnly)
		set("only", "values", q.ValuesOnly)
		set("only", "both", q.DocsOnly && q.ValuesOnly) // which is refused
		set("limit", q.PageSize, q.PageSize != 0)
		for {
			var page ResolvePage
			req, err := jsonCall(http.MethodPost, "/v1/resolve", body)
			if req.harmless, req.wait = !q.Apply, pageWait; err == nil {
				err = c.do(ctx, req, &page)
			}
			if body["after"] = page.Next; !yield(page, err) || err != nil || page.Next == "" {
				return
			}
		}
	}
}
