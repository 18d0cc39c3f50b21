package parent

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// batchBytesMax is within what a link between members carries.
const batchBytesMax = 28 << 20

// rangeBytes is what one range of dots takes in a ban.
const rangeBytes = 24

// draft turns an operation into a batch that lacks only its dots. It needs no lock: an operation replaces only the
// versions that it names, so an edit that is delivered meanwhile is simply concurrent with it.
// lost has the origins and streams whose versions may come later, or again.
func (p *Parent) draft(op wire.Op, by causal.Byline, ended, lost map[causal.Origin]bool) (*causal.Batch, error) {
	encoder := p.r.Dictionaries().Values().Encoder()
	batch := &causal.Batch{Author: by.Encode(), Needs: encoder.Needs}
	at := p.reachOf(op, by.Label)
	for _, w := range op.Writes {
		var e causal.Edit
		err := p.withRecord(w.Key, func(record store.Record) (err error) {
			e, err = p.draftEdit(w, by, record, at, ended, lost)
			return err
		})
		if err != nil {
			return nil, err
		} else if !w.Delete {
			e.Value = encoder.Append(nil, w.Value)
		}
		batch.Edits = append(batch.Edits, e)
	}
	if size := len(batch.Append(nil)); size > batchBytesMax {
		return nil, wait(fmt.Sprintf("with all that it replaces, %s takes %d bytes, and the limit is %d", by.Label, size, batchBytesMax))
	}
	return batch, nil
}

// draftEdit returns a write's edit, without its value. Even one that only increments leaves a version, so that state deltas find the record.
func (p *Parent) draftEdit(w wire.Write, by causal.Byline, record store.Record, at reach, ended, lost map[causal.Origin]bool) (causal.Edit, error) {
	versions := record.Cursor()
	w.Offsets = withinSums(w.Offsets, versions.Header.Sums, by.Label, ended, p.r.Roster())
	effect, err := w.Effect()
	frontier := p.r.StableFrontier()
	kernel, drafting := causal.NewDraft(causal.Context{}, &versions.Header, frontier, 0)
	if err = cmp.Or(err, drafting); err != nil {
		return causal.Edit{}, err
	}
	kept, settled := 0, true
	live := map[causal.Dot]bool{} // by name, whether the write takes anything from it
	var remade, unseen []causal.Dot
	var thinning causal.Bans
	for versions.Valid() {
		v, cut, taken := *versions.Head(), causal.CutAll, false
		if settled = settled && frontier.Stable(v.Dot); !v.Tombstone {
			seen, thinned := effect.Names(v.Name())
			if !seen {
				unseen = append(unseen, v.Name())
			} else if v.Remade() {
				remade = append(remade, v.Name())
			}
			cut, err = effect.Cut(v, versions.Header.Bans, func() (_ []byte, err error) {
				whole, _ := versions.Take(true)
				whole.Value, err = p.decode(whole.Value)
				taken, thinning = true, thinning.Union(document.Thinning(whole, thinned))
				return whole.Value, err
			})
			if errors.Is(err, envelope.ErrUndecodable) { // no edge has been shown it
				cut, err = "", nil
			}
			live[v.Name()] = cut != ""
		}
		if err != nil {
			return causal.Edit{}, cmp.Or(versions.Err(), err)
		} else if !taken {
			versions.Next()
		}
		switch cut {
		case causal.CutAll:
			kernel.Drop(&v)
			continue
		case "":
			kernel.Leave(&v)
		default:
			kernel.Cut(&v, cut)
		}
		kept++
	}
	e := causal.Edit{Key: w.Key, Tombstone: effect.Tombstone(), Awaits: kernel.Awaits(), Contested: kept > 0 || len(live) > 1}
	if !e.Tombstone && by.Remade {
		e.Making = causal.Remaking
	} else if !e.Tombstone {
		e.Making = causal.FirstMaking
	}
	// The removals that came before a settled record's versions are stable too, so only this write's own can be lost.
	if ancestors := at.listed(w.Lineage(live, !settled), live, !document.IsKey(w.Key)); len(ancestors) > 0 && !e.Tombstone {
		e.Author = string(by.EncodeWith(causal.Ancestry{Known: ancestors}))
	}
	e.Cite(by, p.unconfirmed(w.Cited).With(kernel.Inherited()))
	var fits bool
	replaced := append(replacedLabels(remade, unseen), at.lacked(w.Ancestry.Known, ended)...)
	if e.Bans, fits = bansOf(w, effect.Scopes, replaced, ended, lost, tableBytesMax-versions.Header.Bans.Size()); !fits {
		return causal.Edit{}, wait(fmt.Sprintf("%s replaces more lost versions than its record has room to note", by.Label))
	}
	e.Bans = e.Bans.Union(thinning)
	if document.IsKey(w.Key) {
		e.Carried, e.Offsets = effect.Counts(&versions.Header, by, time.Now().UnixMilli())
		if outgrows(&versions.Header, e, by.Edge) {
			return causal.Edit{}, wait(fmt.Sprintf("%s adds to a document that has too many running sums of this edge", by.Label))
		}
		kernel.AwaitIncrements(e.Offsets)
		e.Awaits, e.Contested = kernel.Awaits(), p.mayConflict(w, by, record)
	}
	return e, versions.Err()
}

