package records

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// ResolveCmd is depot resolve.
type ResolveCmd struct {
	Key     string         `arg:"" optional:"" help:"The key."`
	Keep    string         `xor:"choice" placeholder:"DOT" help:"Keep the sibling with this dot."`
	Value   *string        `xor:"choice" help:"Save this merged value. With -, standard input."`
	Context client.Context `help:"The context that was printed with the siblings. Needed with --keep and --value."`
	First   int            `placeholder:"N" help:"Show and replace only the first N siblings, of a key that has too many to read at once."`
	many
	space
	target.Remote
}

func (*ResolveCmd) Help() string {
	return display.Help("Shows the key's siblings, and asks which to keep or for a merged value. Only the siblings that were "+
		"shown are replaced: one that arrives meanwhile stays. For a document it asks about each conflicting field; "+
		"a script settles those with depot patch --context.\n\n"+
		"With --prefix and --prefer it settles many conflicts by one rule, and leaves what that does not decide. "+
		"It then exits with 4 if it left any. It only prints what it would do, until you add --apply.",
		"depot resolve wagon/7",
		`depot resolve wagon/7 --context "$context" --keep "$dot"`,
		`depot resolve wagon/7 --context "$context" --value - < merged.json`,
		"depot resolve --prefix wagon/ --field /status --prefer member:york",
		"depot resolve --prefix wagon/ --field /km --prefer greatest --apply")
}

func (c *ResolveCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if c.many.given() || c.Key == "" {
		return c.resolveMany(ctx, t, depot)
	}
	c.first = c.First
	item, doc, err := c.read(ctx, depot, c.Key)
	if err != nil {
		return err
	} else if doc != nil {
		return c.resolveDocument(ctx, t, depot, *doc)
	}
	var value []byte
	seen := c.Context
	switch chosen := c.Keep != "" || c.Value != nil; {
	case chosen && seen != "":
		value, err = c.chosenValue(ctx, t, item)
	case len(item.Siblings) == 0:
		return noValue(c.Key)
	case !chosen && len(item.Siblings) == 1 && !item.Partial:
		t.Notef("%s has one value: there is nothing to resolve", c.Key)
		return nil
	case chosen || c.JSON:
		return c.showAndRefuse(t, item)
	default:
		seen = item.Context
		value, err = ask(ctx, t, item)
	}
	if err != nil {
		return err
	}
	result, err := depot.Put(ctx, c.Key, value, seen)
	if err != nil {
		return err
	}
	if item.Partial {
		t.Notef("%s has more siblings than that context had seen: resolve it again", c.Key)
	} else if now, err := depot.GetFirst(ctx, c.Key, c.First); err == nil && len(now.Siblings) > 1 {
		t.Notef("%s was edited meanwhile, and still has %d siblings", c.Key, len(now.Siblings))
	}
	return receipt{Key: c.Key, Result: result}.print(t, "saved", c.JSON)
}

func (c *ResolveCmd) chosenValue(ctx context.Context, t *terminal.Terminal, item client.Item) ([]byte, error) {
	if c.Value != nil {
		return readValue(ctx, t, *c.Value)
	}
	i := slices.IndexFunc(item.Siblings, func(s client.Sibling) bool { return s.Dot == c.Keep })
	if i < 0 {
		return nil, exit.Fail(exit.NotFound, "depot get "+display.ShellWord(c.Key), "%s has no sibling with the dot %s", c.Key, c.Keep)
	}
	return item.Siblings[i].Value, nil
}

func (c *ResolveCmd) showAndRefuse(t *terminal.Terminal, item client.Item) error {
	if !c.JSON {
		showSiblings(t.Out, item)
	} else if err := t.JSON(item); err != nil {
		return err
	}
	return unresolved(item)
}

func unresolved(item client.Item) error {
	try := fmt.Sprintf("depot resolve %s --context=%s --keep DOT (or --value MERGED)", display.ShellWord(item.Key), display.ShellWord(string(item.Context)))
	return exit.Fail(exit.Siblings, try, "%s is unchanged", item.Key)
}

// ask shows the siblings and returns the value that the user settles on.
func ask(ctx context.Context, t *terminal.Terminal, item client.Item) ([]byte, error) {
	showSiblings(t.Out, item)
	if !terminal.IsTerminal(t.In) { // Piped answers were written before the siblings were shown.
		return nil, unresolved(item)
	}
	in := t.Input(ctx)
	defer in.Close()
	if value, chosen := choose(t, bufio.NewReader(in), "Keep which", item.Values()); chosen {
		return value, nil
	}
	return nil, cmp.Or(ctx.Err(), unresolved(item))
}

// choose asks for one of some values that have been shown, or for a new one.
func choose(t *terminal.Terminal, lines *bufio.Reader, question string, values [][]byte) (value []byte, chosen bool) {
	prompt := func(question string) string {
		fmt.Fprint(t.Err, question)
		line, _ := lines.ReadString('\n') // No answer changes nothing.
		return strings.TrimSpace(line)
	}
	answer := prompt(fmt.Sprintf("\n%s (1-%d), or m to type a merged value? ", question, len(values)))
	if n, err := strconv.Atoi(answer); err == nil && n >= 1 && n <= len(values) {
		return values[n-1], true
	}
	if answer == "m" {
		value = []byte(prompt("Merged value: "))
	}
	return value, len(value) > 0
}
