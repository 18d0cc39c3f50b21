package document

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
)

// spelledBytes ends a patch that Spell makes, well short of the largest value.
const spelledBytes = 64 << 10

// A Setting is what a patch has at one path.
type Setting struct {
	Path string
	JSON jsontext.Value
}

// Removals returns the settings that remove some fields.
func Removals(paths []string) (settings []Setting) {
	for _, path := range paths {
		settings = append(settings, Setting{path, jsontext.Value("null")})
	}
	return settings
}

// IncrementBetween returns the setting that takes the running sum at a path from one amount to another.
func IncrementBetween(path string, from, to causal.Amount) Setting {
	amount := bigOf(to, new(big.Int))
	return Setting{path, fmt.Appendf(nil, `{"$inc":%s}`, amount.Sub(amount, bigOf(from, new(big.Int))))}
}

// Spell returns patches that make some settings, in order. It begins another where one is long, or has that path already.
func Spell(settings []Setting) (patches [][]byte, _ error) {
	for len(settings) > 0 {
		root := map[string]any{}
		for bytes := 0; len(settings) > 0 && bytes < spelledBytes && settings[0].addTo(root); settings = settings[1:] {
			bytes += len(settings[0].Path) + len(settings[0].JSON)
		}
		patch, err := json.Marshal(root, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
		if err != nil {
			return nil, err
		}
		patches = append(patches, patch)
	}
	return patches, nil
}

// addTo reports false, and changes nothing, if the object has a setting at s's path, above it or inside it.
func (s Setting) addTo(object map[string]any) bool {
	names := slices.Collect(jsontext.Pointer(s.Path).Tokens())
	for i, name := range names {
		if last := i == len(names)-1; object[name] == nil && last {
			object[name] = s.JSON
			return true
		} else if object[name] == nil {
			object[name] = map[string]any{}
		}
		if object, _ = object[name].(map[string]any); object == nil {
			break
		}
	}
	return len(names) == 0 // no patch sets the document itself
}

// PathsTaken returns the paths of the live parts that a cut would take from a version, whose value is decoded.
func PathsTaken(v causal.Version, bans causal.Bans, cut causal.Cut) (paths []string, _ error) {
	parsed, err := parseVersion(v, bans)
	if err != nil {
		return nil, err
	}
	for _, p := range parsed.parts {
		if p.path != "" && cut.Takes(p.number) { // the marker of an empty document is no field
			paths = append(paths, p.path)
		}
	}
	return paths, nil
}

// Extremes returns the paths at which a patch has a $max or a $min.
func Extremes(patch []byte) (paths []string) {
	fields, _, _ := parsePatch(patch) // one that cannot be parsed has none
	for _, f := range fields {
		if f.isExtreme() {
			paths = append(paths, f.path)
		}
	}
	return paths
}

// Increments returns what a patch adds at each path.
func Increments(patch []byte) (map[string]int64, error) {
	parser := patchParsers.Get().(*patchParser)
	defer parser.release()
	if _, err := parser.parse(patch); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrUnparsable, err)
	}
	added := map[string]int64{}
	for _, f := range parser.fields {
		if f.kind == kindIncrement {
			added[f.path] = f.amount
		}
	}
	return added, nil
}

// Removers says who has removed what, by one document's patches.
type Removers map[causal.Scope]remover

type remover struct {
	author string
	// stands says that nothing has been written there since, so that a later null finds nothing to remove.
	stands bool
}

// Add notes the next patch, which is nil for a delete.
func (r Removers) Add(author string, patch []byte) error {
	if patch == nil {
		patch = []byte("null")
	}
	fields, _, err := parsePatch(patch)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrUnparsable, err)
	}
	for _, f := range fields { // which include each object on the way to a value
		at, inside := causal.Scope{Path: f.path}, causal.Scope{Path: f.path, Inside: true}
		if was, has := r[at]; f.kind == kindNull && !was.stands {
			r[at] = remover{author, true}
		} else if f.kind != kindNull && has {
			r[at] = remover{author: was.author}
		}
		if was, has := r[inside]; (f.kind == kindNull || f.kind == kindValue) && !was.stands {
			r[inside] = remover{author, true}
		} else if f.kind != kindNull && f.kind != kindValue && has {
			r[inside] = remover{author: was.author}
		}
	}
	return nil
}

// Of returns the author of the null at a path, or else of the nearest null or value above it.
func (r Removers) Of(path string) (author string, known bool) {
	found, known := r[causal.Scope{Path: path}]
	for !known && path != "" {
		path = parent(path)
		found, known = r[causal.Scope{Path: path, Inside: true}]
	}
	return found.author, known
}

// Cleared reports whether any patch has had a null or a plain value at a path, or above it.
func (r Removers) Cleared(path string) bool {
	_, removed := r.Of(path)
	_, replaced := r[causal.Scope{Path: path, Inside: true}]
	return removed || replaced
}

// An Outline has the paths of some fields, as true if another lies inside, and of the objects around them.
type Outline map[string]bool

// Add notes a field.
func (o Outline) Add(path string) {
	if _, has := o[path]; !has {
		o[path] = false
	}
	for path != "" {
		path = parent(path)
		o[path] = true
	}
}

// Nulls returns where a patch that leaves these fields has its nulls, if it removes the values at some paths.
// An object of which nothing stays is removed whole, and one of which something does is not removed.
func (o Outline) Nulls(removed []string) (paths []string) {
	for _, path := range removed {
		for parent(path) != "" {
			if _, stays := o[parent(path)]; stays {
				break
			}
			path = parent(path)
		}
		if !o[path] {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
