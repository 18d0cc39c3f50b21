package client

import "context"

// A Report says what a CSV has. With no totals it has a row for each document, and a column for each of the search's Fields.
type Report struct {
	Count bool
	Group string // a path, by whose values to count
	Sum   string // a path, whose numbers to add up beside each count
}

// CSV returns all of a search's answer as a file for a spreadsheet, in which no text is taken for a formula, a number or a date.
// The replica sends totals only once it has them all, so those of a long scan may need a longer [Options.AttemptTimeout].
func (c *Client) CSV(ctx context.Context, s Search, r Report) ([]byte, error) {
	s.PageSize = 0
	var file rawAnswer
	if err := c.query(ctx, queryRequest{Search: s, Count: r.Count, Group: r.Group, Sum: r.Sum, Format: "csv"}, &file); err != nil {
		return nil, err
	}
	return file, nil
}

// A rawAnswer is one that is not JSON.
type rawAnswer []byte
