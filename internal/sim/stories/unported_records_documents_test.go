//go:build unported

package stories

// The tablet's own patches would crowd the old value out of its line.
func TestAPatchsContextKeepsWhatItsReplicaNeverHadHoweverOftenItIsUsed(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		york, crewe, leeds := abc(c)
		settle(c)
		isolate(c, crewe)
		york.Patch(wagon, `{"status":"old"}`, causal.Context{})
		c.Converge(york, leeds)
		isolate(c, york)
		york.Delete(document.Prefix+wagon, york.Doc(wagon).Context)
		seen := york.Doc(wagon).Context
		for range 2 * causal.AncestorsMax {
			seen = crewe.Patch(wagon, `{"pads":"new"}`, seen)
		}
		c.Net.Mend(crewe, leeds)
		c.Converge(crewe, leeds)
		leeds.Patch(wagon, `{"status":"new"}`, seen)
		leeds.WantDoc(wagon, `{"pads":"new","status":"new"}`)
	})
}

// The delete has as many parents as a line has room for, so no line of the tablet's own has them all.
func TestAPatchsContextRemembersAValueWhoseDeleteHasNotComeHoweverOftenItIsUsed(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		york, crewe, _ := abc(c)
		var renewed []string
		for i := range causal.AncestorsMax {
			york.Patch(wagon, fmt.Sprintf(`{"axle%02d":"old"}`, i), causal.Context{})
			renewed = append(renewed, fmt.Sprintf(`"axle%02d":"new"`, i))
		}
		settle(c)
		isolate(c, crewe)
		york.Delete(document.Prefix+wagon, york.Doc(wagon).Context)
		seen := york.Doc(wagon).Context
		for range 2 * causal.AncestorsMax {
			seen = crewe.Patch(wagon, `{"pads":"new"}`, seen)
		}
		check(c, len(seen) <= 2, "the context has grown to %d versions", len(seen))
		crewe.Patch(wagon, "{"+strings.Join(renewed, ",")+"}", seen)
		crewe.WantDoc(wagon, "{"+strings.Join(renewed, ",")+`,"pads":"new"}`)
	})
}

