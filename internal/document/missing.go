package document

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// Missing returns the paths of those of some top-level fields that the document lacks. The names are in order.
// A field that is in conflict is there. Nothing is missing if there is no document, or if the view is partial.
func (v View) Missing(names []string) (paths []string) {
	if len(names) == 0 || v.JSON == nil || v.Partial {
		return nil
	}
	present := make([]bool, len(names))
	for name := range Members(v.JSON) {
		if i, found := slices.BinarySearch(names, name); found {
			present[i] = true
		}
	}
	for i, name := range names {
		if !present[i] {
			path := string(jsontext.Pointer("").AppendToken(name))
			if !slices.ContainsFunc(v.Conflicts, func(c Conflict) bool { return c.Path == path }) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}
