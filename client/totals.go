package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
)

// A Total adds up the numbers that some documents have in one field.
type Total struct {
	Count int64       `json:"count"` // of the documents, skipped or not
	Sum   json.Number `json:"sum"`   // exact
	// Skipped counts the documents that add nothing: the field is missing, is in conflict, or is no number of at most 38 digits.
	Skipped int64 `json:"skipped"`
}

// A GroupTotal is the total of the documents that have one value in another field.
type GroupTotal struct {
	Value json.RawMessage `json:"value"`
	Total
}

// Sum adds up the numbers at a path of the documents that match. It is quick if one index has that field and those of the conditions.
func (c *Client) Sum(ctx context.Context, s Search, path string) (Total, error) {
	if path == "" {
		return Total{}, errNoSumPath
	}
	total := Total{Sum: "0"}
	if err := c.countInParts(ctx, s, "", path, func(part partCount) error { return total.add(part.Total) }); err != nil {
		return Total{}, err
	}
	return total, nil
}

// Sums is [Client.Sum] for each of the groups that [Client.Groups] gives for the path by.
func (c *Client) Sums(ctx context.Context, s Search, path, by string) ([]GroupTotal, error) {
	if path == "" {
		return nil, errNoSumPath
	}
	return c.totalsBy(ctx, s, by, path)
}

var errNoSumPath = fmt.Errorf("%w: a sum needs a path, such as /count", ErrBadRequest)

// totalsBy adds up the parts of an answer that has groups. They have no sums if that path is empty.
func (c *Client) totalsBy(ctx context.Context, s Search, group, sum string) ([]GroupTotal, error) {
	if group == "" {
		return nil, fmt.Errorf("%w: groups need a path, such as /status", ErrBadRequest)
	}
	groups, places := []GroupTotal{}, map[string]int{}
	err := c.countInParts(ctx, s, group, sum, func(part partCount) error {
		for _, g := range part.Groups {
			if i, seen := places[string(g.Value)]; !seen {
				places[string(g.Value)], groups = len(groups), append(groups, g)
			} else if err := groups[i].add(g.Total); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	sortGroups(groups)
	return groups, nil
}

func (t *Total) add(part Total) error {
	if t.Count, t.Skipped = t.Count+part.Count, t.Skipped+part.Skipped; t.Sum == "" {
		return nil
	}
	var a, b big.Rat
	if a.UnmarshalText([]byte(t.Sum)) != nil || b.UnmarshalText([]byte(part.Sum)) != nil {
		return noAnswer{fmt.Errorf("an answer has the sum %q, which is no number", part.Sum)}
	}
	places, _ := a.Add(&a, &b).FloatPrec()
	t.Sum = json.Number(a.FloatString(places))
	return nil
}
