package remaking

import (
	"encoding/json"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// SalvagesKey has a receipt for each salvage that has written. That is the first edit of its batch.
const SalvagesKey = roster.Prefix + "~salvaged"

// A Salvage is the value of such a receipt.
type Salvage struct {
	// Entered are the origins whose lost writes it has made again.
	Entered []causal.Origin `json:"entered,omitempty"`
	// After covers the receipts that its member had.
	After causal.Clock `json:"after,omitempty"`
}

// Encode returns the receipt's value.
func (s Salvage) Encode() []byte {
	value, _ := json.Marshal(s) // it always has a JSON form
	return value
}

// RivalSalvages returns the dots of the receipts whose salvages may have made the same writes again as one has.
// Of two such salvages neither knew of the other.
func RivalSalvages(of causal.Version, receipts []causal.Version) (rivals []causal.Dot) {
	var own Salvage
	_ = json.Unmarshal(of.Value, &own) // one that cannot be read has entered nothing
	for _, v := range receipts {
		var other Salvage
		_ = json.Unmarshal(v.Value, &other)
		shared := slices.ContainsFunc(other.Entered, func(o causal.Origin) bool { return slices.Contains(own.Entered, o) })
		if shared && v.Dot != of.Dot && !own.After.Covers(v.Dot) && !other.After.Covers(of.Dot) {
			rivals = append(rivals, v.Dot)
		}
	}
	return rivals
}
