package parent

import (
	"cmp"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/store"
)

// batchBytesMax is within what a link between members carries.
const batchBytesMax = 28 << 20

// rangeBytes is what one range of dots takes in a ban.
const rangeBytes = 24

// draft turns an operation into a batch that lacks only its dots. It needs no lock: an operation replaces only the
// versions that it names, so an edit that is delivered meanwhile is simply concurrent with it.
func (p *Parent) draft(op wire.Op, by causal.Byline, ended map[causal.Origin]bool) (*causal.Batch, error) {
	encoder := p.r.Dictionaries().Values().Encoder()
	batch := &causal.Batch{Author: by.Encode(), Needs: encoder.Needs}
	for _, w := range op.Writes {
		var e causal.Edit
		err := p.withRecord(w.Key, func(record store.Record) (err error) {
			e, err = p.draftEdit(w, by, record, ended)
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
func (p *Parent) draftEdit(w wire.Write, by causal.Byline, record store.Record, ended map[causal.Origin]bool) (causal.Edit, error) {
	versions := record.Cursor()
	within, err := p.withinSums(w.Offsets, versions.Header.Sums, by.Label, ended)
	if err != nil {
		return causal.Edit{}, err
	}
	w.Offsets = within
	effect, err := w.Effect()
	var lost []causal.Range // which the edit bans, since a salvage or a backup may bring them back
	for _, name := range w.Replaces {
		if ended[name.Origin] {
			lost = append(lost, causal.Only(name))
		}
	}
	var whole []causal.Range // likewise, but also outside its scopes
	for _, thin := range w.Thins {
		if thin.Cut == causal.CutAll && ended[thin.Dot.Origin] {
			whole = append(whole, causal.Only(thin.Dot))
		}
	}
	kernel, drafting := causal.NewDraft(causal.Context{Seen: causal.NewDotSet(lost...)}, &versions.Header, p.r.StableFrontier(), 0)
	if err = cmp.Or(err, drafting); err != nil {
		return causal.Edit{}, err
	}
	live, kept := 0, 0
	for versions.Valid() {
		v, cut, taken := *versions.Head(), causal.CutAll, false
		if !v.Tombstone && v.Name() != by.Label { // or it is the same write, whose receipt was given up
			live++
			cut, err = effect.Cut(v, versions.Header.Bans, func() ([]byte, error) {
				whole, _ := versions.Take(true)
				taken = true
				return p.r.KV().Decode(whole.Value)
			})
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
	e := causal.Edit{Key: w.Key, Tombstone: effect.Tombstone(), Awaits: kernel.Awaits(), Contested: kept > 0 || live > 1}
	if len(lost)+len(whole) > 0 {
		scopes := effect.Scopes()
		if versions.Header.Memory()+len(scopes)*(causal.PathBytesMax+len(lost)*rangeBytes)+len(whole)*rangeBytes > tableBytesMax {
			return causal.Edit{}, wait(fmt.Sprintf("%s replaces more lost versions than its record has room to note", by.Label))
		}
		thinning, err := causal.NewDraft(causal.Context{Seen: causal.NewDotSet(whole...)}, &versions.Header, p.r.StableFrontier(), 0)
		if err != nil {
			return causal.Edit{}, err
		}
		// Neither context has a ban of its own to meet the scopes.
		e.Bans = kernel.Bans(scopes, nil).Union(thinning.Bans([]causal.Scope{causal.Everything}, nil))
	}
	if document.IsKey(w.Key) {
		e.Carried, e.Offsets = effect.Counts(&versions.Header, by, time.Now().UnixMilli())
		if outgrows(&versions.Header, e) {
			return causal.Edit{}, wait(fmt.Sprintf("%s adds to a document that has too many running sums", by.Label))
		}
		kernel.AwaitIncrements(e.Offsets)
		e.Awaits, e.Contested = kernel.Awaits(), p.mayConflict(w, by, record)
	}
	return e, versions.Err()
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
