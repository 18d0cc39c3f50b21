package engine

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// Citations returns those that a write with a context must make (R35). A context that this member issued needs none,
// since [MarkCheck] has shown that to be of this life. The caller must have entered the engine.
func (eng *Engine) Citations(c *causal.Context) causal.Citations {
	if c.Mark.Origin.Member() == eng.opts.Member || eng.Format().Level() < format.Current {
		return nil
	}
	return c.Citations(func(head causal.Head) bool {
		return head.Origin.Member() == eng.opts.Member || eng.heads.judge(head) == causal.Same
	})
}

// citesFork reports whether a write with a context would cite a head of an origin that is known to have forked.
func (eng *Engine) citesFork(c *causal.Context) bool {
	forked := eng.heads.forked()
	return len(forked) > 0 &&
		slices.ContainsFunc(eng.Citations(c), func(c causal.Citation) bool { return slices.Contains(forked, c.Origin) })
}

// refuted returns the citations in a version's byline that may be of another branch than the replica holds: it knows
// another hash, or knows of a fork, or is the author and lacks the head. The caller must have entered the engine.
func (eng *Engine) refuted(author []byte) (refuted causal.Citations) {
	if bytes.IndexByte(author, 0) < 0 { // as it is in nearly every version
		return nil
	}
	for _, c := range causal.CitationsIn(author) {
		switch otherLife, finding := eng.marks.ofOtherLife(c.Head), eng.heads.judge(c.Head); {
		case finding == causal.Same:
		case finding == causal.Forked, slices.Contains(eng.heads.forked(), c.Origin),
			otherLife && eng.marks.mayHaveReused(c.Origin, 0, eng.origins.With(eng.Clock())):
			refuted = append(refuted, c)
		}
	}
	return refuted
}

// HeedCitations comes before a peer's version of a key is added by a state delta. If that cites another branch,
// it keeps the writes that the removal may take in escrow. The caller must have entered the engine.
func (eng *Engine) HeedCitations(ctx context.Context, key string, v *causal.Version) error {
	return eng.escrowDoubted(ctx, key, eng.refuted(v.Author))
}

// heedCitations is HeedCitations for a batch that is about to be delivered.
func (d *delivery) heedCitations(b *causal.Batch) {
	for i := range b.Edits {
		if e := &b.Edits[i]; e.Author != "" && d.err == nil {
			if refuted := d.eng.refuted([]byte(e.Author)); len(refuted) > 0 {
				d.commit()
				d.err = d.eng.escrowDoubted(d.ctx, e.Key, refuted)
			}
		}
	}
}

// escrowDoubted keeps in escrow the values and running sums of a key whose dots some citations put in doubt.
// What damage hides cannot be kept, and the edit may be needed for its repair.
func (eng *Engine) escrowDoubted(ctx context.Context, key string, refuted causal.Citations) error {
	var terms Escrow
	for _, c := range refuted {
		dots, err := eng.liveDots(key, causal.DotSet{c.Doubted()})
		if store.IsHole(err) {
			return nil
		} else if err != nil {
			return eng.Explain(err)
		} else if len(dots) > 0 {
			terms.Doubts = append(terms.Doubts, Doubt{c.Head, dots})
		}
	}
	if len(terms.Doubts) == 0 {
		return nil
	}
	return eng.escrowUnlessDamaged(ctx, terms)
}

// escrowUnlessDamaged is KeepInEscrow for a delivery, which must go on if the store is too damaged to checkpoint.
func (eng *Engine) escrowUnlessDamaged(ctx context.Context, terms Escrow) error {
	if err := eng.KeepInEscrow(ctx, terms); disk.NoSpace(err) {
		return ErrDiskFull
	} else if !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	return nil
}

// liveDots returns those among some dots that have a value or a running sum in a key's record.
// A sum has the dot of its last increment, so it counts if any earlier one may be among them.
func (eng *Engine) liveDots(key string, among causal.DotSet) (causal.DotSet, error) {
	record, err := eng.store.Read(key)
	if err != nil {
		return nil, err
	}
	defer record.Close()
	var live []causal.Range
	versions := record.Cursor()
	for _, sum := range versions.Header.Sums {
		before := func(r causal.Range) bool { return r.Origin == sum.Dot.Origin && r.After < sum.Dot.Counter }
		if slices.ContainsFunc(among, before) {
			live = append(live, causal.Only(sum.Dot))
		}
	}
	for v := range versions.All() {
		if !v.Tombstone && among.Has(v.Dot) {
			live = append(live, causal.Only(v.Dot))
		}
	}
	return causal.NewDotSet(live...), versions.Err()
}
