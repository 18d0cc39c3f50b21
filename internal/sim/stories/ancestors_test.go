package stories

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// deleteAheadOfAnOldValue has a tablet read a record's last value at b, and delete it at a depot that is cut off and has had none.
// That depot then links with one that has only the value from so many overwrites before, which must not come to be shown.
func deleteAheadOfAnOldValue(t *testing.T, earlier, overwrites int) {
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		var seen causal.Context
		for i := range earlier {
			seen = a.Put(wagon, key(i), seen)
		}
		seen = a.Put(wagon, "pad worn", seen)
		c.Converge(a, b, behind)
		isolate(c, behind)
		for i := range overwrites {
			if seen = a.Put(wagon, key(i), seen); i%3 == 2 { // so that b reads some of its changes at a time
				c.Converge(a, b)
				b.Get(wagon)
			}
		}
		c.Converge(a, b)
		pinned.Delete(wagon, b.Get(wagon).Context)
		pinned.Want(wagon)

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		pinned.Want(wagon)
	})
}

func TestADeleteHidesTheValuesBeforeTheOneThatWasReadAtAThirdDepot(t *testing.T) {
	for _, overwrites := range []int{2, causal.AncestorsMax, 3 * causal.AncestorsMax} {
		t.Run(fmt.Sprint(overwrites), func(t *testing.T) {
			t.Parallel()
			deleteAheadOfAnOldValue(t, 0, overwrites)
		})
	}
}

func TestADeleteHidesTheLastValuesOfARecordWithALongPast(t *testing.T) {
	for _, overwrites := range []int{2, 8} {
		t.Run(fmt.Sprint(overwrites), func(t *testing.T) {
			t.Parallel()
			deleteAheadOfAnOldValue(t, 100, overwrites)
		})
	}
}

// The context that the tablet reads at b is full of the record's past, which must not crowd out the value that it was shown.
func TestATabletThatWritesWhileCutOffStillHidesTheValueThatItFirstRead(t *testing.T) {
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, cutOff, away := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, away) // so nothing is stable
		var seen causal.Context
		for i := range 100 {
			seen = a.Put(wagon, key(i), seen)
		}
		c.Converge(a, b, cutOff)
		isolate(c, cutOff)
		seen = b.Get(wagon).Context
		for i := range 100 {
			seen = cutOff.Put(wagon, fmt.Sprint(i), seen)
		}
		b.Put(wagon, "fit", seen)
		b.Want(wagon, "fit")
	})
}

// deleteAheadOfAResolvedConflict is deleteAheadOfAnOldValue for one overwrite and a write that resolves its conflict with a rival.
// The rival and that write reach b's tables together, and later than the overwrite.
func deleteAheadOfAResolvedConflict(t *testing.T, rival func(b *sim.Member, first causal.Context)) {
	sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		first := a.Put(wagon, "fit", nil)
		seen := a.Put(wagon, "pad worn", first)
		c.Converge(a, b, behind)
		isolate(c, behind)
		a.Put(wagon, "pad ordered", seen)
		c.Converge(a, b)
		flush := func() {
			c.Must(b.Stop())
			b.Start()
			c.Converge(a, b)
		}
		flush()
		rival(b, first)
		c.Converge(a, b)
		a.Put(wagon, "pad replaced", a.Get(wagon).Context)
		c.Converge(a, b)
		flush()
		pinned.Delete(wagon, b.Get(wagon).Context)

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		pinned.Want(wagon)
	})
}

func TestADeleteHidesTheValuesBeforeAConflictWithAWriteThatHadNoContext(t *testing.T) {
	t.Parallel()
	deleteAheadOfAResolvedConflict(t, func(b *sim.Member, _ causal.Context) { b.Put(wagon, "unseen", nil) })
}

func TestADeleteHidesTheValuesBeforeAConflictWithTheReadersOwnDepot(t *testing.T) {
	t.Parallel()
	deleteAheadOfAResolvedConflict(t, func(b *sim.Member, first causal.Context) { b.Put(wagon, "stale", first) })
}

func TestADeleteHidesAValueFromTheMiddleOfALongLine(t *testing.T) {
	t.Parallel()
	deleteAheadOfAnOldValue(t, 2*causal.AncestorsMax, 2*causal.AncestorsMax)
}

// Each patch loses its fields one at a time, so no version takes the place of a whole one.
func TestADeleteHidesAFieldsValueFromTwoPatchesBeforeTheOneThatWasRead(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, pinned, behind := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
		settle(c)
		isolate(c, pinned)
		a.Patch(wagon, `{"status":"pad worn","by":"Ann"}`, nil)
		c.Converge(a, b, behind)
		isolate(c, behind)
		for _, patch := range []string{`{"status":"pad ordered","by":"Bob"}`, `{"status":"pad replaced"}`, `{"by":"Cy"}`} {
			a.Patch(wagon, patch, a.Doc(wagon).Context)
		}
		c.Converge(a, b)
		pinned.Delete(document.Prefix+wagon, b.Doc(wagon).Context)

		c.Net.Mend(pinned, behind)
		c.Converge(pinned, behind)
		pinned.WantDoc(wagon, "")
	})
}

// A past is how a record gets the value that one depot is left with, and how it goes on until a tablet takes a context.
type past struct {
	key   string
	old   func(a *sim.Member)
	later func(c *sim.Cluster, a, b *sim.Member) causal.Context
}

