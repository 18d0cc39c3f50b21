package records

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// PatchCmd is depot patch.
type PatchCmd struct {
	Key     string      `arg:"" help:"The document's key."`
	Patch   string      `arg:"" name:"json" default:"-" help:"A JSON merge patch. With - or none, standard input."`
	Context contextFlag `help:"Replace exactly what this context, from depot get, had seen."`
	target.Remote
}

func (*PatchCmd) Help() string {
	return display.Help(`Changes the fields that the patch names, and leaves the rest. A null removes a field, {"$inc": N} adds to one, `+
		`and {"$max": V} or {"$min": V} keeps the greater or the lesser. `+
		"It prints the values that it replaced. If one of the fields is in conflict, it refuses, unless --context shows that you have seen that.",
		`depot patch wagon/7 '{"status":"stopped","brakes":{"pads":"new"}}'`,
		`depot patch stock/pads '{"count":{"$inc":-4}}'`,
		`depot patch wagon/7 '{"status":"fit"}' --context "$context"`)
}

func (c *PatchCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	patch, err := c.read(ctx, t)
	if err != nil {
		return err
	}
	done, seen := receipt{Key: c.Key}, client.Context(c.Context)
	if seen == "" {
		doc, err := depot.GetDoc(ctx, c.Key)
		if err != nil {
			return err
		}
		for _, conflict := range doc.Conflicts {
			if overwrites(patch, conflict.Path) {
				return hasConflicts(doc, "the patch would discard the values of "+display.Printable([]byte(conflict.Path)))
			}
		}
		if seen = doc.Context; doc.Exists() {
			done.Fields = overwritten(doc.Doc, patch)
		}
	}
	done.Result, err = depot.Patch(ctx, c.Key, json.RawMessage(patch), seen)
	if errors.Is(err, client.ErrBadRequest) {
		return &exit.Failure{Err: err, Code: exit.Usage}
	} else if err != nil {
		return done.failed(t, err)
	}
	return done.print(t, "saved", c.JSON)
}

// read returns the one object in the argument or on standard input, without its white space.
func (c *PatchCmd) read(ctx context.Context, t *terminal.Terminal) (patch []byte, err error) {
	var in io.Reader = strings.NewReader(c.Patch)
	if c.Patch == terminal.StandardStream {
		typed := t.TypedValue(ctx)
		defer typed.Close()
		in = typed
	}
	if patch, err = onlyObject(in); err != nil && ctx.Err() == nil {
		return nil, exit.Fail(exit.Usage, `depot patch KEY '{"field": "value"}'`, "cannot read the patch: %w", err)
	} else if datafile.HasLostCharacter(patch) {
		t.Notef("check the patch: %v", datafile.ErrLostCharacter)
	}
	return patch, ctx.Err()
}

// patchTextBytesMax leaves room for the indentation of the largest patch.
const patchTextBytesMax = 8 * client.MaxValueBytes

// onlyObject also takes an array of one object, as jq and PowerShell write for a selection of one.
func onlyObject(file io.Reader) (object []byte, _ error) {
	text, err := datafile.Text(file)
	if err != nil {
		return nil, err
	}
	for record, err := range datafile.JSON(text, patchTextBytesMax) {
		switch fields := members(record.Object); {
		case err != nil:
			return nil, err
		case record.Err != nil:
			return nil, fmt.Errorf("%v: %w", record.Place, record.Err)
		case record.InArray && fields["op"] != nil && fields["path"] != nil:
			return nil, fmt.Errorf("%v: this is an array of JSON Patch operations, and not a merge patch", record.Place)
		case object != nil:
			return nil, fmt.Errorf("%v: a second object begins, and only depot import takes several", record.Place)
		}
		var compact bytes.Buffer
		_ = json.Compact(&compact, record.Object) // it has been parsed
		if object = compact.Bytes(); len(object) > client.MaxValueBytes {
			return nil, fmt.Errorf("it is over the limit of %s", display.Size(client.MaxValueBytes))
		}
	}
	if object == nil {
		return nil, errors.New("it is empty")
	}
	return object, nil
}

// members returns those of an object, or nil for any other value.
func members(value json.RawMessage) (object map[string]json.RawMessage) {
	if json.Unmarshal(value, &object) != nil {
		return nil
	}
	return object
}

// overwrites reports whether a patch replaces what is at a JSON Pointer.
func overwrites(patch json.RawMessage, path string) bool {
	for name := range jsontext.Pointer(path).Tokens() {
		fields := members(patch)
		if fields == nil {
			break
		}
		patch = fields[name]
	}
	return patch != nil && !isOperator(members(patch))
}

// isOperator reports whether an object of a patch is one that needs no context, and replaces nothing.
func isOperator(object map[string]json.RawMessage) bool {
	return object["$inc"] != nil || object["$max"] != nil || object["$min"] != nil
}

// overwritten returns the part of a value that a patch replaces, or nil.
func overwritten(value, patch json.RawMessage) json.RawMessage {
	had, named := members(value), members(patch)
	if isOperator(named) {
		return nil
	} else if had == nil || named == nil {
		return value
	}
	lost := map[string]json.RawMessage{}
	for name := range named {
		if old := overwritten(had[name], named[name]); old != nil {
			lost[name] = old
		}
	}
	if len(lost) == 0 {
		return nil
	}
	text, _ := json.Marshal(lost) // they have been parsed
	return text
}
