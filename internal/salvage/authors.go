package salvage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
)

// A record does not say who removed a field, and a running sum names only the last of those who added to it.
// So the feed takes those authors from the lost patches in the folders' logs. What no log accounts for has no author.

// sortPatches sets r.patches.
func (r *run) sortPatches() (err error) {
	if r.patches, err = r.newScratchTree(); err != nil || r.DryRun {
		return err
	}
	for _, f := range r.folders {
		for _, log := range []iter.Seq2[*causal.Batch, error]{r.oldBatches(f, r.lackedEdits()), r.batches(f, r.Replica.Cover())} {
			for b, err := range log {
				for i := 0; err == nil && i < len(b.Edits); i++ {
					err = r.notePatch(b, i)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *run) notePatch(b *causal.Batch, i int) error {
	e := &b.Edits[i]
	if !document.IsKey(e.Key) || e.Making == causal.Unmaking || len(e.Value) == 0 && !e.Tombstone {
		return nil
	}
	value := codec.AppendBytes(b.Dot(i).Append(nil), causal.ParseByline(b.AuthorOf(i)).Name)
	value = codec.AppendUint(value, len(e.Sums))
	for _, sum := range e.Sums { // only an old log's have dots
		value = codec.AppendUint(codec.AppendBytes(value, sum.Path), uint64(cmp.Or(sum.Dot.Origin, b.First.Origin)))
	}
	return r.patches.put(r.ctx, binary.BigEndian.AppendUint64(append([]byte(e.Key), 0), r.patches.entries), append(value, e.Value...))
}

// authors are those of one document's lost patches.
type authors struct {
	removers document.Removers
	shares   map[runningSum][]share
}

type runningSum struct {
	path   string
	origin causal.Origin
}

// A share is one increment.
type share struct {
	counter uint64
	author  string
	amount  int64
}

// readAuthors goes through the key's lost patches, in the order of each log.
func (k *record) readAuthors(mine *held) (a authors, err error) {
	a = authors{document.Removers{}, map[runningSum][]share{}}
	w, prefix, met := k.patches.tree.Walk(), append([]byte(k.key), 0), map[causal.Dot]bool{}
	for w.Seek(prefix, nil); w.Valid() && bytes.HasPrefix(w.Key(), prefix) && err == nil; w.Next() {
		r := codec.NewReader(w.Value())
		if dot := causal.ReadDot(r); k.isNew(dot, mine) && !met[dot] {
			if met[dot], err = true, k.notePatchIn(a, dot, r); undecodable(err) {
				err = nil
			}
		}
	}
	return a, errors.Join(err, w.Close())
}

func (k *record) notePatchIn(a authors, dot causal.Dot, r *codec.Reader) (err error) {
	author, sums := string(r.Bytes()), make([]runningSum, r.Uint())
	for i := range sums {
		sums[i] = runningSum{string(r.Bytes()), causal.Origin(r.Uint())}
	}
	patch := r.Rest()
	if len(patch) == 0 {
		return a.removers.Add(author, nil)
	} else if patch, err = k.codec.Decode(patch); err != nil {
		return err
	} else if err := a.removers.Add(author, patch); err != nil || len(sums) == 0 {
		return err
	}
	added, err := document.Increments(patch)
	for _, sum := range sums {
		if amount, adds := added[sum.path]; adds {
			a.shares[sum] = append(a.shares[sum], share{dot.Counter, author, amount})
		}
	}
	return err
}

// removals returns, by author, the settings that have nulls at some paths.
func (a authors) removals(paths []string) map[string][]document.Setting {
	byAuthor := map[string][]document.Setting{}
	for _, removal := range document.Removals(paths) {
		author, _ := a.removers.Of(removal.Path)
		byAuthor[author] = append(byAuthor[author], removal)
	}
	return byAuthor
}

// increments returns, by author, the settings that make some additions.
func (a authors) increments(added []addition) map[string][]document.Setting {
	byAuthor := map[string][]document.Setting{}
	for _, sum := range added {
		path, accounted, amounts := sum.to.Path, sum.from.Amount, map[string]causal.Amount{}
		for _, s := range a.shares[runningSum{path, sum.to.Dot.Origin}] {
			if sum.from.Dot.Counter < s.counter && s.counter <= sum.to.Dot.Counter {
				accounted, amounts[s.author] = accounted.Plus(s.amount), amounts[s.author].Plus(s.amount)
			}
		}
		for _, author := range slices.Sorted(maps.Keys(amounts)) {
			byAuthor[author] = append(byAuthor[author], document.IncrementBetween(path, causal.Amount{}, amounts[author]))
		}
		if accounted != sum.to.Amount || len(amounts) == 0 {
			byAuthor[""] = append(byAuthor[""], document.IncrementBetween(path, accounted, sum.to.Amount))
		}
	}
	return byAuthor
}

// lastWriter returns the author of the key's last lost edit, whose version nothing has replaced.
// The versions do not show which that is of a document that several have written.
func (k *record) lastWriter(mine *held) (author string) {
	var latest int64
	names := map[string]bool{}
	for _, v := range k.lacked(mine) {
		name := causal.ParseByline(v.Author).Name
		if names[name] = true; v.Time >= latest {
			author, latest = name, v.Time
		}
	}
	if len(names) > 1 && document.IsKey(k.key) {
		return ""
	}
	return author
}
