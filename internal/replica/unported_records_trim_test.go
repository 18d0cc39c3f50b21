//go:build unported

package replica

// editInTurn gives d so many edits of a record, each over the one before, which the members make in turn.
func (d *depot) editInTurn(members, edits causal.MemberID) {
	var replaces []causal.Replaced
	for turn := range edits {
		dot := causal.Dot{Origin: causal.NewOrigin(turn%members+1, 1), Counter: 1 + uint64(turn/members)}
		d.deliver(causal.Batch{First: dot, Time: 1 << 40, Edits: []causal.Edit{{Key: wagon, Replaces: replaces}}}.Append(nil))
		replaces = []causal.Replaced{{Dot: dot}}
	}
}

func TestAnUnstableRecordsMetadataFollowsItsLastEditsAndNotTheMembers(t *testing.T) {
	metadata := func(members, edits causal.MemberID) int {
		d := newDepot(t, causal.MaxMemberID)
		d.editInTurn(members, edits)
		return d.metadataBytes()
	}
	full := metadata(1+causal.LineMax, 1+causal.LineMax)
	if few, many := metadata(6, 600), metadata(600, 600); few != full || many != full || full > 22+11*causal.LineMax {
		t.Errorf("%d bytes with 6 members, %d with 600, and %d with one full line", few, many, full)
	}
}

// A context that does not name the first value leaves that at Crewe. In format 1 Leeds may then name it
// as an ancestor of Crewe's write, so Crewe cannot take the ancestors of a version that it has delivered to have gone.
func TestAWriteRemovesEveryAncestorThatItsContextNames(t *testing.T) {
	for _, readsBetween := range []bool{false, true} {
		york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		seen := york.put(wagon, "first", causal.Context{})
		crewe.replay(york)
		seen = york.put(wagon, "second", seen)
		leeds.replay(york)
		if seen[0].Ancestors = nil; !readsBetween {
			must(t, leeds.store.Flush(leeds.ctx))
		}
		for _, value := range []string{"third", "fourth"} {
			seen = crewe.put(wagon, value, seen)
			if leeds.deliver(crewe.lastBatch()); readsBetween {
				leeds.get(wagon)
			}
		}
		must(t, leeds.store.Flush(leeds.ctx))
		seen = leeds.get(wagon).Context
		crewe.put(wagon, "fifth", seen)
		for _, v := range crewe.get(wagon).Siblings {
			if slices.ContainsFunc(seen[0].Ancestors, func(a causal.Ancestor) bool { return a.Dot == v.Dot }) {
				t.Errorf("it shows %q, which the context had named", v.Value)
			}
		}
	}
}

// Every member edits the record in turn, each from a run of its own, and the edits become stable.
func TestARecordStoresTheSameMetadataWithSixMembersAndSixHundred(t *testing.T) {
	metadata := func(members causal.MemberID) int {
		d := newDepot(t, causal.MaxMemberID)
		d.editInTurn(members, members)
		d.stabilise()
		must(t, d.store.Compact(d.ctx))
		return d.metadataBytes()
	}
	few, many := metadata(6), metadata(600)
	if t.Logf("%d bytes with 6 members, and %d with 600", few, many); few != many || many > 21 {
		t.Fail()
	}
}

