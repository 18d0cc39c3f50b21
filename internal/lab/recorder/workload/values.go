package workload

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// How many records of each kind the clients share.
const (
	HotValues   = 120
	HotDocs     = 60
	CounterDocs = 40
	digits      = 30 // writes to one counter; each adds or sets a different power of four
)

// EdgePrefixes are what each edge holds: the first heldKeys of each kind of record, and every $max and $min.
var EdgePrefixes = []string{"c/00", "c/01", "d/00", "d/01", "l/0", "l/1", "v/00", "v/01", "x/"}

const heldKeys = 20

// KeyOf ends a key with a tag of its own, by which its block can be found in a table.
func KeyOf(kind string, i int) string { return fmt.Sprintf("%s/%03d=%s%03d=", kind, i, kind, i) }

// A value whose name has largeSuffix holds largeBytes of noise, so that a record with a few is sent in pieces.
const (
	largeSuffix = "large"
	largeBytes  = 100 << 10
)

// valueOf makes the text that a name stands for. It is worth a dictionary.
func valueOf(name string) string {
	h := fnv.New64a()
	h.Write([]byte(name))
	n := h.Sum64()
	if strings.HasSuffix(name, largeSuffix) {
		noise := make([]byte, largeBytes)
		rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(noise)
		return fmt.Sprintf(`{"write":"%s","photo":"%s"}`, name, base64.StdEncoding.EncodeToString(noise))
	}
	state := []string{"running", "stopped", "fit for service", "awaiting parts"}[n%4]
	return fmt.Sprintf(`{"write":"%s","status":"%s","note":"brake pad replaced on axle %d by fitter %d at the depot","odometer_km":%d,"inspection":{"due":"2027-%02d-01","kind":"periodic maintenance"}}`,
		name, state, n>>8%9, n>>16%999, n>>28%1000000, n>>50%12+1)
}

// nameOf is the inverse of valueOf. Other text comes back after a question mark.
func nameOf(value string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(value, `{"write":"`), `"`)
	if valueOf(name) == value {
		return name
	}
	return "?" + value
}

// Listed is a record as the API gives it.
type Listed struct {
	Key, Context string
	Siblings     []struct{ Dot, Value, Member, Author string }
	Doc          map[string]any
	Conflicts    []struct {
		Path   string
		Values []struct {
			Value any
			record.Writer
		}
	}
}

// Decode reads JSON without rounding its numbers.
func Decode(data []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	return d.Decode(into)
}

func (w *Listed) item() record.Item {
	it := record.Item{Key: w.Key, Fields: map[string][]string{}, Writers: map[string]record.Writer{}}
	for _, s := range w.Siblings {
		it.Fields[""] = append(it.Fields[""], nameOf(s.Value))
		it.Dots = append(it.Dots, s.Dot)
		it.Writers[nameOf(s.Value)] = record.Writer{Member: s.Member, Author: s.Author}
	}
	var add func(path string, value any)
	add = func(path string, value any) {
		switch v := value.(type) {
		case map[string]any:
			for name, inner := range v {
				add(strings.TrimPrefix(path+"/"+name, "/"), inner)
			}
		case nil:
			it.Fields[path] = append(it.Fields[path], "null")
		default:
			it.Fields[path] = append(it.Fields[path], fmt.Sprint(v))
		}
	}
	add("", w.Doc)
	for _, c := range w.Conflicts {
		for _, v := range c.Values {
			add(c.Path[1:], v.Value)
			if name, ok := v.Value.(string); ok {
				it.Writers[name] = v.Writer
			}
		}
	}
	return it
}

// DecodeLine reads a line of a salvage's list.
func DecodeLine(text []byte) (record.Line, error) {
	var line struct {
		Listed
		Value *string
		Note  string
	}
	err := Decode(text, &line)
	it := line.item()
	for path, values := range it.Fields { // a line is a patch, so it spells the operator that a read leaves out
		if field, operator, _ := strings.Cut(path, "/$"); operator == "max" || operator == "min" {
			it.Fields[field] = append(it.Fields[field], values...)
			delete(it.Fields, path)
		}
	}
	if line.Value != nil {
		it.Fields[""] = []string{nameOf(*line.Value)}
	}
	// A document's line has no "doc" if there is nothing to import, and its note then speaks of fields.
	it.Docs = line.Doc != nil || strings.Contains(line.Note, "or some of its fields")
	return record.Line{Item: it, Note: line.Note}, err
}
