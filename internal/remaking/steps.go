package remaking

import (
	"encoding/json"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// A Step is one version of a stream's receipt.
type Step struct {
	Dot  causal.Dot `json:"dot"`
	Made uint64     `json:"made"`
}

// Steps returns those of a receipt's siblings.
func Steps(receipts []causal.Version) (steps []Step) {
	for _, v := range receipts {
		if s := (Step{Dot: v.Dot}); json.Unmarshal(v.Value, &s) == nil {
			steps = append(steps, s)
		}
	}
	return steps
}

// StepIn returns the receipt that ends a batch, its stream, and the receipts that it replaces. The stream is zero if there is none.
func StepIn(b *causal.Batch) (stream causal.Origin, own Step, replaced []Step) {
	last := len(b.Edits) - 1
	if last < 0 || !strings.HasPrefix(b.Edits[last].Key, ReceiptPrefix) {
		return 0, Step{}, nil
	}
	var r struct {
		Made  uint64 `json:"made"`
		Joins []Step `json:"joins"`
	}
	e := &b.Edits[last]
	if json.Unmarshal(e.Value, &r) != nil || r.Made == 0 {
		return 0, Step{}, nil
	} else if len(e.Awaits) == 1 {
		r.Joins = []Step{{e.Awaits[0].Dot, r.Made - 1}}
	}
	return LastMade(e.Key, nil).Origin, Step{b.Dot(last), r.Made}, r.Joins
}
