package client

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"slices"
	"strconv"
)

// Where has a condition for each of some JSON Pointers: a value, or a map of operators.
//
//	client.Where{"/batch": "B0042", "/due": client.Is{"$lt": "2027-02-01"}}
type Where map[string]any

// Is holds any of $lt, $lte, $gt, $gte, $ne, $in, $prefix, $exists and $contains. A missing field meets $ne.
type Is map[string]any

// A Search chooses documents by what is in them. A field in conflict matches by every one of its values.
type Search struct {
	Prefix string `json:"prefix,omitempty"`
	Where  Where  `json:"where,omitempty"`
	Index  string `json:"index,omitempty"` // use this index and no other
	// Scan reads every document if no index is ready. Without it, such a search fails with [ErrNoIndex] or
	// [ErrIndexBuilding]. It is off since that takes minutes among millions. Turn it on for a question that is asked
	// once. See journal/indexes.md.
	Scan bool `json:"scan,omitempty"`

	// The rest shape a list of documents. A count takes no notice of them.
	After      string   `json:"after,omitempty"` // an earlier page's Next
	PageSize   int      `json:"limit,omitempty"` // 100 if zero, 10,000 at most
	Reverse    bool     `json:"reverse,omitempty"`
	Fields     []string `json:"fields,omitempty"` // only these paths of each document, with no context or tag
	NoContexts bool     `json:"-"`                // as in a [Query]
}

// A SearchPage is part of a search's documents.
type SearchPage struct {
	PageOf[Document]
	Index string `json:"index"` // that served it, or "" for a scan
}

// A Group counts the documents that have one value in a field.
type Group struct {
	Value json.RawMessage `json:"value"`
	Count int64           `json:"count"`
}

const queryPath = "/v1/query"

type queryRequest struct {
	Search
	Contexts bool   `json:"contexts"`
	Count    bool   `json:"count,omitempty"`
	Group    string `json:"group,omitempty"`
	Sum      string `json:"sum,omitempty"`
	Format   string `json:"format,omitempty"`
}

func (c *Client) query(ctx context.Context, q queryRequest, answer any) error {
	req, err := jsonCall(http.MethodPost, queryPath, q)
	if err != nil {
		return err
	}
	return c.do(ctx, req, answer)
}

// QueryPage reads one page of the documents that match.
func (c *Client) QueryPage(ctx context.Context, s Search) (page SearchPage, err error) {
	err = c.query(ctx, queryRequest{Search: s, Contexts: !s.NoContexts}, &page)
	return page, err
}

// Query yields each document that matches once, in its index's order, fetching pages as they are needed.
// If the caller spends over two minutes on one page, it may end with [ErrPositionGone], and must begin again.
func (c *Client) Query(ctx context.Context, s Search) iter.Seq2[Document, error] {
	return scan(ctx, Query{After: s.After}, func(ctx context.Context, q Query) (PageOf[Document], error) {
		s := s
		s.After = q.After
		page, err := c.QueryPage(ctx, s)
		return page.PageOf, err
	})
}

// Count returns how many documents match.
func (c *Client) Count(ctx context.Context, s Search) (int64, error) {
	var total Total
	if err := c.countInParts(ctx, s, "", "", func(part partCount) error { return total.add(part.Total) }); err != nil {
		return 0, err
	}
	return total.Count, nil
}

// Groups counts the documents that match by their booleans, numbers and strings at a path, in that order.
// A document in conflict counts under each of its values, and one with no such value under none.
func (c *Client) Groups(ctx context.Context, s Search, path string) ([]Group, error) {
	totals, err := c.totalsBy(ctx, s, path, "")
	if err != nil {
		return nil, err
	}
	groups := make([]Group, len(totals))
	for i, t := range totals {
		groups[i] = Group{t.Value, t.Count}
	}
	return groups, nil
}

// A partCount is what a replica has counted in one call's time.
type partCount struct {
	Total
	Groups []GroupTotal `json:"groups"`
	Next   string       `json:"next"`
}

func (c *Client) countInParts(ctx context.Context, s Search, group, sum string, add func(partCount) error) error {
	q := queryRequest{Search: Search{Prefix: s.Prefix, Where: s.Where, Index: s.Index, Scan: s.Scan}, Count: true, Group: group, Sum: sum}
	for {
		var part partCount
		if err := c.query(ctx, q, &part); err != nil {
			return err
		}
		if err := add(part); err != nil || part.Next == "" {
			return err
		}
		q.After = part.Next
	}
}

// sortGroups is stable, so numbers that a float cannot tell apart stay in the replica's order.
func sortGroups(groups []GroupTotal) {
	type ranked struct {
		GroupTotal
		kind   int
		number float64
		text   string
	}
	all := make([]ranked, len(groups))
	for i, g := range groups {
		r := ranked{GroupTotal: g, text: string(g.Value)}
		if json.Unmarshal(g.Value, &r.text) == nil {
			r.kind = 2
		} else if r.text != "true" && r.text != "false" {
			r.number, _ = strconv.ParseFloat(r.text, 64) // one that is out of range is infinite
			r.kind, r.text = 1, ""
		}
		all[i] = r
	}
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text))
	})
	for i, r := range all {
		groups[i] = r.GroupTotal
	}
}
