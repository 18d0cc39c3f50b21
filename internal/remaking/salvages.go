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
	// Lost are the folders' edits that its member lacked. Another may have them.
	Lost causal.DotSet `json:"lost,omitempty"`
	// After covers the receipts that its member had.
	After causal.Clock `json:"after,omitempty"`
}

// Encode returns the receipt's value.
func (s Salvage) Encode() []byte {
	value, _ := json.Marshal(s) // it always has a JSON form
	return value
}

// ParseSalvage reads a receipt's value. One that cannot be read has entered nothing.
func ParseSalvage(value []byte) (s Salvage) {
	_ = json.Unmarshal(value, &s)
	return s
}

// Salvages are receipts, by their dots.
type Salvages map[causal.Dot]Salvage

// ParseSalvages reads the versions of SalvagesKey.
func ParseSalvages(receipts []causal.Version) Salvages {
	all := Salvages{}
	for _, v := range receipts {
		all[v.Dot] = ParseSalvage(v.Value)
	}
	return all
}

// Rivals returns the dots of the receipts whose salvages may have made the same writes again as one has.
// Of two such salvages neither knew of the other.
func (all Salvages) Rivals(dot causal.Dot, own Salvage) (rivals []causal.Dot) {
	for d, other := range all {
		shared := slices.ContainsFunc(other.Entered, func(o causal.Origin) bool { return slices.Contains(own.Entered, o) })
		if shared && d != dot && !own.After.Covers(d) && !other.After.Covers(dot) {
			rivals = append(rivals, d)
		}
	}
	return rivals
}
