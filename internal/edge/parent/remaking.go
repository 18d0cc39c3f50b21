package parent

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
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

// remakes reports whether a stream's next operation may have a making that its receipt does not show.
// Only the disk that the stream began under can be sure that it has none.
func (p *Parent) remakes(push wire.Push, last receipt) bool {
	return push.Disk != p.disk() || last.Remade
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
// first making only if its stream may have a remaking. A remaking that may follow its first making therefore takes a comparison.
func (p *Parent) bansOfEdit(b *causal.Batch, i int, all causal.Bans) (causal.Bans, error) {
	e := &b.Edits[i]
	if e.Making == 0 || e.Making == causal.Unmaking {
		return all, nil
	}
	label := causal.ParseByline(b.Author).Label
	r, _, _ := p.receipt(label.Origin) // one that is damaged says nothing, like one that was given up
	if e.Making == causal.Remaking && label.Counter <= r.Firsts {
		return nil, errCompare
	} else if r.Made > 0 && !r.Remade {
		return e.Bans, nil
	}
	return all, nil
}

// A remaking may itself be lost, and turn up once its first making is stable and that ban has been trimmed. So each leaves
// a note, by which the member that acts for its home drops it as soon as the stream's receipt shows the first.
// Of several remakings with no first, it keeps that with the lowest dot. Their label's bans make them alike.
const (
	notePrefix = roster.EdgePrefix + "remade/"
	sweepEvery = 30 * time.Second
	// notesMax bounds those that are held at once.
	notesMax = 256
)

// A note lists the keys of a remade operation. It follows their edits in its batch, which gives their dots.
type note []string

func noteKey(label causal.Dot) string {
	return fmt.Sprintf("%s%016x/%016x", notePrefix, uint64(label.Origin), label.Counter)
}

func noteOf(op wire.Op, label causal.Dot) causal.Edit {
	var keys note
	for _, w := range op.Writes {
		keys = append(keys, w.Key)
	}
	return replacing(noteKey(label), causal.Record{}, keys)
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
	notes := p.r.Store().SoundRecords(notePrefix)
	for notes.Valid() && strings.HasPrefix(notes.Key(), notePrefix) && len(labels) < notesMax {
		var label causal.Dot
		_, _ = fmt.Sscanf(notes.Key()[len(notePrefix):], "%x/%x", (*uint64)(&label.Origin), &label.Counter) // noteKey wrote it
		r, _, err := p.receipt(label.Origin)
		if err != nil || label.Counter > r.Firsts && !r.Rivals || actingFor(p.r.Roster(), r.Home) != p.self {
			notes.SkipTo(noteKey(causal.Dot{Origin: label.Origin, Counter: 1<<64 - 1}))
			continue
		} else if record, _ := notes.Peek().Whole(); len(record.Siblings()) > r.remakingsKept(label) {
			labels = append(labels, label)
		}
		notes.Next()
	}
	return labels, notes.Close()
}

// remakingsKept returns how many of an operation's remakings are needed.
func (r receipt) remakingsKept(label causal.Dot) int {
	if label.Counter <= r.Firsts {
		return 0
	}
	return 1
}

// dropRemaking drops an operation's needless remakings, with their notes. The batch waits for the making that stays.
func (p *Parent) dropRemaking(label causal.Dot) error {
	arrived := p.r.Gaps()
	r, receipts, err := p.receipt(label.Origin)
	if err != nil {
		return err
	}
	noted, err := p.read(noteKey(label))
	if err != nil {
		return err
	}
	var keys note
	needless := noted.Siblings()
	if needless = needless[min(r.remakingsKept(label), len(needless)):]; len(needless) == 0 {
		return nil
	} else if err := json.Unmarshal(needless[0].Value, &keys); err != nil {
		return err
	}
	encoder := p.r.Dictionaries().Values().Encoder()
	batch := &causal.Batch{Needs: encoder.Needs}
	for i, key := range append(keys, noteKey(label)) {
		var drops []causal.Awaited
		for _, v := range needless {
			dot := causal.Dot{Origin: v.Dot.Origin, Counter: v.Dot.Counter - uint64(len(keys)-i)}
			drops = append(drops, causal.Awaited{Dot: dot, Effect: causal.Drops, Stamp: v.Time})
		}
		e, err := p.dropping(key, drops)
		if err != nil {
			return err
		} else if document.IsKey(key) {
			e.Value = encoder.Append(nil, []byte("{}")) // or the feed would show a delete
		}
		batch.Edits = append(batch.Edits, e)
	}
	deletion := &batch.Edits[len(keys)]
	for _, v := range receipts.Versions {
		deletion.Awaits = append(deletion.Awaits, causal.Awaited{Dot: v.Dot})
	}
	slices.SortFunc(deletion.Awaits, byDot)
	return p.r.KV().WriteBatch(p.ctx, arrived, batch, func() error { return p.checkActsFor(r.Home) })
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
