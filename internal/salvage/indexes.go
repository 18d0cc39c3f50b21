package salvage

import (
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/view/index"
)

// indexEdits returns those that declare or delete an index as the folders have. An index grants nothing, so it is entered as a value is.
func (k *record) indexEdits(mine *held) (edits []causal.Edit, _ error) {
	if why, err := k.doubt(mine); err != nil {
		return nil, err
	} else if why != "" {
		k.warn("the index %s was left out, since %s: check it, and declare or delete it again", strings.TrimPrefix(k.key, index.DeclarationPrefix), why)
		return nil, nil
	}
	err := k.edits(mine, func(e causal.Edit) error {
		e.Value, e.Author = slices.Clone(e.Value), strings.Clone(causal.ParseByline(e.Author).Name)
		edits = append(edits, e)
		return nil
	})
	return edits, err
}
