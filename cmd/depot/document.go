package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"depotledger.example/depot/client"
)

// showDocument prints a document's fields, and each conflicting value in full, numbered from 1.
func showDocument(w io.Writer, doc client.Document) {
	var fields bytes.Buffer
	_ = json.Indent(&fields, doc.Doc, "", "  ") // it has been parsed
	fmt.Fprintln(w, printable(fields.Bytes()))
	for _, c := range doc.Conflicts {
		fmt.Fprintf(w, "\n%s has %s\n", printable([]byte(c.Path)), count(len(c.Values), "value"))
		for i, v := range c.Values {
			from := v.Member
			if v.Author != "" {
				from += " by " + printable([]byte(v.Author))
			}
			fmt.Fprintf(w, "[%d] from %s at %s: %s\n", i+1, from, timestamp(v.Time), printable(v.Value))
		}
	}
	if doc.Partial {
		fmt.Fprintln(w, "\nthere is more: the document is too large to read at once")
	}
	if len(doc.Conflicts) > 0 {
		fmt.Fprintf(w, "\ncontext: %s\n", doc.Context)
	}
}

// previewDocument returns the start of a document, on one line.
func previewDocument(doc client.Document) string {
	switch {
	case !doc.Exists():
		return "deleted"
	case len(doc.Conflicts) > 0:
		return fmt.Sprintf("(%s) %s", count(len(doc.Conflicts), "conflict"), preview(doc.Doc))
	}
	return preview(doc.Doc)
}

func hasConflicts(doc client.Document, so string) error {
	return fail(exitSiblings, "depot resolve --docs "+shellWord(doc.Key), "%s has %s, and %s", doc.Key, count(len(doc.Conflicts), "conflict"), so)
}

// resolveDocument shows a document, and asks for a value for each field that is in conflict.
func (c *resolveCmd) resolveDocument(ctx context.Context, t *terminal, depot *client.Client, doc client.Document) error {
	try := fmt.Sprintf(`depot patch %s '{"FIELD": VALUE}' --context=%s`, shellWord(doc.Key), shellWord(string(doc.Context)))
	unchanged := fail(exitSiblings, try, "%s is unchanged", doc.Key)
	switch {
	case !doc.Exists():
		return noValue(c.Key)
	case len(doc.Conflicts) == 0:
		t.notef("%s has no conflict: there is nothing to resolve", c.Key)
		return nil
	case c.JSON:
		return cmp.Or(t.json(doc), unchanged)
	}
	showDocument(t.out, doc)
	if !isTerminal(t.in) || c.Keep != "" || c.Value != nil { // Piped answers were written before the values were shown.
		return unchanged
	}
	return c.settle(ctx, t, depot, doc, unchanged)
}

// settle asks about each conflict, and writes each answer. It returns unchanged if there was none.
func (c *resolveCmd) settle(ctx context.Context, t *terminal, depot *client.Client, doc client.Document, unchanged error) error {
	in := t.input(ctx)
	defer in.Close()
	lines, settled := bufio.NewReader(in), 0
	for _, conflict := range doc.Conflicts {
		if slices.ContainsFunc(doc.Conflicts, func(outer client.Conflict) bool { return strings.HasPrefix(conflict.Path, outer.Path+"/") }) {
			t.notef("%s is inside another conflict, which a patch of it would decide: if it is still there, run this again", printable([]byte(conflict.Path)))
			continue
		}
		var values [][]byte
		for _, v := range conflict.Values {
			values = append(values, v.Value)
		}
		value, chosen := choose(t, lines, "Keep which for "+printable([]byte(conflict.Path)), values)
		if !chosen {
			continue
		} else if !json.Valid(value) {
			return fail(exitUsage, `quotes around text: "like this"`, "%s is not JSON", printable(value))
		}
		result, err := depot.Patch(ctx, c.Key, conflict.Patch(json.RawMessage(value)), doc.Context)
		if err != nil {
			return err
		}
		doc.Context, settled = result.Context, settled+1
	}
	if settled == 0 {
		return cmp.Or(ctx.Err(), unchanged)
	}
	t.printf("saved %s: settled %d of %s\n", c.Key, settled, count(len(doc.Conflicts), "conflict"))
	return nil
}
