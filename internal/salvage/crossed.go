package salvage

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
)

// An edit names what it removes by dot, and its hash vouches only for its own origin. So in the moments before a fork
// is found, another origin's edit can cross from one branch to the other. If both lives gave that dot to its key, it then
// removes a write that its author never saw, and no store has that write. The log of the member that let it cross has
// both, and a member that finds a fork keeps its log. It also copies to an escrow the writes that their stamps prove to
// have been dropped in that way, since another member may run the salvage.
// A context that is carried across does the same, and its write cites a suspect head.

const whyCrossed = "an edit that may have meant the other life's write under the same dot has removed it, or some of its fields"

// A crossing is the removal, by an edit that both sides of a fork hold or that cites one, of a suspect dot's version.
type crossing struct {
	key string
	causal.Awaited
	// proved says that the edit was made on another branch than one that has applied it, or may have been.
	proved bool
}

// listCrossed lists the writes that the escrows, the folders' logs and the replica's show to have been removed in that way.
func (r *run) listCrossed() error {
	if len(r.suspects) == 0 {
		return nil
	}
	for _, f := range r.folders {
		for _, w := range f.Crossed {
			if r.escrowed[w.Dropped] {
				continue
			} else if err := r.listCrossedWrite(f.Name, string(w.Key), w.Value, false); err != nil {
				return err
			}
			r.escrowed[w.Dropped] = true
		}
	}
	listed, had := map[causal.Head]bool{}, r.Replica.Cover()
	for _, f := range r.folders {
		err := r.listCrossedIn(f.Name, r.batches(f, causal.Cover{}), listed, func(by, of causal.Dot) (shared, proved bool) {
			return had.Covers(by), had.Covers(of) && f.diverged.Has(of)
		})
		if err != nil {
			return fmt.Errorf("read the log of %s: %w", f.Name, err)
		}
	}
	return r.listCrossedIn("this member's log", r.Replica.Batches(), listed, func(by, of causal.Dot) (shared, proved bool) {
		holders := slices.DeleteFunc(slices.Clone(r.folders), func(f *folder) bool { return !f.last.Covers(by) })
		return len(holders) > 0, slices.ContainsFunc(holders, func(f *folder) bool { return f.diverged.Has(of) })
	})
}

// listCrossedIn reads one log twice. across says whether the other side holds an edit, and has another under a dot that it removes.
func (r *run) listCrossedIn(name string, log iter.Seq2[*causal.Batch, error], listed map[causal.Head]bool,
	across func(by, of causal.Dot) (shared, proved bool)) error {
	crossings, carried := map[causal.Dot][]crossing{}, map[string]causal.Bans{}
	err := r.eachEdit(log, func(b *causal.Batch, i int) error {
		e := &b.Edits[i]
		cites := slices.ContainsFunc(causal.CitationsIn([]byte(e.Author)), func(c causal.Citation) bool { return r.suspects.Has(c.Dot) })
		if cites && len(e.Bans) > 0 {
			carried[e.Key] = carried[e.Key].Union(e.Bans)
		}
		for _, a := range e.Awaits {
			if a.Effect == causal.Leaves || !r.suspects.Has(a.Dot) || a.Dot.Origin == b.First.Origin {
				continue
			} else if shared, proved := across(b.Dot(i), a.Dot); shared || cites {
				crossings[a.Dot] = append(crossings[a.Dot], crossing{e.Key, a, proved || cites})
			}
		}
		return nil
	})
	if err != nil || len(crossings)+len(carried) == 0 {
		return err
	}
	return r.eachEdit(log, func(b *causal.Batch, i int) error {
		e, write := &b.Edits[i], causal.Head{Dot: b.Dot(i), Digest: b.Hash}
		unseen := func(c crossing) bool { return c.key == e.Key && c.Dropped() && c.Stamp != b.Time }
		maybe := func(c crossing) bool { return c.key == e.Key && c.proved }
		bans := func(ban causal.Ban) bool { return ban.Has(&causal.Version{Dot: write.Dot, Time: b.Time}) }
		met, banned := crossings[write.Dot], r.suspects.Has(write.Dot) && slices.ContainsFunc(carried[e.Key], bans)
		taken := banned || slices.ContainsFunc(met, unseen) || slices.ContainsFunc(met, maybe)
		if !taken || e.Tombstone || e.Versionless || listed[write] || r.escrowed[causal.Dropped{Dot: write.Dot, Stamp: b.Time}] {
			return nil
		}
		listed[write] = true
		mayBeDeleted := banned || slices.ContainsFunc(met, func(c crossing) bool { return !unseen(c) })
		return r.listCrossedWrite(name, e.Key, e.Value, mayBeDeleted)
	})
}

func (r *run) listCrossedWrite(source, key string, enveloped []byte, mayBeDeleted bool) error {
	line := (&record{key: key}).line(source + ": " + whyCrossed)
	value, err := r.codec.Decode(enveloped)
	if err == nil && line.Document {
		value, _, err = document.Remainder(causal.Version{Value: value}, nil)
	}
	if err != nil && !undecodable(err) {
		return err
	}
	r.report.Listed++
	line.Value, line.MayBeDeleted = slices.Clone(value), mayBeDeleted
	return r.Observer.List(line)
}

// eachEdit visits those of clients' keys in a log.
func (r *run) eachEdit(log iter.Seq2[*causal.Batch, error], visit func(*causal.Batch, int) error) error {
	for b, err := range log {
		if err = errors.Join(err, r.pause()); err != nil {
			return err
		}
		for i := range b.Edits {
			if roster.Reserved(b.Edits[i].Key) {
				continue
			} else if err := visit(b, i); err != nil {
				return err
			}
		}
	}
	return nil
}
