//go:build unported

package stories

// Each member that takes the same write sees a replacement, and each adds a sibling.
func TestOneWriteSentToEveryDepotCannotGrowAKeyForEver(t *testing.T) {
	t.Parallel()
	const limit = 8
	for replaced, most := range map[int]int{1: limit + 2, 2: 3 * 2 * limit} {
		sim.Run(t, sim.Config{Members: 3, MaxSiblings: limit}, func(c *sim.Cluster) {
			a := c.Members[0]
			for range limit / 2 {
				a.Put(photo, "first", causal.Context{})
			}
			for i := range 100 {
				c.Converge()
				var seen causal.Context
				for all := a.Get(photo).Context; len(seen) < replaced; {
					seen = append(seen, all[(i+len(seen))%len(all)])
				}
				for _, m := range c.Members {
					c.Partition(m)
				}
				for _, m := range c.Members {
					_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: photo, Value: []byte("again"), Context: seen}}})
					check(c, err == nil || errors.Is(err, replica.ErrTooManySiblings), "%s answered: %v", m, err)
				}
				c.Heal()
			}
			c.Converge()
			values := a.Values(photo)
			check(c, len(values) > limit && len(values) <= most, "replacing %d at a time left %d siblings: %.50s", replaced, len(values), strings.Join(values, " "))
			a.Put(photo, "chosen", a.Get(photo).Context)
			a.Want(photo, "chosen")
		})
	}
}

