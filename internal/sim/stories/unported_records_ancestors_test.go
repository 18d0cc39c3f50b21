//go:build unported

package stories

func TestADeleteHidesTheValuesBeforeTheOneThatWasReadAtAThirdDepot(t *testing.T) {
	for _, overwrites := range []int{2, causal.AncestorsMax, 3 * causal.AncestorsMax} {
		t.Run(fmt.Sprint(overwrites), func(t *testing.T) {
			t.Parallel()
			deleteAheadOfAnOldValue(t, 0, overwrites)
		})
	}
}

func TestADeleteHidesAValueFromTheMiddleOfALongLine(t *testing.T) {
	t.Parallel()
	deleteAheadOfAnOldValue(t, 2*causal.AncestorsMax, 2*causal.AncestorsMax)
}

var longPasts = map[string]past{
	"a line with no room": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		overwrite(a, causal.LineMax+1, key)
		return readAt(c, a, b, wagon)
	}},
	"a writer who never reads": {wagon, firstValue, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		return overwrite(a, causal.LineMax+1, key)
	}},
	"a wide record": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		overwrite(a, 3, wideValue)
		return readAt(c, a, b, wagon)
	}},
	"a conflict of many": {wagon, firstValue, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for i := range 2 * causal.AncestorsMax {
			a.Put(wagon, key(i), causal.Context{})
		}
		overwrite(a, 2, key)
		return readAt(c, a, b, wagon)
	}},
	"a field's line with no room": {document.Prefix + wagon, func(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, causal.Context{}) }, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for i := range causal.LineMax + 1 {
			a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), a.Doc(wagon).Context)
		}
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a field whose writer never reads": {document.Prefix + wagon, func(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, causal.Context{}) }, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		seen := a.Doc(wagon).Context
		for i := range causal.LineMax + 1 {
			seen = a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), seen)
		}
		return seen
	}},
	"a counter that has been set": {document.Prefix + wagon, countPads, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a counter that the tablet has set": {document.Prefix + wagon, countPads, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
		return a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
	}},
	"a counter that has gone on and been set": {document.Prefix + wagon, countPads, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		countPads(a)
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		return readAt(c, a, b, document.Prefix+wagon)
	}},
}

// deleteOrBeRefused has a tablet delete a record at a depot that is cut off. It reports whether that was made. If not, nothing has changed, and the depot takes other writes.
func deleteOrBeRefused(c *sim.Cluster, m *sim.Member, key string, seen causal.Context) (made bool) {
	before := m.Clock()
	_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: key, Delete: true, Context: seen}}})
	if !errors.Is(err, causal.ErrTooFarAhead) {
		c.Must(err)
		return true
	}
	check(c, before.CoversAll(m.Clock()), "the refusal has made an edit")
	m.Put("shed", "open", m.Put("shed", "shut", causal.Context{}))
	return false
}

// Only the generations that a depot lacks count, however long the record's past.
func TestADepotThatLacksOnlyTheLastValuesOfALongLineTakesAWriteOverThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, pinned, away := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, away) // so nothing is stable
		overwrite(a, 2*causal.LineMax, key)
		c.Converge(a, b, pinned)
		isolate(c, pinned)
		overwrite(a, causal.LineMax, key)
		pinned.Put(wagon, "fit", readAt(c, a, b, wagon))
		pinned.Want(wagon, "fit")
	})
}

func TestARecoveredWriteHidesTheValueBeforeAWholeLineThatWasLost(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Ancestors4", `"pad worn"`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			b.Put(wagon, "pad worn", causal.Context{})
			settle(c)
			isolate(c, a)
			var lost [][]byte
			for range causal.LineMax + 1 {
				lost = append(lost, noise()[:32])
				a.Put(wagon, string(lost[len(lost)-1]), a.Get(wagon).Context)
			}
			a.Put(wagon, "fit", a.Get(wagon).Context)
			a.PowerCut()
			for _, value := range lost {
				flipEntryWith(c, a, value)
			}
			c.Heal()
			a.Start()
			c.Await("it to answer", 100, a.Node().Ready)
			c.Converge()
			b.Want(wagon, "fit")
		})
	})
}

func TestADeleteThatCannotHideEveryOlderValueIsRefusedUntilTheEditsHaveCome(t *testing.T) {
	for name, p := range longPasts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				settle(c)
				isolate(c, pinned)
				p.old(a)
				c.Converge(a, b, behind)
				isolate(c, behind)
				seen := p.later(c, a, b)
				made := deleteOrBeRefused(c, pinned, p.key, seen)

				c.Net.Mend(pinned, behind)
				c.Converge(pinned, behind)
				item, err := pinned.Get(p.key).Whole()
				c.Must(err)
				check(c, !made || !item.Exists(), "the tablet has deleted the record, and is shown an older value")

				c.Heal()
				c.Converge()
				check(c, made || deleteOrBeRefused(c, pinned, p.key, seen), "it is refused though the edits have come")
				check(c, !pinned.Get(p.key).Exists(), "the record is still there")
			})
		})
	}
}

// A stable version has no line, since every member has it. One that has expired does not, and may not know.
func TestAnExpiredDepotRefusesADeleteOfAValueThatIsStableWithoutIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		firstValue(a)
		settle(c)
		isolate(c, away)
		overwrite(a, 2, key)
		c.Await("those edits to be stable", 200, func() bool { return b.Watermark().CoversAll(a.Clock()) })
		check(c, !deleteOrBeRefused(c, away, wagon, b.Get(wagon).Context), "it is deleted, and shows %q", away.Values(wagon))
		away.Delete(wagon, away.Get(wagon).Context)
		away.Want(wagon)
	})
}

// The price of R29. The promise is that a context is good at any member, and that one which is cut off takes writes.
func TestADepotThatIsCutOffTakesAnyContext(t *testing.T) {
	pasts := map[string]past{"a counter that has gone on": {document.Prefix + wagon, countPads, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		countPads(a)
		return readAt(c, a, b, document.Prefix+wagon)
	}}}
	for _, name := range []string{"a wide record", "a line with no room", "a conflict of many"} {
		pasts[name] = longPasts[name]
	}
	for name, p := range pasts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bugtest.ExpectFailure(t, "Ancestors5", "the context is refused", func(t *testing.T) { takenWhileCutOff(t, p) })
		})
	}
}

// takenWhileCutOff deletes a record at a depot that has only its old value.
func takenWhileCutOff(t *testing.T, p past) {
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, cutOff := abc(c)
		p.old(a)
		settle(c)
		isolate(c, cutOff)
		check(c, deleteOrBeRefused(c, cutOff, p.key, p.later(c, a, b)), "the context is refused")
		check(c, !cutOff.Get(p.key).Exists(), "the tablet has deleted the record, and is shown an older value")
		c.Heal()
		c.Converge()
		check(c, !a.Get(p.key).Exists(), "the record is back")
	})
}

