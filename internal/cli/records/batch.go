package records

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// BatchCmd is depot batch.
type BatchCmd struct {
	File string `arg:"" default:"-" predictor:"file" help:"The file. With - or none, standard input."`
	target.Remote
}

func (*BatchCmd) Help() string {
	return display.Help("Makes up to 1,000 writes, all or none. Each is a JSON object, as in the API's batch: "+
		`{"op", "key"}, a "value" or a "patch", and any of "context", "if_match" and "if_none_match". `+
		"Exits with 4 if a condition is not met.",
		`echo '{"op": "patch", "key": "bay/3", "patch": {"wagon": 7}, "if_none_match": "*"}' | depot batch`,
		"depot batch move.json")
}

func (c *BatchCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	in, _, err := t.Open(ctx, c.File)
	if err != nil {
		return err
	}
	defer in.Close()
	ops, err := readOps(in)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return exit.Fail(exit.Usage, "depot batch --help", "cannot read the batch: %w", err)
	}
	results, err := depot.Batch(ctx, ops)
	switch {
	case errors.Is(err, client.ErrPreconditionFailed) && !errors.Is(err, client.ErrOutcomeUnknown):
		return exit.Fail(exit.Siblings, "depot read KEY... --json, for the records as they are now", "nothing was saved: %w", err)
	case err != nil:
		return err
	case c.JSON:
		return t.JSON(map[string]any{"results": results})
	}
	t.Printf("saved %s\n", display.Count(len(results), "write"))
	return nil
}

func readOps(file io.Reader) (ops []client.Op, _ error) {
	text, err := datafile.Text(file)
	if err != nil {
		return nil, err
	}
	held := 0
	for record, err := range datafile.JSON(text, client.MaxBatchBytes) {
		if err != nil {
			return nil, err
		}
		op, err := parseOp(record)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", record.Place, err)
		}
		if ops, held = append(ops, op), held+len(record.Object); len(ops) > client.MaxBatchOps || held > client.MaxBatchBytes {
			return nil, fmt.Errorf("it is over the limit of %s, or %s", display.Count(client.MaxBatchOps, "write"), display.Size(client.MaxBatchBytes))
		}
	}
	if len(ops) == 0 {
		return nil, errors.New("it is empty")
	}
	return ops, nil
}

// parseOp refuses an unknown name, since a misspelt condition would leave a write unconditional.
func parseOp(record datafile.Record) (client.Op, error) {
	var given struct {
		Op          string         `json:"op"`
		Key         string         `json:"key"`
		Value       *string        `json:"value"`
		Bytes       []byte         `json:"value_base64"`
		Patch       jsontext.Value `json:"patch"`
		Context     client.Context `json:"context"`
		IfMatch     jsontext.Value `json:"if_match"`
		IfNoneMatch jsontext.Value `json:"if_none_match"`
	}
	if record.Err != nil {
		return client.Op{}, record.Err
	} else if err := json.Unmarshal(record.Object, &given, json.RejectUnknownMembers(true)); err != nil {
		if misfit, ok := errors.AsType[*json.SemanticError](err); ok {
			err = fmt.Errorf("%q is no part of a write, or has the wrong type", misfit.JSONPointer.LastToken())
		}
		return client.Op{}, err
	}
	op := client.Op{
		Key: given.Key, Context: given.Context,
		Doc: given.Op == "patch" || given.Op == "delete_doc", Delete: given.Op == "delete" || given.Op == "delete_doc",
	}
	values := 0
	if given.Value != nil {
		op.Value, values = []byte(*given.Value), values+1
	}
	for _, value := range [][]byte{given.Bytes, given.Patch} {
		if value != nil {
			op.Value, values = value, values+1
		}
	}
	switch {
	case !op.Doc && !op.Delete && given.Op != "put":
		return op, errors.New(`"op" must be put, patch, delete or delete_doc`)
	case values > 1 || op.Delete != (values == 0) || given.Patch != nil && !op.Doc:
		return op, errors.New(`a put needs one "value" or "value_base64", a patch one "patch", and a delete none`)
	}
	return withConditions(op, given.IfMatch, given.IfNoneMatch)
}

// withConditions refuses a null, which is what jq gives for the tag of a missing record.
func withConditions(op client.Op, ifMatch, ifNoneMatch jsontext.Value) (client.Op, error) {
	if ifMatch != nil {
		var etag string
		if json.Unmarshal(ifMatch, &etag) != nil || etag == "" {
			return op, errors.New(`"if_match" needs the etag of a record that exists`)
		}
		op = op.IfMatch(etag)
	}
	if ifNoneMatch != nil {
		if string(ifNoneMatch) != `"*"` {
			return op, errors.New(`"if_none_match" must be "*"`)
		}
		op = op.IfAbsent()
	}
	return op, nil
}
