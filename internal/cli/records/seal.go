package records

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// SealCmd is depot seal.
type SealCmd struct {
	Key   string  `arg:"" help:"The document's key."`
	Patch *string `arg:"" name:"json" optional:"" help:"A JSON merge patch to apply as it is signed. With -, standard input."`
	ETag  *string `name:"etag" help:"Sign only if the document is still as the depot get --json that gave this showed it."`
	// Amend corrects a sealed document. It is off since it puts other content in force than somebody has signed. Turn
	// it on for a correction, or to accept an amendment. See journal/seals.md.
	Amend bool `help:"Sign a sealed document with other content. This needs the amend right."`
	target.Remote
}

func (*SealCmd) Help() string {
	return display.Help("Signs the document, and prints what was signed. Later patches and deletes are refused. "+
		"An edit that was made elsewhere and had not arrived still applies, and depot conflicts lists that as an amendment. "+
		"Without --etag it signs what this member has at the moment. A patch creates a document that does not exist.",
		`depot seal order/2 '{"status":"closed"}' --etag "$etag"`,
		`depot seal order/2 '{"tread_mm":30}' --amend`)
}

func (c *SealCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	var patch any
	if c.Patch != nil {
		text, err := (&PatchCmd{Patch: *c.Patch}).read(ctx, t)
		if err != nil {
			return err
		}
		patch = json.RawMessage(text)
	}
	etag, err := c.etagToSign(ctx, depot)
	if err != nil {
		return err
	}
	done := receipt{Key: c.Key}
	done.Result, err = depot.Seal(ctx, c.Key, patch, etag)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return err
	case errors.Is(err, client.ErrBadRequest):
		return &exit.Failure{Err: err, Code: exit.Usage}
	case errors.Is(err, client.ErrPreconditionFailed):
		return exit.Fail(exit.Failed, "depot get --docs "+display.ShellWord(c.Key), "%s is not as it was read, and was not signed", c.Key)
	case err != nil:
		return err
	}
	if err := done.print(t, "sealed", c.JSON); err != nil || c.JSON {
		return err
	}
	if seals, err := depot.Seals(ctx, c.Key); err == nil { // the signer may have no right to read
		for _, s := range seals {
			if s.Dot == done.Dot {
				t.Printf("%s\n", indented(s.Doc))
			}
		}
	}
	return nil
}

// etagToSign returns the tag of the document that is to be signed, which is empty if that is to be created.
func (c *SealCmd) etagToSign(ctx context.Context, depot *client.Client) (string, error) {
	doc, err := depot.GetDoc(ctx, c.Key)
	switch {
	case c.ETag != nil && *c.ETag == "":
		return "", exit.Fail(exit.Usage, "depot get KEY --json", "--etag is empty; did the read that it came from fail?")
	case errors.Is(err, client.ErrForbidden) && c.ETag == nil && c.Patch != nil: // as a gauge's token, which only creates
		return "", nil
	case err != nil:
		return "", err
	case !doc.Exists() && c.Patch == nil:
		return "", noValue(c.Key)
	case doc.Partial:
		return "", exit.Fail(exit.Failed, "removing its large fields", "%s is too large to read whole, and so to sign", c.Key)
	case doc.Sealed && (c.Patch != nil || doc.Amended) && !c.Amend:
		return "", exit.Fail(exit.Failed, "depot seals "+display.ShellWord(c.Key)+", and then this again with --amend",
			"%s is sealed, and this would sign other content", c.Key)
	case c.ETag != nil:
		return `"` + strings.Trim(*c.ETag, `"`) + `"`, nil
	}
	return doc.ETag, nil
}

func indented(doc json.RawMessage) string {
	var text bytes.Buffer
	_ = json.Indent(&text, doc, "", "  ") // it has been parsed
	return display.Printable(text.Bytes())
}

// SealsCmd is depot seals.
type SealsCmd struct {
	Key    string  `arg:"" optional:"" help:"The document's key."`
	Prefix *string `help:"List the seals of every key that starts with this, in place of one key."`
	target.Remote
}

func (*SealsCmd) Help() string {
	return display.Help("Prints all that has been signed under a key, and where the document now differs from that. "+
		"Exits with 3 if the key has no seal.",
		"depot seals order/2",
		"depot seals --prefix order/ --json > seals.jsonl")
}

func (c *SealsCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if (c.Key == "") == (c.Prefix == nil) {
		return exit.Fail(exit.Usage, "depot seals KEY", `give a key or --prefix; --prefix "" is every key`)
	} else if c.Prefix != nil {
		return c.list(ctx, t, depot)
	}
	seals, err := depot.Seals(ctx, c.Key)
	if err != nil {
		return err
	} else if len(seals) == 0 {
		return exit.Fail(exit.NotFound, "depot seals --prefix '', to see which keys have one", "%s has no seal", c.Key)
	} else if c.JSON {
		return t.JSON(client.SealItem{Key: c.Key, Seals: seals})
	}
	for i, s := range seals {
		if i > 0 {
			t.Printf("\n")
		}
		t.Printf("%s: %s\n%s\n", signature(s), standing(s), indented(s.Doc))
	}
	return nil
}

func (c *SealsCmd) list(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	for item, err := range depot.ScanSeals(ctx, client.Query{Prefix: *c.Prefix}) {
		if err == nil && c.JSON {
			err = t.JSON(item)
		}
		if err != nil {
			return err
		}
		for i := 0; i < len(item.Seals) && !c.JSON; i++ {
			t.Printf("%s %s: %s\n", item.Key, signature(item.Seals[i]), display.Preview(item.Seals[i].Doc))
		}
	}
	return nil
}

func signature(s client.Seal) string {
	return "sealed at " + s.Member + byAuthor(s.Author) + ", " + display.Saved(nil, s.Time)
}

func standing(s client.Seal) string {
	switch {
	case !s.InForce:
		return "no longer in force"
	case len(s.Differs) > 0:
		return "in force, and amended at " + display.Printable([]byte(strings.Join(s.Differs, ", ")))
	}
	return "in force"
}
