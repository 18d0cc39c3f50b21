package bulk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/seal"
)

// exportDocument writes a line for a document's fields, and one for each value of each conflict.
func exportDocument(encoder *json.Encoder, doc client.Document, lines *int64) error {
	patches, err := patchesOf(doc)
	if err != nil {
		return unfit{err}
	}
	for _, patch := range patches {
		if err := encoder.Encode(documentLine{doc.Key, patch, doc.Increments}); err != nil {
			return err
		}
		*lines++
	}
	return nil
}

// An unfit document is one that an import would not bring back as it is.
type unfit struct{ error }

func patchesOf(doc client.Document) ([]json.RawMessage, error) {
	if doc.Partial {
		return nil, fmt.Errorf("the document %s is too large to read whole: remove some of its fields, or take a backup", doc.Key)
	}
	if seal.MayMark(doc.Doc) { // no import may write a mark
		doc.Doc = seal.Content(doc.Doc)
	}
	patches := split(doc.Doc)
	for _, c := range doc.Conflicts {
		for _, v := range c.Values {
			if _, isMark := document.ParseMark(v.Value); isMark && c.Path == document.MarkPath {
				continue
			} else if string(v.Value) == "null" { // an import would show the estimate beside it as certain
				return nil, fmt.Errorf("the counter %s of the document %s has no known total: set it, and export again", c.Path, doc.Key)
			}
			patches = append(patches, split(spell(c.Patch(v.Value)))...)
		}
	}
	if !document.Fits(patches) {
		return nil, fmt.Errorf("the document %s has more than the %d fields or 1 MiB that an import can write: move some of its fields to another, or take a backup",
			doc.Key, document.DocumentFieldsMax)
	}
	return patches, nil
}

// split returns patches that together make an object. A document may have more fields than a patch,
// and a member counts it without its punctuation, so a full one needs several.
func split(object json.RawMessage) (patches []json.RawMessage) {
	for !document.Fits([]json.RawMessage{object}) {
		var members map[string]json.RawMessage
		if json.Unmarshal(object, &members) != nil {
			break
		}
		some := takeFields(members, &room{bytes: document.BytesMax / 2, fields: document.FieldsMax})
		if len(some) == 0 {
			break
		}
		patches, object = append(patches, spell(some)), spell(members)
	}
	return append(patches, object)
}

// A room is what a patch may yet take.
type room struct{ bytes, fields int }

// takeFields moves out of an object those of its fields, at any depth, for which there is room.
func takeFields(members map[string]json.RawMessage, left *room) map[string]json.RawMessage {
	taken := map[string]json.RawMessage{}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if left.fields == 0 {
			break
		}
		var inner, some map[string]json.RawMessage
		left.fields--
		if bytes.HasPrefix(members[name], []byte("{")) && json.Unmarshal(members[name], &inner) == nil && len(inner) > 0 {
			some = takeFields(inner, left)
		}
		switch size := len(name) + len(members[name]); {
		case len(inner) > 0 && len(some) > 0:
			taken[name], members[name], left.bytes = spell(some), spell(inner), left.bytes-len(name)
		case len(some) > 0:
			taken[name], left.bytes = spell(some), left.bytes-len(name)
			delete(members, name)
		case len(inner) == 0 && size <= left.bytes:
			taken[name], left.bytes = members[name], left.bytes-size
			delete(members, name)
		default:
			left.fields++
		}
	}
	return taken
}

// facts are the values that a document's fields have, by a fingerprint of the
// field's path. That a field is an object is one of them.
type facts map[fingerprint][]fingerprint

// root is the field that is the document itself.
var root fingerprint = sha256.Sum256(nil)

// isObject is the value of a field that is an object.
var isObject fingerprint = sha256.Sum256(nil)

// factsIn returns those of a patch that has been checked.
func factsIn(patch json.RawMessage) facts {
	f := facts{}
	f.add("", patch)
	return f
}

