package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strconv"
)

// Where has a condition for each of some JSON Pointers: a value, or a map of operators.
//
//	client.Where{"/batch": "B0042", "/due": client.Is{"$lt": "2027-02-01"}}
type Where map[string]any

// Is holds any of $lt, $lte, $gt, $gte, $in, $prefix and $contains.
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
func (c *Client) Count(ctx context.Context, s Search) (total int64, _ error) {
	if err := c.countInParts(ctx, s, "", func(part partCount) { total += part.Count }); err != nil {
		return 0, err
	}
	return total, nil
}

// Groups counts the documents that match by their booleans, numbers and strings at a path, in that order.
// A document in conflict counts under each of its values, and one with no such value under none.
func (c *Client) Groups(ctx context.Context, s Search, path string) ([]Group, error) {
	if path == "" {
		return nil, fmt.Errorf("%w: groups need a path, such as /status", ErrBadRequest)
	}
	groups, places := []Group{}, map[string]int{}
	err := c.countInParts(ctx, s, path, func(part partCount) {
		for _, g := range part.Groups {
			if i, seen := places[string(g.Value)]; seen {
				groups[i].Count += g.Count
			} else {
				places[string(g.Value)], groups = len(groups), append(groups, g)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	sortGroups(groups)
	return groups, nil
}

// A partCount is what a replica has counted in one call's time.
type partCount struct {
	Count  int64   `json:"count"`
	Groups []Group `json:"groups"`
	Next   string  `json:"next"`
}

func (c *Client) countInParts(ctx context.Context, s Search, group string, add func(partCount)) error {
	q := queryRequest{Search: Search{Prefix: s.Prefix, Where: s.Where, Index: s.Index, Scan: s.Scan}, Count: true, Group: group}
	for {
		var part partCount
		if err := c.query(ctx, q, &part); err != nil {
			return err
		}
		if add(part); part.Next == "" {
			return nil
		}
		q.After = part.Next
	}
}

// sortGroups is stable, so numbers that a float cannot tell apart stay in the replica's order.
func sortGroups(groups []Group) {
	type ranked struct {
		Group
		kind   int
		number float64
		text   string
	}
	all := make([]ranked, len(groups))
	for i, g := range groups {
		r := ranked{Group: g, text: string(g.Value)}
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
		groups[i] = r.Group
	}
}
