package records

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// SchemaCmd is depot schema.
type SchemaCmd struct {
	Set    schemaSetCmd    `cmd:"" help:"Declare what the documents under a prefix must look like."`
	Get    schemaGetCmd    `cmd:"" help:"Print a schema."`
	List   schemaListCmd   `cmd:"" help:"List the schemas."`
	Delete schemaDeleteCmd `cmd:"" help:"Remove a schema."`
}

type schemaSetCmd struct {
	Name   string `arg:"" help:"Letters, digits, dots, dashes and underscores."`
	File   string `arg:"" default:"-" predictor:"file" help:"A JSON Schema. With - or none, standard input."`
	Prefix string `required:"" help:"Only documents whose keys start with this. Give '' for all."`
	target.Remote
}

func (*schemaSetCmd) Help() string {
	return display.Help("Declares a schema, in place of any of that name. Each member and edge then refuses a patch that would leave its document invalid. "+
		"No stored document changes.", "depot schema set parts --prefix part/ part.schema.json")
}

func (c *schemaSetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	in, _, err := t.Open(ctx, c.File)
	if err != nil {
		return err
	}
	defer in.Close()
	schema := client.Schema{Name: c.Name, Prefix: c.Prefix}
	if text, err := io.ReadAll(io.LimitReader(in, client.MaxBatchBytes)); err != nil {
		return err
	} else if err := json.Unmarshal(text, &schema.Schema); err != nil {
		return exit.Fail(exit.Usage, "", "the schema is not one JSON value: %w", err)
	}
	_, err = depot.PutSchema(ctx, schema)
	return c.Confirm(t, "declared", c.Name, err)
}

type schemaGetCmd struct {
	Name string `arg:"" help:"The schema."`
	target.Remote
}

func (*schemaGetCmd) Help() string {
	return display.Help("Prints a schema as depot schema set takes it. --json adds its prefix, and any concurrent versions.", "depot schema get parts")
}

func (c *schemaGetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	schema, err := depot.GetSchema(ctx, c.Name)
	if err != nil {
		return err
	} else if c.JSON {
		return t.JSON(schema)
	} else if schema.Concurrent != nil {
		t.Notef("this is the latest of %d concurrent versions, which all apply: see --json", len(schema.Concurrent))
	}
	encoder := json.NewEncoder(t.Out)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(schema.Schema)
}

type schemaListCmd struct{ target.Remote }

func (*schemaListCmd) Help() string {
	return display.Help("Lists the schemas that this member has.", "depot schema list")
}

func (c *schemaListCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	schemas, err := depot.Schemas(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return t.JSON(map[string]any{"schemas": schemas})
	case len(schemas) == 0:
		t.Notef("no schemas")
		return nil
	}
	table := t.Table()
	fmt.Fprintln(table, "NAME\tPREFIX\tVERSIONS")
	for _, schema := range schemas {
		fmt.Fprintf(table, "%s\t%s\t%d\n", schema.Name, cmp.Or(schema.Prefix, "-"), max(len(schema.Concurrent), 1))
	}
	return table.Flush()
}

type schemaDeleteCmd struct {
	Name string `arg:"" help:"The schema."`
	target.Remote
}

func (*schemaDeleteCmd) Help() string {
	return display.Help("Removes a schema everywhere, as the news spreads. No document changes.", "depot schema delete parts")
}

func (c *schemaDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	return c.Confirm(t, "deleted", c.Name, depot.DeleteSchema(ctx, c.Name))
}
