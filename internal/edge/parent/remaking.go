package parent

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

// This file has a member's part of the rules for a [causal.Remaking].

// disk returns this member's [wire.Hello.Disk].
func (p *Parent) disk() uint64 {
	lineage := p.host.Lineage()
	return xxhash.Sum64(codec.AppendFixed(codec.AppendFixed(codec.AppendUint(make([]byte, 0, 24), p.self), lineage[0]), lineage[1]))>>12 + 1
}

// remakes reports whether a push's i-th operation may have a making that its receipt does not show.
// Only the disk that the stream began under can be sure that it has none. A stream's first makings have no gap,
// so they end at an operation that is skipped or set aside, which another member may have made.
func (p *Parent) remakes(push wire.Push, i int, last receipt) bool {
	return push.Disk != p.disk() || last.Remade || push.Label(i).Counter > last.Made+1 || len(push.Ops[i].Writes) == 0
}

// replacedLabels returns what a write bans for the remakings that it has seen, given the names of the live versions that it has not.
// Each range also spans the stream's earlier writes that have gone, so that a long chain of writes leaves one range.
func replacedLabels(seen, unseen []causal.Dot) (ranges []causal.Range) {
	slices.SortFunc(unseen, causal.Dot.Compare)
	for _, label := range seen {
		r := causal.UpTo(label)
		if i, _ := slices.BinarySearchFunc(unseen, label, causal.Dot.Compare); i > 0 && unseen[i-1].Origin == label.Origin {
			r.After = unseen[i-1].Counter
		}
		ranges = append(ranges, r)
	}
	return ranges
}

// bansOfEdit returns those of an edit's bans that an edge needs, given them all. Edges never trim a ban, so they get that of a
// first making only if its stream may have a remaking. A remaking that may follow another making therefore takes a comparison.
func (p *Parent) bansOfEdit(b *causal.Batch, i int, all causal.Bans) (causal.Bans, error) {
	e := &b.Edits[i]
	if e.Making == 0 || e.Making == causal.Unmaking {
		return all, nil
	}
	label := causal.ParseByline(b.Author).Label
	r, _, unread := p.receipt(label.Origin) // one that is damaged says nothing, like one that was given up
	if e.Making == causal.Remaking && (unread != nil || label.Counter <= r.Firsts || r.Rivals) {
		return nil, errCompare
	} else if r.Made > 0 && !r.Remade {
		return e.Bans, nil
	}
	return all, nil
}

// Every replica empties the needless remakings for itself. The member that acts for their home then drops them, with their notes.
const (
	sweepEvery = 30 * time.Second
	// notesMax bounds those that are held at once.
	notesMax = 256
)

// noteOf returns the edit that writes a remaking's note. Any note that the record has is of a remaking that
// was given up or removed, and that must not be taken for a rival.
func noteOf(op wire.Op, label causal.Dot, noted causal.Record) causal.Edit {
	var keys []string
	for _, w := range op.Writes {
		keys = append(keys, w.Key)
	}
	e := replacing(remaking.NoteKey(label), noted, nil)
	e.Value = remaking.Note(keys)
	return e
}

// sweepRemakings looks as soon as the member answers, since a restored backup is what brings such a remaking.
func (p *Parent) sweepRemakings() {
	for pause := linger; signal.Sleep(p.ctx, pause); {
		if pause = linger; p.host.CanRead() != nil {
			continue
		}
		labels, err := p.outdatedNotes()
		for i := 0; i < len(labels) && err == nil; i++ {
			err = p.dropRemaking(labels[i])
		}
		if err != nil || len(labels) < notesMax { // the next sweep tries again
			pause = sweepEvery
		}
	}
}

// outdatedNotes returns some labels that have a remaking to drop, in the streams for whose homes this member acts.
func (p *Parent) outdatedNotes() (labels []causal.Dot, _ error) {
	if err := p.r.Enter(); err != nil {
		return nil, err
	}
	defer p.r.Leave()
	err := remaking.EachNeedless(p.r.Store(), func(label causal.Dot, _ []causal.Version) bool {
		if r, _, err := p.receipt(label.Origin); err == nil && actingFor(p.r.Roster(), r.Home) == p.self {
			labels = append(labels, label)
		}
		return len(labels) < notesMax
	})
	return labels, err
}

// dropRemaking drops an operation's needless remakings, with their notes. The batch waits for the making that stays.
func (p *Parent) dropRemaking(label causal.Dot) error {
	arrived := p.r.Gaps()
	r, receipts, err := p.receipt(label.Origin)
	if err != nil {
		return err
	}
	noted, err := p.read(remaking.NoteKey(label))
	if err != nil {
		return err
	}
	var keys []string
	drops := map[string][]causal.Awaited{}
	for _, note := range r.Needless(label, noted.Siblings()) {
		for _, v := range append(remaking.Versions(note), store.Queued{Dot: note.Dot, Key: remaking.NoteKey(label)}) {
			if drops[v.Key] == nil {
				keys = append(keys, v.Key)
			}
			drops[v.Key] = append(drops[v.Key], causal.Awaited{Dot: v.Dot, Effect: causal.Drops, Stamp: note.Time})
		}
	}
	if len(keys) == 0 {
		return nil
	}
	encoder := p.r.Dictionaries().Values().Encoder()
	batch := &causal.Batch{Needs: encoder.Needs}
	for _, key := range keys {
		e, err := p.dropping(key, drops[key])
		if err != nil {
			return err
		} else if document.IsKey(key) {
			e.Value = encoder.Append(nil, []byte("{}")) // or the feed would show a delete
		}
		batch.Edits = append(batch.Edits, e)
	}
	deletion := &batch.Edits[len(keys)-1]
	for _, v := range receipts.Versions {
		deletion.Awaits = append(deletion.Awaits, causal.Awaited{Dot: v.Dot})
	}
	slices.SortFunc(deletion.Awaits, byDot)
	return p.write(p.ctx, "", arrived, batch)
}

// dropping returns an edit that only drops some versions, which this replica may have trimmed already.
func (p *Parent) dropping(key string, drops []causal.Awaited) (causal.Edit, error) {
	e := causal.Edit{Key: key, Tombstone: true, Making: causal.Unmaking, Contested: !roster.Reserved(key), Awaits: drops}
	err := p.withRecord(key, func(record store.Record) error {
		versions, latest := record.Cursor(), causal.Clock{}
		for v := range versions.All() {
			latest.Raise(v.Dot)
		}
		for _, dot := range latest.Dots() {
			e.Awaits = append(e.Awaits, causal.Awaited{Dot: dot})
		}
		return versions.Err()
	})
	slices.SortStableFunc(e.Awaits, byDot)
	e.Awaits = slices.CompactFunc(e.Awaits, func(a, b causal.Awaited) bool { return a.Dot == b.Dot })
	return e, err
}

func byDot(a, b causal.Awaited) int { return a.Dot.Compare(b.Dot) }
