package traffic

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"depotledger.example/depot/internal/lab/check/history"
)

// A field is one that every document of the check may have.
type field struct {
	path string
	kind fieldKind
	sign int64 // of all that is added to a counter
}

type fieldKind int

const (
	// A register holds the text of the write that set it.
	register fieldKind = iota
	// A set has an element for each write that added one, named by that write's number.
	set
	// A counter is a sum in which each write has a digit of its own. See digits.
	counter
)

var fields = []field{
	{"/brakes/pads/left", register, 0},
	{"/brakes/type", register, 0},
	{"/brakes/used", counter, -1},
	{"/note", register, 0},
	{"/parts", set, 0},
	{"/status", register, 0},
	{"/stock", counter, 1},
}

// within reports whether f is the field at path, or is inside the object there.
func (f field) within(path string) bool { return strings.HasPrefix(f.path+"/", path+"/") }

// textOf returns what a write puts in a register.
func textOf(id history.WriteID) string {
	return fmt.Sprintf("%d:%08x", id, crc32.ChecksumIEEE(valueOf(id)))
}

// digitBits leaves room to see that a write has counted twice, or three times.
const digitBits, digitsMax = 2, 31

// digits gives each write to a counter a different power of four, so that a total says how often each has counted.
type digits struct {
	mu     sync.Mutex
	owners map[string][]history.WriteID
}

// take returns the amount for a write, unless the counter has no digit left.
func (d *digits) take(key string, id history.WriteID) (amount int64, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := len(d.owners[key])
	if n == digitsMax {
		return 0, false
	}
	d.owners[key] = append(d.owners[key], id)
	return 1 << (digitBits * n), true
}

// count raises times to how often each write is in a total. What no write explains is counted as write zero.
func (d *digits) count(key string, total int64, times map[history.WriteID]int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, id := range d.owners[key] {
		times[id], total = max(times[id], total&(1<<digitBits-1)), total>>digitBits
	}
	if total != 0 {
		times[0] = 1
	}
}

// wireDocument is the part of an answer that only a document has.
type wireDocument struct {
	Doc       json.RawMessage `json:"doc"`
	Conflicts json.RawMessage `json:"conflicts"`
	Sources   []struct {
		Path   string `json:"path"`
		Member string `json:"member"`
		Author string `json:"author"`
	} `json:"sources"`
}

func (w wireDocument) exists() bool     { return len(w.Doc) > 0 && string(w.Doc) != "null" }
func (w wireDocument) conflicted() bool { return len(w.Conflicts) > len("[]") }

type wireValue struct {
	Value  json.RawMessage `json:"value"`
	Member string          `json:"member"`
	Author string          `json:"author"`
}

// leaves returns the values at each path that is not an object, with their members where the answer names them.
func (w wireDocument) leaves() (map[string][]wireValue, error) {
	leaves := map[string][]wireValue{}
	var walk func(path string, value json.RawMessage)
	walk = func(path string, value json.RawMessage) {
		var object map[string]json.RawMessage
		if json.Unmarshal(value, &object) != nil {
			leaves[path] = []wireValue{{Value: value}}
		}
		for name, inner := range object {
			walk(path+"/"+name, inner)
		}
	}
	walk("", w.Doc)
	for _, source := range w.Sources {
		if leaves[source.Path] != nil {
			leaves[source.Path][0].Member, leaves[source.Path][0].Author = source.Member, source.Author
		}
	}
	var conflicts []struct {
		Path   string      `json:"path"`
		Values []wireValue `json:"values"`
	}
	err := json.Unmarshal(w.Conflicts, &conflicts)
	for _, c := range conflicts {
		if leaves[c.Path] != nil || len(c.Values) < 2 {
			return nil, fmt.Errorf("%s is a conflict, but has a winner or only one value", c.Path)
		}
		leaves[c.Path] = c.Values
	}
	return leaves, err
}

// decodeDocument returns an item for every field, present or not.
func (d *digits) decodeDocument(w wireItem) ([]history.Item, basis, error) {
	leaves, err := w.leaves()
	if err != nil {
		return nil, basis{}, err
	}
	var items []history.Item
	b := basis{key: w.Key, context: w.Context, fields: map[string]basis{}}
	paths := slices.Sorted(maps.Keys(leaves))
	for _, f := range fields {
		item := history.Item{Key: history.FieldKey(w.Key, f.path), DocumentSum: crc32.ChecksumIEEE(slices.Concat(w.Doc, w.Conflicts))}
		for _, path := range paths {
			if name, inside := strings.CutPrefix(path, f.path+"/"); inside && f.kind == set {
				item.Siblings = append(item.Siblings, element(name, leaves[path]))
				delete(leaves, path)
			}
		}
		if f.kind != set {
			item.Siblings = d.siblings(f, item.Key, leaves[f.path])
			delete(leaves, f.path)
		}
		var saw []history.WriteID
		for _, sibling := range item.Siblings {
			saw = append(saw, sibling.Write)
		}
		items, b.fields[f.path] = append(items, item), basis{saw: saw, elements: saw}
	}
	if len(leaves) > 0 {
		return nil, basis{}, errors.New("a field that no client wrote")
	}
	return items, b, nil
}

func element(name string, values []wireValue) history.Sibling {
	id, err := strconv.ParseUint(name, 10, 64)
	if err != nil || len(values) != 1 || string(values[0].Value) != "true" {
		id = 0
	}
	return history.Sibling{Write: history.WriteID(id), Member: values[0].Member, Author: values[0].Author}
}

// siblings returns the writes that the values of a register or a counter show. A counter has
// several values if it was set concurrently, and then each has the same increments in it.
func (d *digits) siblings(f field, key string, values []wireValue) (siblings []history.Sibling) {
	times := map[history.WriteID]int64{}
	for _, v := range values {
		if f.kind == register {
			number, _, _ := strings.Cut(strings.Trim(string(v.Value), `"`), ":")
			id, _ := strconv.ParseUint(number, 10, 64)
			if string(v.Value) != strconv.Quote(textOf(history.WriteID(id))) {
				id = 0
			}
			siblings = append(siblings, history.Sibling{Write: history.WriteID(id), Member: v.Member, Author: v.Author})
		} else if total, err := strconv.ParseInt(string(v.Value), 10, 64); err == nil {
			d.count(key, f.sign*total, times)
		} else {
			times[0] = 1
		}
	}
	for _, id := range slices.Sorted(maps.Keys(times)) {
		siblings = append(siblings, slices.Repeat([]history.Sibling{{Write: id}}, int(times[id]))...)
	}
	return siblings
}
