package records

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// PutCmd is depot put.
type PutCmd struct {
	Key     string      `arg:"" help:"The key."`
	Value   string      `arg:"" default:"-" help:"The value. With - or none, standard input."`
	Context contextFlag `xor:"replacing" help:"Replace exactly what this context, from depot get, had seen."`
	// Add saves without reading, and replaces nothing. It is off since that makes a conflict. Turn it on to keep
	// another value beside the rest. See journal/switches.md.
	Add bool `xor:"replacing" help:"Replace nothing: add the value as a sibling."`
	target.Remote
}

func (*PutCmd) Help() string {
	return display.Help("Replaces the key's one value, and prints the value that it replaced. If the key has siblings, "+
		"it refuses, unless --context shows that you have seen them.",
		`depot put wagon/7 '{"status":"in service"}'`,
		"depot put wagon/7/photo < photo.jpg",
		`depot put wagon/7 "$edited" --context "$context"`)
}

func (c *PutCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	value, err := readValue(ctx, t, c.Value)
	if err != nil {
		return err
	}
	old := client.Item{Context: client.Context(c.Context)}
	if c.Context == "" && !c.Add {
		if old, err = depot.Get(ctx, c.Key); err != nil {
			return err
		} else if err := checkSingle(old, "saving over it"); err != nil {
			return err
		}
	}
	done := receipt{Key: c.Key, Replaced: old.Siblings}
	if done.Result, err = depot.Put(ctx, c.Key, value, old.Context); err != nil {
		return done.failed(t, err)
	}
	return done.print(t, "saved", c.JSON)
}

// A contextFlag cannot be set empty. That would pass for no flag, and so a script
// whose own read had failed would replace a value that it never saw.
type contextFlag client.Context

func (f *contextFlag) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return errors.New("it is empty; did the read that it came from fail?")
	}
	*f = contextFlag(text)
	return nil
}

func readValue(ctx context.Context, t *terminal.Terminal, arg string) ([]byte, error) {
	if arg != terminal.StandardStream {
		return []byte(arg), nil
	}
	in := t.TypedValue(ctx)
	defer in.Close()
	value, err := io.ReadAll(io.LimitReader(in, client.MaxValueBytes+1))
	if len(value) > client.MaxValueBytes {
		return nil, exit.Fail(exit.Usage, "splitting it across keys", "the value is over the limit of %s", display.Size(client.MaxValueBytes))
	}
	return value, err
}

// checkSingle passes a key that is about to be overwritten, unless that
// would settle a conflict which the user has not seen.
func checkSingle(item client.Item, doing string) error {
	switch n := len(item.Siblings); {
	case n == 2:
		return hasSiblings(item, doing+" would discard both")
	case n > 2:
		return hasSiblings(item, doing+" would discard them all")
	}
	return nil
}

// A receipt reports a write, with any value that the command itself chose to
// replace, so that nothing goes unseen.
type receipt struct {
	Key string `json:"key"`
	client.Result
	Replaced []client.Sibling `json:"replaced,omitempty"`
	Fields   json.RawMessage  `json:"replaced_fields,omitempty"` // of a document
}

// failed returns a write's error. If it may have been made, it first notes what that has replaced.
func (r receipt) failed(t *terminal.Terminal, err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) && (r.Fields != nil || len(r.Replaced) > 0) {
		_ = r.print(&terminal.Terminal{Out: t.Err}, "may have changed", false) // only JSON can fail
	}
	return err
}

func (r receipt) print(t *terminal.Terminal, did string, asJSON bool) error {
	if asJSON {
		return t.JSON(r)
	}
	t.Printf("%s %s\n", did, r.Key)
	if r.Fields != nil {
		t.Printf("it had: %s\n", display.Printable(r.Fields))
	}
	for _, s := range r.Replaced {
		t.Printf("it was (from %s at %s): %s\n", s.Member, display.Saved(s.SavedAt, s.Time), display.Printable(s.Value))
	}
	return nil
}
