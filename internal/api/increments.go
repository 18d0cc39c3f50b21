package api

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// A number that is written to a counter adds to the increments that its site has yet to get. So an export
// names those that went into its totals, and an import asks whether its site lacks any of them.
// They are spelled as the cluster's tag and then their dots, with spaces between.

func clusterTag(cluster string) string {
	sum := sha256.Sum256([]byte(cluster))
	return hex.EncodeToString(sum[:6])
}

// increments writes that member of a document's item.
func (a *answer) increments(dots []causal.Dot) {
	if a.incrementsOf == "" || len(dots) == 0 {
		return
	}
	a.raw(`,"increments":"`).raw(a.incrementsOf)
	for i := 0; i < len(dots) && a.spill(); i++ {
		a.buf = dots[i].AppendString(append(a.buf, ' '))
	}
	a.raw(`"`)
}

// lackingIncrements returns the keys of the documents of which this site has yet to get a named increment.
// Another cluster's never come.
func (c *call) lackingIncrements(docs []replica.Item, named []string, delivered causal.Cover) (keys []string) {
	hasHad := func(dot causal.Dot) bool { // its record may have been given up since
		return delivered.Covers(dot) || c.node != nil && c.node.Parent().HasMade(dot)
	}
	for i, text := range named {
		tag, dots, _ := strings.Cut(text, " ")
		if tag != c.clusterTag {
			continue
		}
		for spelled := range strings.FieldsSeq(dots) {
			if dot, err := causal.ParseDot(spelled); err != nil || !docs[i].Document.HasIncrement(dot) && !hasHad(dot) {
				keys = append(keys, clientKey(docs[i].Key))
				break
			}
		}
	}
	return keys
}
