package records

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/settle"
)

// showDocument prints a document's fields, and each conflicting value in full, numbered from 1.
func showDocument(w io.Writer, doc client.Document) {
	fmt.Fprintln(w, indented(doc.Doc))
	for _, c := range doc.Conflicts {
		fmt.Fprintf(w, "\n%s has %s\n", display.Printable([]byte(c.Path)), display.Count(len(c.Values), "value"))
		for i, v := range c.Values {
			from := v.Member
			if v.Author != "" {
				from += " by " + display.Printable([]byte(v.Author))
			}
			fmt.Fprintf(w, "[%d] from %s at %s: %s\n", i+1, from, display.Saved(v.SavedAt, v.Time), display.Printable(v.Value))
		}
	}
	if doc.Amended {
		fmt.Fprintf(w, "\nit is sealed, and has been amended: depot seals %s shows what was signed\n", display.ShellWord(doc.Key))
	}
	if doc.Partial {
		fmt.Fprintln(w, "\nthere is more: the document is too large to read at once")
	}
	if len(doc.Conflicts) > 0 && doc.Context != "" {
		fmt.Fprintf(w, "\ncontext: %s\n", doc.Context)
	}
}

// previewDocument returns the start of a document, on one line.
func previewDocument(doc client.Document) string {
	switch {
	case !doc.Exists():
		return "deleted"
	case doc.Amended:
		return "(amended) " + display.Preview(seal.Content(doc.Doc))
	case doc.Sealed:
		return "(sealed) " + display.Preview(seal.Content(doc.Doc))
	case len(doc.Conflicts) > 0:
		return fmt.Sprintf("(%s) %s", display.Count(len(doc.Conflicts), "conflict"), display.Preview(doc.Doc))
	}
	return display.Preview(doc.Doc)
}

func hasConflicts(doc client.Document, so string) error {
	return exit.Fail(exit.Siblings, "depot resolve --docs "+display.ShellWord(doc.Key), "%s has %s, and %s", doc.Key, display.Count(len(doc.Conflicts), "conflict"), so)
}

// resolveDocument shows a document, and asks for a value for each field that is in conflict.
func (c *ResolveCmd) resolveDocument(ctx context.Context, t *terminal.Terminal, depot *client.Client, doc client.Document) error {
	try := fmt.Sprintf(`depot patch %s '{"FIELD": VALUE}' --context=%s`, display.ShellWord(doc.Key), display.ShellWord(string(doc.Context)))
	unchanged := exit.Fail(exit.Siblings, try, "%s is unchanged", doc.Key)
	switch {
	case !doc.Exists():
		return noValue(c.Key)
	case doc.Amended:
		return exit.Fail(exit.Siblings, "depot seals "+display.ShellWord(doc.Key)+", and then depot seal --amend",
			"%s is sealed and has been amended, which only another seal settles", doc.Key)
	case len(doc.Conflicts) == 0 && doc.Partial:
		return exit.Fail(exit.Siblings, "depot get --docs "+display.ShellWord(doc.Key),
			"%s is too large to read whole, and the rest may have a conflict: remove its large fields first", doc.Key)
	case len(doc.Conflicts) == 0:
		t.Notef("%s has no conflict: there is nothing to resolve", c.Key)
		return nil
	case c.JSON:
		return cmp.Or(t.JSON(doc), unchanged)
	}
	showDocument(t.Out, doc)
	if !terminal.IsTerminal(t.In) || c.Keep != "" || c.Value != nil { // Piped answers were written before the values were shown.
		return unchanged
	}
	return c.settle(ctx, t, depot, doc, unchanged)
}

// settle asks about each conflict, and writes each answer. It returns unchanged if there was none.
func (c *ResolveCmd) settle(ctx context.Context, t *terminal.Terminal, depot *client.Client, doc client.Document, unchanged error) error {
	in := t.Input(ctx)
	defer in.Close()
	lines, settled := bufio.NewReader(in), 0
	for _, conflict := range doc.Conflicts {
		if slices.ContainsFunc(doc.Conflicts, func(outer client.Conflict) bool { return strings.HasPrefix(conflict.Path, outer.Path+"/") }) {
			t.Notef("%s is inside another conflict, which a patch of it would decide: if it is still there, run this again", display.Printable([]byte(conflict.Path)))
			continue
		}
		var values [][]byte
		for _, v := range conflict.Values {
			values = append(values, v.Value)
		}
		value, chosen := choose(t, lines, "Keep which for "+display.Printable([]byte(conflict.Path)), values)
		if !chosen {
			continue
		} else if !json.Valid(value) {
			return exit.Fail(exit.Usage, `quotes around text: "like this"`, "%s is not JSON", display.Printable(value))
		}
		result, err := depot.Patch(ctx, c.Key, conflict.Patch(settle.Replacing(value, values)), doc.Context)
		if err != nil {
			return err
		}
		doc.Context, settled = result.Context, settled+1
	}
	if settled == 0 {
		return cmp.Or(ctx.Err(), unchanged)
	}
	t.Printf("saved %s: settled %d of %s\n", c.Key, settled, display.Count(len(doc.Conflicts), "conflict"))
	return nil
}
