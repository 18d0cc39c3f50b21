//go:build unported

package api

func TestAContextOfThousandsOfSiblingsFitsInAHeader(t *testing.T) {
	d := running(t)
	dot := func(i int) causal.Dot {
		return causal.Dot{Origin: causal.NewOrigin(2, uint64(i%600)), Counter: 1<<32 + uint64(i)}
	}
	seen := make(causal.Context, 3000)
	for i := range seen {
		seen[i].Dot = dot(i)
		for j := range causal.AncestorsMax {
			seen[i].Ancestors = append(seen[i].Ancestors, causal.Ancestor{Marked: causal.Marked{Dot: dot(len(seen)*(j+1) + i)}})
		}
	}
	slices.SortFunc(seen, func(a, b causal.Seen) int { return a.Dot.Compare(b.Dot) })
	d.put("hot", "merged", contextHeader, string(d.id.Signer().AppendContext(nil, "hot", seen)))
}

