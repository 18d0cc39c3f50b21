package api

import (
	"cmp"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/schema"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/system/declared"
)

// schemaBytesMax bounds a declaration, which every member and edge holds in memory.
const schemaBytesMax = 64 << 10

type schemaDeclaration struct {
	Prefix *string        `json:"prefix"`
	Schema jsontext.Value `json:"schema"`
}

var schemaDeclarations = declarable{
	kind: declared.Schemas, bytesMax: schemaBytesMax,
	check: func(_ *call, body []byte) ([]byte, error) {
		var d schemaDeclaration
		if err := parseJSON(body, &d); err != nil {
			return nil, err
		} else if d.Prefix == nil { // a forgotten one must not refuse the writes of every key
			return nil, badRequest.with(`a schema needs a prefix; "" is every key`)
		} else if err := checkSpelling("prefix", *d.Prefix); err != nil {
			return nil, err
		} else if _, err := schema.Compile(d.Schema); err != nil {
			return nil, err
		}
		return json.Marshal(d)
	},
	settle: func(e declared.Entry) []byte { return e.Latest() },
}

// A schemaCompiler keeps the rules that it last made, so that a change to one schema does not compile the others again.
type schemaCompiler struct{ last *schema.Rules }

// rules makes a rule of every concurrent version, whatever delete was concurrent with it, so that together they allow only what each did.
func (sc *schemaCompiler) rules(entries []declared.Entry) *schema.Rules {
	rules := &schema.Rules{}
	for _, e := range entries {
		for i, value := range e.Values {
			if !slices.ContainsFunc(e.Values[:i], func(earlier stdjson.RawMessage) bool { return slices.Equal(earlier, value) }) {
				d := schemaDeclaration{Prefix: new("")}
				_ = json.Unmarshal(value, &d) // it was checked when it was declared
				rules.Add(e.Name, *d.Prefix, d.Schema, cmp.Or(sc.last, rules))
			}
		}
	}
	sc.last = rules
	return rules
}

// attachSchemas gives each patch the check of its key's schemas. Only clients' writes come this way:
// another depot's edits and an edge's pushes have been acknowledged, and are never validated again.
func (c *call) attachSchemas(ops []replica.Op) {
	isPatch := func(op replica.Op) bool { return !op.Delete && document.IsKey(op.Key) }
	if !slices.ContainsFunc(ops, isPatch) {
		return
	}
	request, err := c.beginValidation()
	for i := range ops {
		if op := &ops[i]; isPatch(*op) {
			op.Schemas = request.For(clientKey(op.Key), op.WriteOnly)
			op.Refusal = cmp.Or(op.Refusal, err) // so that a retry still gets its first answer
		}
	}
}

// beginValidation returns nil if no schema is declared. While the declarations' records are damaged or late, crews save by the last that were read.
func (c *call) beginValidation() (*schema.Request, error) {
	now, err := c.backend.Declared(c.deadlines.next())
	if old := errors.Is(err, replica.ErrDamaged) || errors.Is(err, node.ErrPolicyBehind); err != nil && (!old || now == declared.Unknown) {
		return nil, err
	}
	return c.schemas.Of(now).NewRequest(), nil
}

// candidateBytesMax fits the largest document with its punctuation. Parsing one can take sixty times its size in memory.
const candidateBytesMax = document.BytesMax * 9 / 8

// A candidate is a whole document that a client might write.
type candidate struct {
	Key string         `json:"key"`
	Doc jsontext.Value `json:"doc"`
}

type candidates []candidate

func (list *candidates) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	tooMany := tooLarge.with("at most %d documents may be validated at once", readKeysMax)
	return decodeList(dec, (*[]candidate)(list), new(budget.Pace), "docs must be an array", readKeysMax, tooMany)
}

// A finding says why one candidate is invalid.
type finding struct {
	Index  int    `json:"index"`
	Key    string `json:"key"`
	Schema string `json:"schema"`
	Path   string `json:"path"`
	Detail string `json:"detail"`
}

// validate checks documents against their keys' schemas. It reads and writes no record.
func (c *call) validate() error {
	var body struct {
		Docs candidates `json:"docs"`
	}
	if err := c.readJSON(c.batchBodyMax, &body); err != nil {
		return err
	} else if !c.queries.Enter(c.r.Context(), pageWeight) {
		return errTooManyReads
	}
	findings, err := c.findInvalid(body.Docs)
	if c.queries.Leave(pageWeight); err == nil {
		c.sendJSON(http.StatusOK, jsonType, map[string]any{"invalid": findings})
	}
	return err
}

func (c *call) findInvalid(docs candidates) ([]finding, error) {
	request, err := c.beginValidation()
	if err != nil {
		return nil, err
	}
	findings := []finding{}
	for i, d := range docs {
		err := c.validateOne(request, d)
		if v, invalid := errors.AsType[*schema.Violation](err); invalid {
			findings = append(findings, finding{i, d.Key, v.Schema, v.Path, v.Error()})
		} else if err != nil {
			return nil, fmt.Errorf("docs[%d]: %w", i, err)
		}
		c.pace.Yield()
	}
	return findings, nil
}

func (c *call) validateOne(request *schema.Request, d candidate) error {
	if err := c.checkKey(d.Key, token.Create); err != nil && c.checkKey(d.Key, token.Read) != nil {
		return err
	} else if d.Doc.Kind() != '{' {
		return badRequest.with("doc must be an object")
	}
	check := request.For(d.Key, false)
	if check == nil {
		return nil
	} else if len(d.Doc) > candidateBytesMax {
		return tooLarge.with("a document may have at most %d bytes", document.BytesMax)
	}
	if seal.MayMark(d.Doc) { // which no schema need allow
		d.Doc = seal.Content(d.Doc)
	}
	_, err := check.Validate(d.Doc, schema.DocumentWorkMax)
	return err
}
