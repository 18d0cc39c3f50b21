package client

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// The codes of questions about the past.
const (
	ErrNotArchived        Code = "not_archived" // no archive keeps that key
	ErrHistoryGone        Code = "history_gone" // the time is before the archive's beginning
	ErrArchiveUnreachable Code = "archive_unreachable"
)

// Coverage says what an answer about the past may lack.
type Coverage struct {
	Archive string `json:"archive"` // the member that answered
	// Begins is how far back that has these keys.
	Begins time.Time `json:"begins"`
	// Prefixes is set if only these parts of the prefix that was asked about are being archived.
	Prefixes []string `json:"prefixes,omitempty"`
	// Gaps are the edits that it lacks and that may affect the answer. MoreGaps counts any that are not listed.
	Gaps     []Gap `json:"gaps"`
	MoreGaps int   `json:"more_gaps,omitempty"`
	// Awaited are the members whose edits of that time may have yet to reach it. With Behind, anyone's may.
	Awaited []string `json:"awaited"`
	Behind  bool     `json:"behind,omitempty"`
}

// Complete reports whether the answer lacks nothing since Begins.
func (c Coverage) Complete() bool {
	return len(c.Prefixes)+len(c.Gaps)+len(c.Awaited) == 0 && !c.Behind
}

// A Gap is consecutive edits of one member that an archive lacks. They may be of any keys.
type Gap struct {
	Member string `json:"member"`
	Edits  uint64 `json:"edits"`
	First  string `json:"first"` // the dot of the first
	// They were made between these, either of which may be unknown.
	Since *time.Time `json:"since,omitempty"`
	Until *time.Time `json:"until,omitempty"`
}

// A PastEdit is an edit as an archive has it. Its Time never puts it before an edit that it replaced.
type PastEdit struct {
	Edit
	// Stamp is what its member's clock said, if that is not its Time.
	Stamp *time.Time `json:"stamp,omitempty"`
	// Replaces has the dots of the edits that it removed or took fields from. An edge's write is named by its
	// EnteredAs.
	Replaces  []string `json:"replaces"`
	EnteredAs string   `json:"entered_as,omitempty"`
	// Lost says that the cluster no longer has it, as after every member has been restored from a backup.
	Lost bool `json:"lost,omitempty"`
	// Diff is nil unless it was asked for, and could be worked out.
	Diff []Difference `json:"diff,omitempty"`
}

// A Difference is one field's values just before an edit, and just after. Several values are a conflict.
// A plain value has the empty path, and each sibling is a string, or {"base64": …} if it is not text.
type Difference struct {
	Path   string            `json:"path"`
	Before []json.RawMessage `json:"before"`
	After  []json.RawMessage `json:"after"`
}

// A HistoryQuery chooses edits from an archive. The zero query chooses all that the token may read.
type HistoryQuery struct {
	Key, Prefix string // one or the other
	Author      string
	// Since and Until are both included, and are no bounds if they are zero.
	Since, Until time.Time
	// Diffs gives each edit what it changed. It is off since the archive must then work out the record before each
	// edit. Turn it on to show edits to a person. See journal/archives.md.
	Diffs    bool
	PageSize int    // 100 if it is zero
	After    string // the Next of an earlier page
}

// A HistoryPage lists edits by key, documents first, and each key's from the latest back.
type HistoryPage struct {
	Edits []PastEdit `json:"changes"`
	// Next is empty at the end. A page may be short or empty before that.
	Next string `json:"next,omitempty"`
	Coverage
}

func spellTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// History yields pages of past edits, which any member gets from an archive. Look at each page's [Coverage].
func (c *Client) History(ctx context.Context, q HistoryQuery) iter.Seq2[HistoryPage, error] {
	params := url.Values{}
	set := func(name, value string, given bool) {
		if given {
			params.Set(name, value)
		}
	}
	set("key", q.Key, q.Key != "")
	set("prefix", q.Prefix, q.Prefix != "")
	set("author", q.Author, q.Author != "")
	set("since", spellTime(q.Since), !q.Since.IsZero())
	set("until", spellTime(q.Until), !q.Until.IsZero())
	set("include", "diff", q.Diffs)
	set("limit", strconv.Itoa(q.PageSize), q.PageSize != 0)
	path := "/v1/history?" + params.Encode()
	return func(yield func(HistoryPage, error) bool) {
		for after := q.After; ; {
			var page HistoryPage
			err := c.get(ctx, path+"&after="+url.QueryEscape(after), &page)
			if after = page.Next; !yield(page, err) || err != nil || after == "" {
				return
			}
		}
	}
}

// A PastDocument is a document as it was. It has no context or tag, since nothing can be written over it.
type PastDocument struct {
	Document
	Coverage
}

// A PastItem is a key's values as they were. It has no context or tag.
type PastItem struct {
	Item
	Coverage
}

// GetDocAt returns the merge of all the edits of a document that had been made by a time, at any site.
func (c *Client) GetDocAt(ctx context.Context, key string, at time.Time) (doc PastDocument, _ error) {
	err := c.getAt(ctx, "docs", key, at, &doc)
	return doc, cmp.Or(err, checkAnswered(key, doc.Key))
}

// GetAt is [Client.GetDocAt] for a key's values.
func (c *Client) GetAt(ctx context.Context, key string, at time.Time) (item PastItem, _ error) {
	err := c.getAt(ctx, "kv", key, at, &item)
	return item, cmp.Or(err, checkAnswered(key, item.Key))
}

func (c *Client) getAt(ctx context.Context, space, key string, at time.Time, answer any) error {
	path := recordPath(space, key, "at="+url.QueryEscape(spellTime(at)))
	return c.do(ctx, call{method: http.MethodGet, path: path, absentOK: true}, answer)
}

// Archives are the members that keep every edit of some keys.
type Archives struct {
	Members []string `json:"members"`
	// Prefixes is every key if it is nil.
	Prefixes []string `json:"prefixes"`
	// Keep is a time such as "90d", which is the default, or "12h".
	Keep string `json:"keep,omitempty"`
	// Statuses are set in an answer.
	Statuses []ArchiveStatus `json:"archives"`
}

// An ArchiveStatus is one archive's account of itself.
type ArchiveStatus struct {
	Member   string     `json:"member"`
	State    string     `json:"state"` // "keeping", "starting", "stalled" or "unreachable"
	Problem  string     `json:"problem,omitempty"`
	Begins   *time.Time `json:"begins,omitempty"`
	Bytes    int64      `json:"bytes"`
	GapEdits uint64     `json:"gap_edits"`
}

const archivesPath = "/v1/archives"

// SetArchives declares the cluster's archives, in place of any others. It waits a few seconds for them to begin.
// Like the next two, it needs the admin right.
func (c *Client) SetArchives(ctx context.Context, archives Archives) (set Archives, _ error) {
	req, err := jsonCall(http.MethodPut, archivesPath, archives)
	if err == nil {
		req.wait = 10 * time.Second
		err = c.do(ctx, req, &set)
	}
	return set, err
}

// Archives returns the declaration, which has no members if there is none, and asks each archive how it stands.
func (c *Client) Archives(ctx context.Context) (archives Archives, _ error) {
	err := c.do(ctx, call{method: http.MethodGet, path: archivesPath, wait: 10 * time.Second}, &archives)
	return archives, err
}

// DeleteArchives ends the archives. Their files stay on their disks.
func (c *Client) DeleteArchives(ctx context.Context) error {
	return c.do(ctx, call{method: http.MethodDelete, path: archivesPath}, nil)
}
