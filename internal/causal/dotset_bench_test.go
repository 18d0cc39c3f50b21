package causal

import "testing"

// BenchmarkUnion adds a record's few ranges to those that a context lists for some tens of origins.
func BenchmarkUnion(b *testing.B) {
	var listed DotSet
	for member := range MemberID(40) {
		listed = append(listed, UpTo(Dot{NewOrigin(15*member+1, 1), 1000}))
	}
	shown := DotSet{UpTo(Dot{NewOrigin(7, 1), 5}), UpTo(Dot{NewOrigin(311, 1), 5})}
	for b.Loop() {
		listed.Union(shown)
	}
}