// bansOf returns those of a write that replaces some labels, unless they take more than the room. It also
// bans the lost versions that it names, since a salvage or a backup may bring them back.
func bansOf(w wire.Write, scopesOf func() []causal.Scope, replaced []causal.Range, ended, lost map[causal.Origin]bool, room int) (bans causal.Bans, fits bool) {
	for _, name := range w.Replaces {
		replaced = appendLost(replaced, name, ended, lost)
	}
	var whole []causal.Range // which it bans outside its scopes too
	for _, thin := range w.Thins {
		if thin.Cut == causal.CutAll {
			whole = appendLost(whole, thin.Dot, ended, lost)
		}
	}
	if len(replaced)+len(whole) == 0 {
		return nil, true
	}
	scopes := scopesOf()
	if len(scopes)*(causal.PathBytesMax+len(replaced)*rangeBytes)+len(whole)*rangeBytes > room {
		return nil, false
	}
	if dots := causal.NewDotSet(replaced...); len(dots) > 0 {
		for _, scope := range scopes {
			bans = append(bans, causal.Ban{Scope: scope, Selection: causal.Selection{Dots: dots}})
		}
	}
	if dots := causal.NewDotSet(whole...); len(dots) > 0 {
		bans = bans.Union(causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: dots}}})
	}
	return bans, true
}

// appendLost appends the names under which a version may come back, if it may have been lost.
func appendLost(names []causal.Range, name causal.Dot, ended, lost map[causal.Origin]bool) []causal.Range {
	if _, isMembers := ended[name.Origin]; !lost[name.Origin] && (isMembers || !name.IsCopyLabel()) {
		return names
	} else if !ended[name.Origin] { // no salvage copies an edge's write, and a copy keeps its label
		return append(names, causal.Only(name))
	}
	return append(names, causal.Only(name), causal.Only(causal.CopyLabel(name)))
}

// mayConflict reports whether a document may have a conflict, before a write or after it.
func (p *Parent) mayConflict(w wire.Write, by causal.Byline, record store.Record) bool {
	before, narrow := record.Narrow()
	if !narrow {
		return true
	}
	var err error
	if before.Versions, err = p.decoded(before.Versions); err != nil {
		return true
	}
	after, err := w.Over(before, by, 0)
	conflicted := func(r causal.Record) bool {
		doc, err := document.Merge(r, func(v causal.Version) ([]byte, error) { return v.Value, nil })
		return err != nil || doc.Conflicted()
	}
	return err != nil || conflicted(before) || conflicted(after)
}
