package parent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// An operation may name a label that no receipt covers. Its edge may have seen a making that has since been lost, and the
// operation then bans the label. But a forged push could ban labels that are yet to be used, and so erase later writes.
// Hence a label is taken for lost only if its home may have lost edits. Otherwise the operation waits for it, even if it is unblocked.

// vouchPatience bounds the wait for other homes' word on their disks.
const vouchPatience = 10 * time.Second

// labelsClaimed returns the last write of each other stream that an operation could ban.
func labelsClaimed(op wire.Op, own causal.Origin, members *roster.Roster) causal.Clock {
	labels := labelsNamed(op, own, members)
	for _, w := range op.Writes {
		for _, r := range w.Ancestry.Known {
			if ofOtherStream(r.Last(), own, members) {
				labels.Raise(r.Last())
			}
		}
	}
	return labels
}

func ofOtherStream(name causal.Dot, own causal.Origin, members *roster.Roster) bool {
	return isLabel(members, name.Origin) && !name.IsCopyLabel() && name.Origin != own
}

// intactStreams returns those of which a push claims more than has been made, though their homes are not known to have lost anything.
func (p *Parent) intactStreams(ctx context.Context, push wire.Push) map[causal.Origin]bool {
	ctx, cancel := context.WithTimeout(ctx, vouchPatience)
	defer cancel()
	members, claimed := p.r.Roster(), causal.Clock{}
	for _, op := range push.Ops {
		claimed.Join(labelsClaimed(op, push.Stream, members))
	}
	intact, disks := map[causal.Origin]bool{}, map[causal.MemberID]uint64{}
	for stream, last := range claimed {
		r, _, _ := p.receipt(stream) // one that is damaged says nothing, like one that was given up
		if r.Made >= last || r.Disk == 0 || isGone(members, r.Home) {
			continue
		} else if _, asked := disks[r.Home]; !asked {
			a, _ := p.survivors(ctx, r.Home, nil) // no answer has no disk
			disks[r.Home] = a.Disk
		}
		intact[stream] = disks[r.Home] == 0 || disks[r.Home] == r.Disk
	}
	return intact
}

// claimKey returns that of the record which says that some push has replaced, in a key, labels that its maker had no receipt for.
// Any other ban comes from a making that a member has seen.
func claimKey(key string) string {
	return fmt.Sprintf("%sclaimed/%016x", roster.EdgePrefix, xxhash.Sum64String(key))
}

// claimEdits returns the edits that mark the keys in which an operation may ban a label on its edge's word alone.
func (p *Parent) claimEdits(op wire.Op, own causal.Origin) (edits []causal.Edit, _ error) {
	members, made := p.r.Roster(), causal.Clock{}
	for stream := range labelsClaimed(op, own, members) {
		r, _, _ := p.receipt(stream) // one that is damaged says nothing, like one that was given up
		made.Raise(causal.Dot{Origin: stream, Counter: r.Made})
	}
	var keys []string
	for i, w := range op.Writes {
		if !made.CoversAll(labelsClaimed(wire.Op{Writes: op.Writes[i : i+1]}, own, members)) {
			keys = append(keys, claimKey(w.Key))
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) { // two may have one hash
		old, err := p.read(key)
		if err != nil {
			return nil, err
		}
		edits = append(edits, replacing(key, old, struct{}{}))
	}
	return edits, nil
}

// claimed reports whether a key may have such a ban.
func (p *Parent) claimed(key string) bool {
	record, err := p.read(claimKey(key))
	return err != nil || len(record.Versions) > 0 || givenUp(p.r.Roster().Salvages(), claimKey(key))
}

// forestalled reports whether a record already bans a label, or has an offset that would hide its increments.
func forestalled(h *causal.Header, label causal.Dot) bool {
	return slices.ContainsFunc(h.Bans, func(b causal.Ban) bool { return b.Dots.Has(label) }) ||
		slices.ContainsFunc(h.Offsets, func(c causal.Count) bool { return c.Dot.Origin == label.Origin && c.Dot.Counter >= label.Counter })
}
