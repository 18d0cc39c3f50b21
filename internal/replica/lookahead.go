package replica

// A moment is how far the store had come when something was read from it.
type moment struct{ applied, landings uint64 }

func (r *Replica) moment() moment { return moment{r.applied.Load(), r.landings.Load()} }

// unchangedSince reports whether no edit can have touched key since then.
func (r *Replica) unchangedSince(key string, then moment) bool {
	return r.slot(key).Load() <= then.applied && r.landings.Load() == then.landings && then.landings%2 == 0
}

// A lookahead holds records, or receipts, that were read before taking the turn, so that a
// slow disk read holds up nobody else.
type lookahead[R any] struct {
	at      moment
	read    func(key string) (R, error)
	keys    []string
	records []R
}

func lookAhead[R any](r *Replica, keys []string, read func(string) (R, error)) (l lookahead[R], err error) {
	l = lookahead[R]{at: r.moment(), read: read, keys: keys, records: make([]R, len(keys))}
	for i, key := range keys {
		if l.records[i], err = read(key); err != nil {
			break
		}
	}
	return l, err
}

// refresh reads again the records that may have changed. It needs the turn.
func (l lookahead[R]) refresh(r *Replica) (err error) {
	for i, key := range l.keys {
		if !r.unchangedSince(key, l.at) {
			if l.records[i], err = l.read(key); err != nil {
				break
			}
		}
	}
	return err
}