func firstValue(a *sim.Member) { a.Put(wagon, "pad worn", nil) }

func countPads(a *sim.Member) { a.Patch(wagon, `{"pads":{"$inc":21}}`, nil) }

func overwrite(m *sim.Member, times int, value func(int) string) (seen causal.Context) {
	seen = m.Get(wagon).Context
	for i := range times {
		seen = m.Put(wagon, value(i), seen)
	}
	return seen
}

// wideValue makes its record wide, however it is compressed.
func wideValue(seed int) string {
	value := make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(value)
	return string(value)
}

func readAt(c *sim.Cluster, a, b *sim.Member, key string) causal.Context {
	c.Converge(a, b)
	return b.Get(key).Context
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
			a.Put(wagon, key(i), nil)
		}
		overwrite(a, 2, key)
		return readAt(c, a, b, wagon)
	}},
	"a field's line with no room": {document.Prefix + wagon, func(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, nil) }, func(c *sim.Cluster, a, b *sim.Member) causal.Context {
		for i := range causal.LineMax + 1 {
			a.Patch(wagon, fmt.Sprintf(`{"status":%d}`, i), a.Doc(wagon).Context)
		}
		return readAt(c, a, b, document.Prefix+wagon)
	}},
	"a field whose writer never reads": {document.Prefix + wagon, func(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, nil) }, func(_ *sim.Cluster, a, _ *sim.Member) causal.Context {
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
	m.Put("shed", "open", m.Put("shed", "shut", nil))
	return false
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

// makeAgain has a depot delete a key and make it again with no context. A tablet then takes a context from there to one that is cut off.
func makeAgain(t *testing.T, carried func(a *sim.Member, answer causal.Context) causal.Context) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, pinned := c.Members[0], c.Members[1]
		a.Put(wagon, "deleted", nil)
		settle(c)
		isolate(c, pinned)
		a.Delete(wagon, a.Get(wagon).Context)
		pinned.Put(wagon, "fit", carried(a, a.Put(wagon, "again", nil)))
		pinned.Want(wagon, "fit")
	})
}

func TestAReadRemembersADeleteThoughTheKeyWasMadeAgainWithNoContext(t *testing.T) {
	t.Parallel()
	makeAgain(t, func(a *sim.Member, _ causal.Context) causal.Context { return a.Get(wagon).Context })
}

func TestAnAnswerRemembersADeleteThoughTheKeyWasMadeAgainWithNoContext(t *testing.T) {
	t.Parallel()
	for name, carried := range map[string]func(a *sim.Member, answer causal.Context) causal.Context{
		"itself": func(_ *sim.Member, answer causal.Context) causal.Context { return answer },
		"a read of what was written with it": func(a *sim.Member, answer causal.Context) causal.Context {
			a.Put(wagon, "next", answer)
			return a.Get(wagon).Context
		},
	} {
		t.Run(name, func(t *testing.T) {
			bugtest.ExpectFailure(t, "Ancestors13", `"deleted"`, func(t *testing.T) { makeAgain(t, carried) })
		})
	}
}

// loseTheWriteBetween has a cut-off depot overwrite a value twice, and lose the first of those writes with a block of its log.
func loseTheWriteBetween(t *testing.T, write func(m *sim.Member, value string), want func(m *sim.Member)) {
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		write(a, "pad worn")
		settle(c)
		isolate(c, a)
		write(a, "pad ordered")
		fill(a, 0, 500)
		write(a, "pad replaced")
		a.PowerCut()
		flipEntryWith(c, a, []byte("pad ordered"))
		c.Heal()
		a.Start()
		c.Await("it to answer", 100, a.Node().Ready)
		c.Converge()
		for _, m := range c.Members {
			want(m)
		}
	})
}

// loseThePatchBetween is loseTheWriteBetween for three given patches. An empty one is a delete.
func loseThePatchBetween(t *testing.T, first, lost, last, want string) {
	patches := map[string]string{"pad worn": first, "pad ordered": lost, "pad replaced": last}
	loseTheWriteBetween(t, func(m *sim.Member, step string) {
		if seen := m.Doc(wagon).Context; patches[step] == "" {
			m.Delete(document.Prefix+wagon, seen)
		} else {
			m.Patch(wagon, patches[step], seen)
		}
	}, func(m *sim.Member) { m.WantDoc(wagon, want) })
}

func TestARecoveredWriteHidesTheValueBeforeAWholeLineThatWasLost(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Ancestors4", `"pad worn"`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			b.Put(wagon, "pad worn", nil)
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

// Each patch replaces all of the one before, which is then gone, and can be cut again only by its paths.
func loseAWholePatchOfAnotherOrigin(t *testing.T, field string) {
	loseTheWriteBetween(t, func(m *sim.Member, value string) {
		m.Node().Replica().Renew() // as a restart does
		m.Write(replica.Op{Key: document.Prefix + wagon, Value: fmt.Appendf(nil, `{%q:%q}`, field, value), Context: m.Doc(wagon).Context})
	}, func(m *sim.Member) {
		if m.Doc(wagon).Conflicted() {
			t.Errorf("at %s the field is in conflict with the value from two patches before", m)
		}
	})
}

func TestARecoveredPatchHidesAWholePatchBeforeALostOneOfAnotherOrigin(t *testing.T) {
	t.Parallel()
	loseAWholePatchOfAnotherOrigin(t, "status")
}
