package folder

import (
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
)

// searchedRowsMax bounds the search of one table for an edit that a late one awaits.
const searchedRowsMax = 4096

// timeFor returns the time of a batch (H4). That is its stamp, lowered to when it had surely been made, and then raised
// past the edits that it awaits and to its origin's batch before. So no wrong clock shows an edit without those.
// filling, which may be nil, has edits that are not in the folder yet.
func (f *Folder) timeFor(b *causal.Batch, madeBy table.Time, filling *Memtable) table.Time {
	at := min(table.OfStamp(b.Time), madeBy)
	before := causal.Dot{Origin: b.First.Origin, Counter: b.First.Counter - 1}
	if earlier, found := f.timeFrom(at, "", before, filling); found {
		at = max(at, earlier)
	}
	for i := range b.Edits {
		for _, a := range b.Edits[i].Awaits {
			if earlier, found := f.timeFrom(at, b.Edits[i].Key, a.Dot, filling); found {
				at = max(at, earlier+1)
			} else if stamp := table.OfStamp(a.Stamp); a.Dropped() && stamp >= at && f.Wants(a.Dot) {
				at = max(at, min(stamp, madeBy)+1) // it is in a gap, and its stamp is all that is known
			}
		}
	}
	return at
}

// timeInMemory needs mu.
func (f *Folder) timeInMemory(d causal.Dot) (at table.Time, found bool) {
	at, found = f.live.timeOf(d)
	for i := 0; i < len(f.frozen) && !found; i++ {
		at, found = f.frozen[i].timeOf(d)
	}
	return at, found
}

// timeFrom returns the time of one of a key's edits. It need not find one that is earlier than least, and so seldom
// reads the disk. With no key, the edit must be the last of its run.
func (f *Folder) timeFrom(least table.Time, key string, d causal.Dot, filling *Memtable) (at table.Time, found bool) {
	if at, found = filling.timeOf(d); found {
		return at, true
	}
	f.mu.Lock()
	at, found = f.timeInMemory(d)
	tables := f.contents.tables
	f.mu.Unlock()
	for i := 0; !found && i < len(tables) && tables[i].Latest >= least; i++ {
		run, has := tables[i].Runs.Find(d)
		switch {
		case !has:
		case run.Latest < least || run.Through == d.Counter:
			return run.Latest, true
		case key != "":
			return f.search(table.Position{Key: key, Time: least}, d)
		}
	}
	return at, found
}

// search looks for an edit among its key's rows from a position on.
func (f *Folder) search(from table.Position, d causal.Dot) (_ table.Time, found bool) {
	v := f.viewFiles()
	defer v.Close()
	for _, t := range v.Tables {
		run, has := t.Runs.Find(d)
		if !has {
			continue
		}
		c := t.Cursor()
		inRun := func(row *table.Row) bool { return row != nil && row.Key == from.Key && row.Time <= run.Latest }
		for row, n := c.Seek(from), 0; inRun(row) && n < searchedRowsMax; row, n = c.Next(), n+1 {
			if row.Dot.Origin == d.Origin && row.Dot.Counter >= d.Counter {
				return row.Time, row.Dot == d
			}
		}
	}
	return 0, false
}
