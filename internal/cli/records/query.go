package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// QueryCmd is depot query.
type QueryCmd struct {
	Where   string   `arg:"" default:"{}" help:"A JSON object, with a condition for each path."`
	Prefix  string   `help:"Only documents whose keys start with this."`
	Count   bool     `help:"Print only how many match."`
	Group   *string  `placeholder:"PATH" help:"Count the matches by this field's values."`
	Sum     *string  `placeholder:"PATH" help:"Add up this field's numbers, beside each count."`
	Fields  []string `placeholder:"PATH" help:"Print only these fields."`
	Limit   uint     `placeholder:"N" help:"Stop after this many documents."`
	Reverse bool     `help:"List them backwards."`
	Index   string   `placeholder:"NAME" help:"Use this index and no other."`
	// Scan answers with no index. It is off since it reads every document, which took 10 µs each. Turn it on for a
	// question that is asked once. See journal/indexes.md.
	Scan bool `help:"Read every document if no index is ready."`
	CSV  bool `help:"Print CSV, for a spreadsheet."`
	contexts
	target.Remote
}

func (*QueryCmd) Help() string {
	return display.Help("Finds documents by what is in them. A condition is a value, or an object of $lt, $lte, $gt, $gte, $ne, $in, $prefix, $exists and $contains. "+
		"A field in conflict matches by every one of its values.",
		`depot query --prefix part/ '{"/batch": "B0042"}'`,
		`depot query --prefix part/ '{"/due": {"$lt": "2027-02-01"}}' --fields /due,/wagon`,
		`depot query --prefix order/ '{"/status": "done", "/_seal": {"$exists": false}}'`,
		"depot query --prefix stock/ --group /part --sum /count --csv")
}

func (c *QueryCmd) counts() bool { return c.Count || c.Group != nil || c.Sum != nil }

func (c *QueryCmd) Validate() error {
	if c.counts() && (len(c.Fields) > 0 || c.Limit > 0 || c.Reverse) {
		return errors.New("--fields, --limit and --reverse are for a list of documents, and not for --count, --group or --sum")
	} else if c.CSV && c.JSON {
		return errors.New("give only one of --csv and --json")
	}
	return checkColumns(c.Fields)
}

func (c *QueryCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	where, err := parseWhere(c.Where)
	if err != nil {
		return exit.Fail(exit.Usage, `depot query --prefix part/ '{"/batch": "B0042"}'`, "cannot read the conditions: %w", err)
	}
	search := client.Search{
		Prefix: c.Prefix, Where: where, Index: c.Index, Scan: c.Scan, Fields: c.Fields, Reverse: c.Reverse,
		PageSize: int(min(cmp.Or(c.Limit, listPage), listPage)), NoContexts: c.NoContexts || !c.JSON,
	}
	switch {
	case c.CSV && c.counts():
		err = c.totalsAsCSV(ctx, t, depot, search)
	case c.CSV:
		err = c.listAsCSV(ctx, t, depot, search)
	case c.Sum != nil:
		err = c.sum(ctx, t, depot, search)
	case c.Group != nil:
		err = c.group(ctx, t, depot, search)
	case c.Count:
		err = c.count(ctx, t, depot, search)
	default:
		err = c.list(ctx, t, depot, search)
	}
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Code == client.ErrNoIndex && refusal.Declare == nil && len(where) > 0 {
		const why = "no index can serve only $ne and $exists: add a condition of another kind (no_index)"
		return exit.Fail(exit.Usage, "--scan, which reads every document", why)
	}
	return explainQuery(err)
}

// parseWhere keeps each condition as it is spelled, so that no number is rounded.
func parseWhere(text string) (client.Where, error) {
	object, err := onlyObject(strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	conditions, err := datafile.Fields(object)
	where := client.Where{}
	for path, condition := range conditions {
		where[path] = condition
	}
	return where, err
}

func (c *QueryCmd) count(ctx context.Context, t *terminal.Terminal, depot *client.Client, search client.Search) error {
	n, err := depot.Count(ctx, search)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(map[string]int64{"count": n})
	}
	t.Printf("%d\n", n)
	return nil
}

func (c *QueryCmd) group(ctx context.Context, t *terminal.Terminal, depot *client.Client, search client.Search) error {
	groups, err := depot.Groups(ctx, search, *c.Group)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(map[string]any{"groups": groups})
	}
	table := t.Table()
	fmt.Fprintln(table, "VALUE\tCOUNT")
	for _, g := range groups {
		fmt.Fprintf(table, "%s\t%d\n", display.Preview(g.Value), g.Count)
	}
	return table.Flush()
}

func (c *QueryCmd) list(ctx context.Context, t *terminal.Terminal, depot *client.Client, search client.Search) (err error) {
	table := newFieldTable(t, search)
	var listed uint
	var doc client.Document
	for doc, err = range depot.Query(ctx, search) {
		if err == nil && c.JSON {
			err = t.JSON(doc)
		} else if err == nil {
			err = table.add(doc)
		}
		if listed++; err != nil || listed == c.Limit {
			break
		}
	}
	switch err = cmp.Or(err, table.flush()); {
	case err != nil || c.JSON:
	case listed > 0 && listed == c.Limit:
		t.Notef("stopped at %s", display.Count(int(listed), "document"))
	default:
		t.Notef("%s", display.Count(int(listed), "document"))
	}
	return err
}

// explainQuery gives advice for the refusal of a query, or of an index.
func explainQuery(err error) error {
	refusal, _ := errors.AsType[*client.Error](err)
	switch {
	case errors.Is(err, client.ErrNoIndex) && refusal.Declare != nil:
		create := "depot index create " + refusal.Declare.Name + " --wait --prefix=" + display.ShellWord(refusal.Declare.Prefix)
		for _, field := range refusal.Declare.Fields {
			create += " " + display.ShellWord(field)
		}
		return exit.Fail(exit.Usage, create, "no index serves this query: declare one, or give --scan to read every document (no_index)")
	case errors.Is(err, client.ErrNoIndex):
		return exit.Fail(exit.Usage, "--scan, which reads every document", "no index serves this query (no_index)")
	case errors.Is(err, client.ErrIndexBuilding):
		return &exit.Failure{Err: err, Code: exit.Unavailable, Try: "again when depot index list says that it is ready, or --scan"}
	case errors.Is(err, client.ErrBadRequest):
		return &exit.Failure{Err: err, Code: exit.Usage}
	}
	return err
}
