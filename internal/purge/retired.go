package purge

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/transfer"
)

// A retired dictionary is dropped only after the store and the log have been read, and found not to name it.
// Nothing counts references, so no way of copying a value can be overlooked, short of one that Admit is not asked about.

const (
	// walkRecords are read in one walk, which keeps its moment's memtables and tables.
	walkRecords = 100_000
	// logRounds is the least time between two readings of the log.
	logRounds = 5
)

// errStillNamed says that a value could not be recoded, as when it cannot be decoded.
var errStillNamed = errors.New("a value still names a retired dictionary")

// leaving is how far the retired dictionaries on the disk have come. It begins again whenever one of them is used.
type leaving struct {
	ids []envelope.ID
	at  dictionary.Moment
	// quiet says that no member will send a value that names one, unless it has expired.
	wait  stableWait
	quiet bool
	// checked says that no record of the store names one.
	checked   bool
	readLogAt time.Time
}

// observeRetired reports whether the store has had no pass since some dictionary on the disk was retired.
func (p *Purger) observeRetired() (passDue bool) {
	ids, at, _ := p.dictionaries.Held()
	if at != p.leaving.at {
		p.leaving = leaving{at: at}
	}
	l := &p.leaving
	l.ids = ids
	l.quiet = l.quiet || len(ids) > 0 && l.wait.over(p.eng)
	return l.quiet && slices.ContainsFunc(ids, func(id envelope.ID) bool { return !slices.Contains(p.state.Recoded, id.String()) })
}

// dropRetired takes the next steps towards removing the retired dictionaries' files.
func (p *Purger) dropRetired(ctx context.Context) error {
	l := &p.leaving
	if len(l.ids) == 0 || !l.quiet {
		return nil
	}
	if !l.checked {
		if err := p.checkStore(ctx); err != nil {
			return err
		}
		l.checked = true
	}
	// A snapshot may be older than the check, and what is being staged or repaired is not in the store yet.
	if p.eng.Damage().Any() || slices.ContainsFunc(transfer.Folders, p.hasFiles) {
		return nil
	}
	if p.dictionaries.Spend(l.at); time.Now().Before(l.readLogAt) || p.hasOtherCopies() {
		return nil
	}
	began := time.Now()
	named, err := p.logNames(ctx)
	l.readLogAt = time.Now().Add(max(restPerWork*time.Since(began), logRounds*p.eng.Options().Round))
	if named || err != nil {
		return err
	}
	return p.dictionaries.Drop(l.at)
}

func (l *leaving) isNamedBy(value []byte) bool {
	id, needed := envelope.DictionaryOf(value)
	return needed && slices.Contains(l.ids, id)
}

// checkStore rewrites each partition that has a value which names a retired dictionary, and reads it again.
// After a pass there is none, unless a member has since come back with some.
func (p *Purger) checkStore(ctx context.Context) error {
	if err := p.flush(ctx); err != nil {
		return err
	} else if _, err := p.rewrite(ctx, dictionary.Prefix); err != nil { // whose tables may still have the records
		return err
	}
	for from, rewritten, more := "", "", true; more; {
		next, named, err := p.walk(ctx, from)
		switch {
		case err != nil:
			return err
		case named && next == rewritten:
			return errStillNamed
		case named:
			if _, err := p.rewrite(ctx, next); err != nil {
				return err
			}
			rewritten = next
		}
		from, more = next, next != ""
	}
	return p.flush(ctx) // or a crash could take back an edit that has hidden such a value
}

// walk reads some records from a key on, and stops early at one that names a retired dictionary.
// It returns the key at which it has stopped, or "" at the end.
func (p *Purger) walk(ctx context.Context, from string) (next string, named bool, _ error) {
	task := budget.Task{Budget: p.eng.Options().Budget, Priority: budget.Scrubbing}
	records := p.eng.Store().Records(from)
	for read := 0; records.Valid() && read < walkRecords && ctx.Err() == nil; read++ {
		if named = p.recordNames(records.Peek()); named {
			break
		}
		records.Next()
		task.Yield(ctx)
	}
	if records.Valid() {
		next = records.Key()
	}
	return next, named, errors.Join(records.Close(), ctx.Err())
}

func (p *Purger) recordNames(record store.Record) bool {
	for c := record.Cursor(); c.Valid(); {
		if v, _ := c.Take(true); p.leaving.isNamedBy(v.Value) { // the walk has any error
			return true
		}
	}
	return false
}

// logNames reports whether an edit in the log names a retired dictionary. The oldest usually does, if any.
func (p *Purger) logNames(ctx context.Context) (bool, error) {
	task := budget.Task{Budget: p.eng.Options().Budget, Priority: budget.Scrubbing}
	var b causal.Batch
	var keys codec.Texts
	for entry, err := range p.eng.Log().After(0) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return false, err
		} else if entry.Hole() {
			continue
		}
		b.Reset()
		if err := b.View(entry.Batch, &keys); err != nil {
			return false, err
		} else if slices.ContainsFunc(b.Edits, func(e causal.Edit) bool { return p.leaving.isNamedBy(e.Value) }) {
			return true, nil
		}
		task.Yield(ctx)
	}
	return false, nil
}

// ownFolders hold no envelope, or only those that have just been read. That of a migration has its own dictionaries.
var ownFolders = []string{engine.LogDir, engine.StoreDir, dictionary.Dir, shelf.Dir, "indexes", "before-2.0"}

// hasOtherCopies reports whether the data folder may hold values outside the log and the store, such as in one of those
// that has been set aside. Any folder that it does not know counts, since a dictionary is better kept than lost.
func (p *Purger) hasOtherCopies() bool {
	names, err := p.eng.Volume().List(p.eng.Path())
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		return transfer.IsSpare(name) || !slices.Contains(ownFolders, name) && p.hasFiles(name)
	})
}

// hasFiles reports whether a name in the data folder may be that of a folder which is not empty.
func (p *Purger) hasFiles(name string) bool {
	info, err := p.eng.Volume().Stat(p.eng.Path(name))
	if err != nil || !info.IsDir() {
		return err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	names, err := p.eng.Volume().List(p.eng.Path(name))
	return err != nil || len(names) > 0
}
