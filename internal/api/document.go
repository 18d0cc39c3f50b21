package api

import (
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/system/required"
)

// A space is what a client's key is stored under: nothing for a value, and a prefix for a document, a file or a seal.
type space string

const (
	values    space = ""
	documents space = document.Prefix
)

func (s space) stored(key string) string { return string(s) + key }

// clientKey undoes stored, for any space.
func clientKey(stored string) string { return replica.ClientKey(stored) }

// space returns the one that the docs parameter chooses.
func (q *query) space() space {
	if q.flag("docs") {
		return documents
	}
	return values
}

func (c writeCall) patch() error {
	op, err := c.pathOp(false)
	if err != nil {
		return err
	}
	body, err := c.readBody(valueBytesMax)
	if err != nil {
		return err
	}
	if err = op.SetPatch(body); err != nil {
		return err
	}
	return c.writeOne(op)
}

// document writes the members of an item that only a document has.
func (a *answer) document(v document.View) {
	if a.raw(`,"doc":`); v.JSON == nil {
		a.raw("null")
	}
	a.json(v.JSON)
	a.raw(`,"conflicts":`).list(len(v.Conflicts), func(i int) {
		c := &v.Conflicts[i]
		if a.raw(`{"path":`).quote(c.Path).raw(`,"values":`).fieldValues(c.Values); len(c.Also) > 0 {
			a.raw(`,"also":`).fieldValues(c.Also)
		}
		a.raw("}")
	})
	if v.Sources != nil {
		a.raw(`,"sources":`).list(len(v.Sources), func(i int) {
			a.raw(`{"path":`).quote(v.Sources[i].Path).source(&v.Sources[i].From)
			if v.Sources[i].Extreme {
				a.raw(`,"extreme":true`)
			}
			if v.Sources[i].Counter {
				a.raw(`,"counter":true`)
			}
			a.raw("}")
		})
	}
	if a.sealed(v); v.Partial {
		a.raw(`,"partial":true`)
	}
}

func (a *answer) fieldValues(values []document.Value) {
	a.list(len(values), func(i int) {
		a.raw(`{"value":`).json(values[i].JSON)
		a.source(&values[i].From)
		a.raw("}")
	})
}

// missing writes the fields that a document's schemas require, and that it lacks.
func (a *answer) missing(it replica.Item) {
	if paths := it.Document.Missing(a.requiredFields().Of(it.Key)); len(paths) > 0 {
		a.raw(`,"missing":`).list(len(paths), func(i int) { a.quote(paths[i]) })
	}
}

func (s *server) requiredFields() *required.Fields { return s.required.Of(s.backend.LastDeclared()) }

// json writes text that is JSON already, a piece at a time.
func (a *answer) json(text []byte) {
	for len(text) > 0 && a.spill() {
		n := min(len(text), valuePiece)
		a.buf, text = append(a.buf, text[:n]...), text[n:]
	}
}

// addDocument hashes what a reader sees of a document, which is nothing for a value.
func (d *digest) addDocument(it replica.Item) {
	if it.Document.JSON == nil {
		return
	}
	if it.Document.Partial && d.partial == "" {
		d.partial = clientKey(it.Key)
	}
	d.addBytes(it.Document.JSON)
	for _, c := range it.Document.Conflicts {
		d.addBytes([]byte(c.Path))
		for _, v := range c.Values {
			d.addBytes(v.From.Dot.Append(nil))
			d.addBytes(v.JSON)
		}
	}
}
