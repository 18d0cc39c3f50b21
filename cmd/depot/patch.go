package main

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

type patchCmd struct {
	Key     string      `arg:"" help:"The document's key."`
	Patch   string      `arg:"" name:"json" default:"-" help:"A JSON merge patch. With - or none, standard input."`
	Context contextFlag `help:"Replace exactly what this context, from depot get, had seen."`
	remote
}

func (*patchCmd) Help() string {
	return help(`Changes the fields that the patch names, and leaves the rest. A null removes a field, and {"$inc": N} adds to one. `+
		"It prints the values that it replaced. If one of the fields is in conflict, it refuses, unless --context shows that you have seen that.",
		`depot patch wagon/7 '{"status":"stopped","brakes":{"pads":"new"}}'`,
		`depot patch stock/pads '{"count":{"$inc":-4}}'`,
		`depot patch wagon/7 '{"status":"fit"}' --context "$context"`)
}

func (c *patchCmd) Run(ctx context.Context, t *terminal, depot *client.Client) error {
	patch, err := readValue(ctx, t, c.Patch)
	if err != nil {
		return err
	} else if members(patch) == nil {
		return fail(exitUsage, `depot patch KEY '{"field": "value"}'`, "the patch is not a JSON object")
	}
	done, seen := receipt{Key: c.Key}, client.Context(c.Context)
	if seen == "" {
		doc, err := depot.GetDoc(ctx, c.Key)
		if err != nil {
			return err
		}
		for _, conflict := range doc.Conflicts {
			if overwrites(patch, conflict.Path) {
				return hasConflicts(doc, "the patch would discard the values of "+printable([]byte(conflict.Path)))
			}
		}
		if seen = doc.Context; doc.Exists() {
			done.Fields = overwritten(doc.Doc, patch)
		}
	}
	done.Result, err = depot.Patch(ctx, c.Key, json.RawMessage(patch), seen)
	if errors.Is(err, client.ErrBadRequest) {
		return &failure{err: err, code: exitUsage}
	} else if err != nil {
		return done.failed(t, err)
	}
	return done.print(t, "saved", c.JSON)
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
	return patch != nil && members(patch)["$inc"] == nil
}

// overwritten returns the part of a value that a patch replaces, or nil.
func overwritten(value, patch json.RawMessage) json.RawMessage {
	had, named := members(value), members(patch)
	if named["$inc"] != nil {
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
