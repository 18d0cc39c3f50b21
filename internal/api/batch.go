package api

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/replica"
)

// A batchOp is one op of a batch, as the client spelled it.
type batchOp struct {
	Op      string         `json:"op"`
	Key     string         `json:"key"`
	Value   jsontext.Value `json:"value"`
	Binary  []byte         `json:"value_base64"`
	Patch   jsontext.Value `json:"patch"`
	Context string         `json:"context"`

	Upload string `json:"upload"`
	Type   string `json:"type"`
	SHA256 string `json:"sha256"`

	IfMatch     jsontext.Value `json:"if_match"`
	IfNoneMatch jsontext.Value `json:"if_none_match"`
}

type batchOps struct {
	list []batchOp
	pace *budget.Pace
}

var errTooManyOps = tooLarge.with("a batch may have at most %d ops", batchOpsMax)

func (ops *batchOps) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	return decodeList(dec, &ops.list, ops.pace, "ops must be an array", batchOpsMax, errTooManyOps)
}

func (c writeCall) batch() error {
	ops, err := c.readBatch()
	if err != nil {
		return err
	}
	results, status, err := c.write(ops)
	if err != nil {
		return err
	}
	a := c.begin(status, jsonType)
	a.raw(`{"results":`).list(len(results), func(i int) { a.result(ops[i].Key, results[i]) })
	a.raw("}\n").end()
	return nil
}

func (c writeCall) readBatch() ([]replica.Op, error) {
	var body struct {
		Ops batchOps `json:"ops"`
	}
	body.Ops.pace = &c.pace
	text, err := c.readBody(c.batchBodyMax)
	if err == nil {
		err = parseJSON(text, &body)
	}
	if err != nil {
		return nil, err
	}
	counted := len(text) // a client cannot choose how long its contexts are
	for _, op := range body.Ops.list {
		counted -= len(op.Context)
	}
	if counted > batchBytesMax {
		return nil, tooLarge.with("the body is over %d bytes, apart from its contexts", batchBytesMax)
	} else if len(body.Ops.list) == 0 {
		return nil, badRequest.with("a batch needs at least one op")
	}
	ops, first := make([]replica.Op, len(body.Ops.list)), make(map[string]int, len(body.Ops.list))
	for i, given := range body.Ops.list {
		if ops[i], err = c.checkOp(given); err != nil {
			return nil, fmt.Errorf("ops[%d]: %w", i, err)
		}
		if earlier, repeated := first[ops[i].Key]; repeated {
			return nil, badRequest.with("ops[%d] has the same key as ops[%d]", i, earlier)
		}
		first[ops[i].Key] = i
		c.pace.Yield()
	}
	return ops, nil
}

func (c writeCall) checkOp(given batchOp) (replica.Op, error) {
	kind, known := opKinds[given.Op]
	if !known {
		return replica.Op{}, badRequest.with(`op must be "put", "delete", "patch", "delete_doc", "put_file" or "delete_file"`)
	}
	cond, err := given.condition()
	if err != nil {
		return replica.Op{}, err
	}
	op, err := c.newOp(kind.space, given.Key, given.Context, cond, kind.deletes)
	if err != nil {
		return op, err
	}
	if kind.space == fileRecords && !kind.deletes {
		return c.checkPutFile(op, given)
	} else if given.Upload != "" || given.Type != "" || given.SHA256 != "" {
		return op, badRequest.with(`only the op "put_file" takes upload, type and sha256`)
	}
	contents, err := given.contents(kind.space)
	switch {
	case err != nil:
		return op, err
	case op.Delete && slices.ContainsFunc(contents, func(b []byte) bool { return len(b) > 0 }):
		return op, badRequest.with("a delete takes no value")
	case op.Delete:
		return op, nil
	case len(contents) != 1 && kind.space == values:
		return op, badRequest.with("a put takes one of value and value_base64")
	case len(contents) != 1:
		return op, badRequest.with("a patch takes one of patch and value")
	case len(contents[0]) > valueBytesMax:
		return op, tooLarge.with("the value is over %d bytes", valueBytesMax)
	}
	if op.Value = contents[0]; kind.space == documents {
		err = op.SetPatch(op.Value)
	}
	return op, err
}

var opKinds = map[string]struct {
	space   space
	deletes bool
}{
	"put": {values, false}, "delete": {values, true}, "patch": {documents, false}, "delete_doc": {documents, true},
	"put_file": {fileRecords, false}, "delete_file": {fileRecords, true},
}

// condition refuses a null. That is what a program sends for the tag of a record which had none,
// and to ignore it would make the write unconditionally.
func (given batchOp) condition() (cond condition, err error) {
	lines := func(field jsontext.Value) []string {
		if field == nil {
			return nil
		} else if field.Kind() != '"' {
			err = badRequest.with("if_match and if_none_match must be strings")
		}
		text, _ := jsontext.AppendUnquote(nil, field) // it has been parsed
		return []string{string(text)}
	}
	cond = condition{"if_match", "if_none_match", lines(given.IfMatch), lines(given.IfNoneMatch)}
	return cond, err
}

// unquote returns the text of a string that has been parsed, in that string's own memory if it can.
// In quoted JSON nearly every escape is of a quote, and the library would check each character again.
func unquote(quoted jsontext.Value) []byte {
	text, rest := quoted[:0], quoted[1:]
	for {
		i := bytes.IndexByte(rest, '\\')
		if i < 0 {
			return append(text, rest[:len(rest)-1]...)
		} else if escaped := rest[i+1]; escaped == '"' || escaped == '\\' {
			text, rest = append(append(text, rest[:i]...), escaped), rest[i+2:]
			continue
		}
		text, _ = jsontext.AppendUnquote(text, append([]byte{'"'}, rest...))
		return text
	}
}

// contents returns each value or patch that an op has. A patch may be given as an object, or as its text.
func (given batchOp) contents(in space) (contents [][]byte, err error) {
	if given.Binary != nil {
		contents = append(contents, given.Binary)
	}
	if given.Patch != nil && in == values {
		return nil, badRequest.with(`only the op "patch" takes a patch`)
	}
	for _, v := range [...]jsontext.Value{given.Value, given.Patch} {
		switch kind := v.Kind(); {
		case v == nil || kind == 'n':
		case kind == '"':
			contents = append(contents, unquote(v))
		case in == documents:
			contents = append(contents, v)
		default:
			return nil, badRequest.with("a value must be a string")
		}
	}
	return contents, nil
}
