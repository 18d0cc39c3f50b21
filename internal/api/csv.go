package api

import (
	"maps"
	"net/http"
	"slices"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sheet"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

var csvType = []string{sheet.MediaType}

const (
	// csvPage is how many documents are read at once for a CSV. A slow client must take as many within an index's lease.
	csvPage = 2000
	// csvGroupsBytesMax bounds the groups of a CSV, which are all held until the last page: about 500,000 short ones.
	csvGroupsBytesMax = 64 << 20
	// csvGroupBytes is about what one of those takes beside its value.
	csvGroupBytes = 112
)

// checkFormat passes a query that can be answered in the format that it asks for.
func (b *queryBody) checkFormat() error {
	switch {
	case b.Format == "" || b.Format == "json":
	case b.Format != "csv":
		return badRequest.with(`format must be "json" or "csv"`)
	case b.After != "" || b.Limit != nil:
		return badRequest.with("a CSV is the whole answer, so it takes no after and no limit")
	case b.Fields == nil && !b.Count && b.Group == "" && b.Sum == "":
		return badRequest.with(`a CSV of documents needs fields for its columns, such as ["/status"]`)
	}
	return nil
}

// sendCSV answers with all of a query's pages, since a file has no place for a cursor, and one page's totals would mislead.
func (c *call) sendCSV(after replica.Session, q index.Query) error {
	q.Limit = csvPage
	if q.Count || q.Group != "" || q.Sum != "" {
		return c.sendTotalsCSV(after, q)
	}
	found, at, err := c.csvPage(after, q)
	if err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, csvType)
	rows := sheet.NewDocumentWriter(spillingWriter{a}, q.Fields)
	for {
		for i := range found.Items {
			_ = rows.Write(rowOf(&found.Items[i])) // the answer keeps its error
		}
		if _ = rows.Flush(); found.Next == nil || a.err != nil {
			a.end()
			return nil
		}
		a.flush() // a scan may find little for minutes
		q.After = found.Next
		if found, at, err = c.nextCSVPage(at, q); err != nil {
			a.abort(err)
		}
	}
}

func (c *call) csvPage(after replica.Session, q index.Query) (index.Answer, replica.Session, error) {
	found, at, err := c.runQuery(after, q)
	if err == nil {
		err = c.holdPage(found.Memory)
	}
	return found, at, err
}

// nextCSVPage makes the checks that a client's call for the page would get.
func (c *call) nextCSVPage(after replica.Session, q index.Query) (_ index.Answer, _ replica.Session, err error) {
	if err = c.authenticate(); err == nil {
		q.Prefix, q.Within, err = c.narrow(q.Prefix)
	}
	if err != nil {
		return index.Answer{}, replica.Session{}, err
	}
	return c.csvPage(after, q)
}

func rowOf(item *replica.Item) sheet.Document {
	row := sheet.Document{Key: clientKey(item.Key), JSON: item.Document.JSON, Partial: item.Document.Partial}
	for _, c := range item.Document.Conflicts {
		conflict := sheet.Conflict{Path: c.Path}
		for _, v := range c.Values {
			conflict.Values = append(conflict.Values, v.JSON)
		}
		row.Conflicts = append(row.Conflicts, conflict)
	}
	return row
}

func (c *call) sendTotalsCSV(after replica.Session, q index.Query) error {
	var whole index.Total
	groups, held := map[selector.Term]index.Total{}, 0
	found, at, err := c.csvPage(after, q)
	for ; ; found, at, err = c.nextCSVPage(at, q) {
		if err != nil {
			return err
		}
		whole.Join(found.Total)
		for _, g := range found.Groups {
			total, seen := groups[g.Value]
			if total.Join(g.Total); !seen {
				held += csvGroupBytes + len(g.Value)
			}
			groups[g.Value] = total
		}
		if held > csvGroupsBytesMax {
			return tooLarge.with("there are over %d groups, which is too many for one CSV; narrow the query, or use depot query --csv", len(groups)-1)
		} else if err := c.holdPage(held); err != nil {
			return err
		} else if q.After = found.Next; q.After == nil {
			break
		}
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, csvType)
	rows := sheet.NewTotalWriter(spillingWriter{a}, q.Group, q.Sum != "")
	write := func(value []byte, t index.Total) {
		_ = rows.Write(sheet.Total{Value: value, Count: t.Count, Sum: string(t.Sum.Append(nil)), Skipped: t.Skipped}) // the answer keeps its error
	}
	if q.Group == "" {
		write(nil, whole)
	}
	values := slices.Sorted(maps.Keys(groups))
	if q.Reverse {
		slices.Reverse(values)
	}
	for _, value := range values {
		write(value.JSON(), groups[value])
	}
	_ = rows.Flush()
	a.end()
	return nil
}

// A spillingWriter adds to an answer.
type spillingWriter struct{ a *answer }

func (w spillingWriter) Write(p []byte) (int, error) {
	w.a.buf = append(w.a.buf, p...)
	w.a.spill()
	return len(p), w.a.err
}
