package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

// spareCounters takes the replica's counters out of lines, and drops the lines that then bring nothing new.
// An import replaces nothing, so a count that it wrote would be added to the increments that are there.
func (im *importer) spareCounters(ctx context.Context, lines []line, held map[string]facts) (rest []line, err error) {
	counters := map[string][]string{}
	for _, l := range lines {
		paths, asked := counters[l.key]
		if !asked && held[l.key] != nil {
			if paths, err = im.depot.Counters(ctx, l.key); err != nil {
				return nil, err
			}
			counters[l.key] = paths
		}
		for _, path := range paths {
			var count json.RawMessage
			if l.value, count = cutField(l.value, slices.Collect(jsontext.Pointer(path).Tokens())); count == nil {
				continue
			}
			l.fields = factsIn(l.value)
			if !held[l.key].has(factsAt(path, count)) {
				im.add(Tally{Counters: 1})
			}
		}
		if held[l.key] == nil || !held[l.key].has(l.fields) { // the line of a new document may have no fields
			rest = append(rest, l)
		}
	}
	return rest, nil
}

// cutField removes an integer from an object, by the steps of its JSON Pointer. The count is nil if there is no such integer.
func cutField(object json.RawMessage, steps []string) (rest, count json.RawMessage) {
	var members map[string]json.RawMessage
	if json.Unmarshal(object, &members) != nil {
		return object, nil
	}
	name := steps[0]
	if value, ok := members[name]; ok && len(steps) > 1 {
		members[name], count = cutField(value, steps[1:])
	} else if ok && len(bytes.Trim(value, "-0123456789")) == 0 {
		count = value
		delete(members, name)
	}
	if count == nil {
		return object, nil
	}
	return spell(members), count
}

// factsAt returns the facts of a document that has one field.
func factsAt(path string, value json.RawMessage) facts {
	return factsIn(spell(client.Conflict{Path: path}.Patch(value)))
}

// spell encodes JSON that has been parsed, and keeps its strings as they were written.
func spell(v any) json.RawMessage {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v)
	return bytes.TrimSpace(text.Bytes())
}
