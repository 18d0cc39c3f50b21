//go:build unported

package stories

func TestAWriterThatCannotReadIsNotShownWhereARunningSumOverflows(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		probe := func(key string, sum int) (noteBytes int) {
			a.Patch(key, fmt.Sprintf(`{"n":{"$inc":%d}}`, sum), causal.Context{})
			op := replica.Op{Key: document.Prefix + key, Value: []byte(`{"n":{"$inc":9223372036854775707}}`), Blind: true, WriteOnly: true}
			return len(a.Write(op)[0].Context[0].Note)
		}
		check(c, probe("low", 100) == probe("high", 101), "its context tells a sum of 100 from one of 101")
		c.Converge()
		b.WantDoc("high", `{"n":9223372036854775808}`)
	})
}

// The second patch overtakes the first, and so can only describe what it replaces. The first stays in the record until it is collapsed.
func TestATagOutlastsTheCollapseOfAPatchThatHasNothingLeft(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, d := abc(c)
		c.Partition(a)
		a.Patch(padStock, `{"pads":1}`, causal.Context{})
		b.Patch(padStock, `{"pads":2}`, a.Doc(padStock).Context)
		c.Converge(b, d)
		c.Partition(b) // so that the first patch cannot be stable before it has been read
		c.Net.Mend(a, d)
		c.Converge(a, d)
		before := d.Doc(padStock)
		check(c, len(before.Context) == 2, "the first patch has gone too soon")
		c.Heal()
		c.Converge()
		for range 60 {
			time.Sleep(time.Second)
			d.Doc(padStock)
		}
		check(c, len(d.Doc(padStock).Context) == 1, "the first patch has not been collapsed away")
		want, _ := before.Tag()
		for _, m := range c.Members {
			got, _ := m.Doc(padStock).Tag()
			check(c, got == want, "the tag has changed with no write")
		}
	})
}