func (f facts) add(path string, value json.RawMessage) {
	var members map[string]json.RawMessage
	var text jsontext.Value
	if string(value) == "null" {
		return
	} else if !bytes.ContainsAny(value, `{[\`) {
		text = jsontext.Value(value)
	} else if !bytes.HasPrefix(value, []byte("{")) || json.Unmarshal(value, &members) != nil {
		// As at the member, escapes and the order of names make no difference. The value has been parsed.
		text = jsontext.Value(value).Clone()
		_ = text.Format(jsontext.ReorderRawObjects(true))
	}
	field := sha256.Sum256([]byte(path))
	f[field] = append(f[field], sha256.Sum256(text))
	for name, member := range members {
		f.add(path+strconv.Quote(name), member)
	}
}

// lacking returns the part of a value that f does not have, less its nulls, or nil if there is none.
func (f facts) lacking(path string, value json.RawMessage) json.RawMessage {
	var members map[string]json.RawMessage
	if !bytes.HasPrefix(value, []byte("{")) || json.Unmarshal(value, &members) != nil {
		own := facts{}
		if own.add(path, value); f.has(own) {
			return nil
		}
		return value
	}
	for name, member := range members {
		if members[name] = f.lacking(path+strconv.Quote(name), member); members[name] == nil {
			delete(members, name)
		}
	}
	if len(members) == 0 && slices.Contains(f[sha256.Sum256([]byte(path))], isObject) {
		return nil
	}
	return spell(members)
}

func (f facts) merge(other facts) {
	for field, values := range other {
		f[field] = append(f[field], values...)
	}
}

// has reports whether f has each of other's values.
func (f facts) has(other facts) bool {
	for field, values := range other {
		for _, v := range values {
			if !slices.Contains(f[field], v) {
				return false
			}
		}
	}
	return true
}

// contradicts reports whether other would give one of f's fields another value.
func (f facts) contradicts(other facts) bool {
	for field, values := range other {
		if f[field] != nil && !f.has(facts{field: values}) {
			return true
		}
	}
	return false
}

// importDocuments writes each line of which the replica lacks a value. Equal values
// are no conflict, so it does no harm if an interrupted run writes a line as well.
func (im *importer) importDocuments(ctx context.Context, chunk []line) error {
	p := im.newPatcher(map[string]bool{}, 0)
	if repeatsAny(chunk) {
		return p.merge(ctx, chunk)
	} else if im.wasEmpty && im.opts.Key != nil { // and no other line has any of these keys
		return p.write(ctx, chunk, nil)
	}
	// Each patch is conditional, so a wrong guess costs only a second plan.
	if im.looksNew() && im.waiting == nil && !im.opts.DryRun && len(keysOf(chunk)) == len(chunk) {
		return p.write(ctx, chunk, nil)
	}
	return p.merge(ctx, chunk)
}

// looksNew reports whether many documents have been looked up, and the replica had none.
func (im *importer) looksNew() bool {
	return im.docsMissing.Load() >= client.MaxBatchOps && !im.docFound.Load()
}

// merge looks up the lines' documents, and writes what those lack.
func (p *patcher) merge(ctx context.Context, chunk []line) error {
	im := p.im
	if len(chunk) == 0 {
		return nil
	}
	held := map[string]facts{}
	err := im.lookUpDocuments(ctx, chunk, func(doc client.Document) {
		if doc.Exists() {
			held[doc.Key] = factsOf(doc)
			p.expect(doc, held[doc.Key])
		}
	})
	if err != nil {
		return err
	}
	chunk, deleted := splitDeleted(chunk, func(key string) bool { return held[key] == nil })
	if err := im.leaveDeleted(deleted); err != nil {
		return err
	}
	lines := map[string]int{}
	for _, l := range chunk {
		lines[l.key]++
	}
	// The only line of a new document has nothing to be compared with.
	isNew := func(l line) bool { return held[l.key] == nil && lines[l.key] == 1 && im.waiting == nil }
	given := map[string]facts{}
	for i := range chunk {
		l := &chunk[i]
		if isNew(*l) {
			continue
		}
		l.adoptLineEnds(held[l.key])
		if l.fields = factsIn(l.value); given[l.key] == nil {
			given[l.key] = facts{}
		}
		given[l.key].merge(l.fields)
	}
	var present, lacking, waiting []line
	for _, l := range chunk {
		switch {
		case isNew(l):
			lacking = append(lacking, l)
		case held[l.key].has(l.fields):
			present = append(present, l)
		case im.waiting != nil && held[l.key] != nil:
			waiting = append(waiting, l)
		default:
			lacking = append(lacking, l)
		}
	}
	existed := slices.DeleteFunc(slices.Clone(chunk), func(l line) bool { return held[l.key] == nil })
	if err := im.noteFound(existed); err != nil {
		return err
	} else if im.waiting != nil {
		im.waiting.note(present) // a line is written whole, so a crew has edited a document that has only part of one
		im.waiting.noteWritten(lacking)
	}
	if lacking, err = im.reduce(ctx, lacking, held); err == nil && len(waiting) > 0 {
		err = im.waiting.add(waiting, func(key string) []fingerprint { return held[key].marks(key) })
	}
	if err != nil {
		return err
	}
	im.add(Tally{Skipped: int64(len(chunk) - len(lacking) - len(waiting))})

	// A patch without a context may not name a field that exists. That of an
	// empty patch has seen nothing else, so a patch with it replaces nothing.
	var empty []line
	for i, l := range lacking {
		if lines[l.key] > 1 || lines[l.key] == 1 && held[l.key] != nil {
			empty, lines[l.key] = append(empty, line{key: l.key, value: []byte("{}"), isDoc: true}), 0
		}
		lacking[i].contests = held[l.key].contradicts(l.fields) && !given[l.key].has(held[l.key])
	}
	return p.write(ctx, lacking, empty)
}

func factsOf(doc client.Document) facts {
	f := factsIn(doc.Doc)
	for _, c := range doc.Conflicts {
		for _, v := range c.Values {
			f.add("", spell(c.Patch(v.Value)))
		}
	}
	return f
}
