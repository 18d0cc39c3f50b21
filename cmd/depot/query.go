package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
)

type queryCmd struct {
	Where   string   `arg:"" default:"{}" help:"A JSON object, with a condition for each path."`
	Prefix  string   `help:"Only documents whose keys start with this."`
	Count   bool     `help:"Print only how many match."`
	Group   *string  `placeholder:"PATH" help:"Count the matches by this field's values."`
	Fields  []string `placeholder:"PATH" help:"Print only these fields."`
	Limit   uint     `placeholder:"N" help:"Stop after this many documents."`
	Reverse bool     `help:"List them backwards."`
	Index   string   `placeholder:"NAME" help:"Use this index and no other."`
	// Scan is off since it takes minutes among millions of documents. Give it for a question that is asked once.
	Scan bool `help:"Read every document if no index is ready."`
	contexts
	remote
}

func (*queryCmd) Help() string {
	return help("Finds documents by what is in them. A condition is a value, or an object of $lt, $lte, $gt, $gte, $in, $prefix and $contains. "+
		"A field in conflict matches by every one of its values.",
		`depot query --prefix part/ '{"/batch": "B0042"}'`,
		`depot query --prefix part/ '{"/due": {"$lt": "2027-02-01"}}' --fields /due,/wagon`,
		"depot query --prefix wagon/ --group /status")
}

func (c *queryCmd) Validate() error {
	if (c.Count || c.Group != nil) && (len(c.Fields) > 0 || c.Limit > 0 || c.Reverse) {
		return errors.New("--fields, --limit and --reverse are for a list of documents, and not for --count or --group")
	}
	return nil
}

func (c *queryCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	where, err := parseWhere(c.Where)
	if err != nil {
		return fail(exitUsage, `depot query --prefix part/ '{"/batch": "B0042"}'`, "cannot read the conditions: %w", err)
	}
	search := client.Search{
		Prefix: c.Prefix, Where: where, Index: c.Index, Scan: c.Scan, Fields: c.Fields, Reverse: c.Reverse,
		PageSize: int(min(cmp.Or(c.Limit, listPage), listPage)), NoContexts: c.NoContexts || !c.JSON,
	}
	switch {
	case c.Group != nil:
		err = c.group(ctx, t, depot, search)
	case c.Count:
		err = c.count(ctx, t, depot, search)
	default:
		err = c.list(ctx, t, depot, search)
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

func (c *queryCmd) count(ctx context.Context, t *terminal, depot *client.Client, search client.Search) error {
	n, err := depot.Count(ctx, search)
	if err != nil {
		return err
	} else if c.JSON {
		return t.json(map[string]int64{"count": n})
	}
	t.printf("%d\n", n)
	return nil
}

func (c *queryCmd) group(ctx context.Context, t *terminal, depot *client.Client, search client.Search) error {
	groups, err := depot.Groups(ctx, search, *c.Group)
	if err != nil {
		return err
	} else if c.JSON {
		return t.json(map[string]any{"groups": groups})
	}
	table := t.table()
	fmt.Fprintln(table, "VALUE\tCOUNT")
	for _, g := range groups {
		fmt.Fprintf(table, "%s\t%d\n", preview(g.Value), g.Count)
	}
	return table.Flush()
}

func (c *queryCmd) list(ctx context.Context, t *terminal, depot *client.Client, search client.Search) (err error) {
	table := newFieldTable(t, search)
	var listed uint
	var doc client.Document
	for doc, err = range depot.Query(ctx, search) {
		if err == nil && c.JSON {
			err = t.json(doc)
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
		t.notef("stopped at %s", count(int(listed), "document"))
	default:
		t.notef("%s", count(int(listed), "document"))
	}
	return err
}

// explainQuery gives advice for the refusal of a query, or of an index.
func explainQuery(err error) error {
	refusal, _ := errors.AsType[*client.Error](err)
	switch {
	case errors.Is(err, client.ErrNoIndex) && refusal.Declare != nil:
		create := "depot index create " + refusal.Declare.Name + " --wait --prefix=" + shellWord(refusal.Declare.Prefix)
		for _, field := range refusal.Declare.Fields {
			create += " " + shellWord(field)
		}
		return fail(exitUsage, create, "no index serves this query: declare one, or give --scan to read every document (no_index)")
	case errors.Is(err, client.ErrNoIndex):
		return fail(exitUsage, "--scan, which reads every document", "no index serves this query (no_index)")
	case errors.Is(err, client.ErrIndexBuilding):
		return &failure{err, exitUnavailable, "again when depot index list says that it is ready, or --scan"}
	case errors.Is(err, client.ErrBadRequest):
		return &failure{err: err, code: exitUsage}
	}
	return err
}
