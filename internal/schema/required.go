package schema

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
)

// Required returns, in order, the top-level fields that a schema requires of every document. It follows allOf, and
// references by JSON Pointer. It compiles nothing, so it is cheap for any schema.
func Required(text []byte) (names []string) {
	var root any
	_ = json.Unmarshal(text, &root) // it was checked when it was declared
	followed := map[string]bool{}
	var visit func(node any)
	visit = func(node any) {
		keywords, _ := node.(map[string]any)
		required, _ := keywords["required"].([]any)
		for _, name := range required {
			if name, ok := name.(string); ok {
				names = append(names, name)
			}
		}
		parts, _ := keywords["allOf"].([]any)
		for _, part := range parts {
			visit(part)
		}
		if ref, _ := keywords["$ref"].(string); strings.HasPrefix(ref, "#/") && !followed[ref] {
			followed[ref] = true
			visit(lookUp(root, ref[len("#/"):]))
		}
	}
	visit(root)
	slices.Sort(names)
	return slices.Compact(names)
}

var tokenUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

// lookUp returns what the tokens of a JSON Pointer lead to, or nil.
func lookUp(node any, tokens string) any {
	for token := range strings.SplitSeq(tokens, "/") {
		list, _ := node.([]any)
		if i, err := strconv.Atoi(token); err == nil && i >= 0 && i < len(list) {
			node = list[i]
		} else {
			members, _ := node.(map[string]any)
			node = members[tokenUnescaper.Replace(token)]
		}
	}
	return node
}
