//go:build unported

package stories

// The first life's set replaced a sum whose dot the second has given to another increment.
func TestASetOverOneOfALostLifeSparesTheIncrementsOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a)
		a.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
		a.Patch(wagon, `{"km":7}`, a.Doc(wagon).Context)
		seen := a.Doc(wagon).Context
		a.Revert(snapshot)
		a.Patch(wagon, `{"km":{"$inc":20}}`, causal.Context{})
		mend(c)
		refusesSet(c, b, seen, causal.ErrTooFarAhead)
	})
}

// The depot lacks every edit but the first, and the context names them all.
func TestADepotThatIsCutOffTakesAContextThatSaysAllThatItReplaces(t *testing.T) {
	for name, p := range map[string]past{
		"a counter that has been set":       longPasts["a counter that has been set"],
		"a counter that the tablet has set": longPasts["a counter that the tablet has set"],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			takenWhileCutOff(t, p)
		})
	}
}

// The third depot has neither the patch nor what that cut.
func TestAContextOfAPatchThatWasMadeAheadIsTakenAtAThirdDepot(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Ancestors5", "the context is refused", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, cutOff := abc(c)
			check(c, deleteOrBeRefused(c, b, document.Prefix+wagon, patchAhead(c, a, cutOff)), "the context is refused")
		})
	})
}

// The tablet's set has gone from the record, so its next answer has that only as an ancestor, without its offset.
func TestAPatchsContextDoesNotLoseTheSetBeforeIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, cutOff := abc(c)
		countPads(a)
		settle(c)
		isolate(c, cutOff)
		seen := a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		countPads(a)
		a.Patch(wagon, `{"pads":200}`, a.Doc(wagon).Context)
		seen = a.Patch(wagon, `{"status":"fit"}`, seen)
		made := deleteOrBeRefused(c, cutOff, document.Prefix+wagon, seen)
		check(c, !made || !cutOff.Get(document.Prefix+wagon).Exists(), "the tablet has deleted the document, and is shown increments that it had replaced")
	})
}

// The first patch at b was made ahead, so its line ends there. Format 1 cannot say that of an ancestor, which passes for a first value.
func TestADeleteLeavesNoValueFromBeforeAnAncestorThatWasMadeAhead(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		settle(c)
		isolate(c, b)
		firstStatus(a)
		c.Converge(a, third)
		b.Patch(wagon, `{"status":"pad ordered"}`, a.Doc(wagon).Context)
		b.Patch(wagon, `{"status":"pad replaced"}`, b.Doc(wagon).Context)
		made := deleteOrBeRefused(c, third, document.Prefix+wagon, b.Doc(wagon).Context)
		check(c, !made || !third.Get(document.Prefix+wagon).Exists(), "the tablet has deleted the document, and is shown an older value")
	})
}

// Longer lines would name all of these pasts, but had good batches refused (Ancestors10).
func TestADepotThatIsCutOffTakesAContextWithABroadPast(t *testing.T) {
	const doc = document.Prefix + wagon
	for name, p := range map[string]past{
		"many conflicts": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
			for range 6 {
				seen := a.Get(wagon).Context
				for i := range 18 {
					a.Put(wagon, key(i), seen)
				}
				overwrite(a, 1, key)
			}
			return readAt(c, a, b, wagon)
		}},
		"many fields": {doc, firstStatus, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
			for i := range 400 {
				a.Patch(wagon, fmt.Sprintf(`{"status%.*s":%d}`, i%8, "abcdefg", i), a.Doc(wagon).Context)
			}
			return readAt(c, a, b, doc)
		}},
		"a field whose writer never reads": {doc, firstStatus, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
			seen := a.Doc(wagon).Context
			for i := range 100 {
				seen = a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), seen)
			}
			return seen
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bugtest.ExpectFailure(t, "Ancestors5", "the context is refused", func(t *testing.T) { takenWhileCutOff(t, p) })
		})
	}
}

