package causal_test

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
)

// A depot is one whose keys hold plain values.
type depot struct{ *causaltest.Depot }

func newDepot(member causal.MemberID) *depot { return &depot{causaltest.NewDepot(member)} }

func (d *depot) values(key string) (values []string) {
	for _, v := range d.Records[key].Siblings() {
		values = append(values, string(v.Value))
	}
	slices.Sort(values)
	return values
}

var keys = []string{"axle", "brake"}
