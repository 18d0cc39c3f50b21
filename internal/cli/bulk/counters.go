package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

// reduce leaves each line only the fields that it should write, and drops the lines that then bring nothing new.
//
// A value that the replica has already would get a second version, which outlives a crew's concurrent removal of the first.
// One for a counter, a $max or a $min would merge with what is there, in place of making a conflict.
func (im *importer) reduce(ctx context.Context, lines []line, held map[string]facts) (rest []line, err error) {
	fieldsOf := map[string][]client.Field{}
	for _, l := range lines {
		if held[l.key] == nil {
			rest = append(rest, l)
			continue
		}
		if _, asked := fieldsOf[l.key]; !asked {
			if fieldsOf[l.key], err = im.depot.Fields(ctx, l.key); err != nil {
				return nil, err
			}
		}
		if l.whole == nil {
			l.whole = l.value
		}
		l.value = held[l.key].lacking("", l.value)
		for _, field := range fieldsOf[l.key] {
			if !field.Counter && !field.Extreme {
				continue
			}
			var cut bool
			if l.value, cut = cutField(l.value, field, slices.Collect(jsontext.Pointer(field.Path).Tokens())); cut && field.Counter {
				im.add(Tally{Counters: 1})
			} else if cut {
				im.add(Tally{Extremes: 1})
			}
		}
		if l.value = held[l.key].lacking("", l.value); l.value != nil {
			l.fields = factsIn(l.value)
			rest = append(rest, l)
		}
	}
	return rest, nil
}

// cutField removes from an object, by the steps of its JSON Pointer, a value that would merge with a field.
func cutField(object json.RawMessage, field client.Field, steps []string) (rest json.RawMessage, cut bool) {
	var members map[string]json.RawMessage
	if json.Unmarshal(object, &members) != nil {
		return object, false
	}
	name := steps[0]
	if value, ok := members[name]; ok && len(steps) > 1 {
		members[name], cut = cutField(value, field, steps[1:])
	} else if cut = ok && mergesWith(field, value); cut {
		delete(members, name)
	}
	if !cut {
		return object, false
	}
	return spell(members), true
}

func mergesWith(field client.Field, value json.RawMessage) bool {
	kind, isInteger := jsontext.Value(value).Kind(), len(bytes.Trim(value, "-0123456789")) == 0
	return field.Counter && isInteger || field.Extreme && (kind == '0' || kind == '"')
}

// spell encodes JSON that has been parsed, and keeps its strings as they were written.
func spell(v any) json.RawMessage {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v)
	return bytes.TrimSpace(text.Bytes())
}
