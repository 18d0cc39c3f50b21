package oracle

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Ledger knows writes by their values, which must all differ. It is for histories in which a
// dot may name two edits (R15), so that a clock does not say what must be shown.
type Ledger struct{ Writes []*Write }

// A Write is a put, a delete or an increment that was not refused.
type Write struct {
	Key, Value string // the value is empty unless it is a put
	Amount     int64  // of an increment, or less what a set to zero had read
	Saw        []string
	Dot        causal.Dot
	// Sure says that it was acknowledged, and that some disk still has it.
	Sure bool
	// Salvaged says that it was made on a side of a fork that has been salvaged, and Suspect that it is of the forked
	// origin. A salvaged write may fail to remove another, if that is suspect, or a suspect one has removed it.
	// If its key was only Listed, it may have no effect but to be in the list.
	Salvaged, Suspect, Listed bool
}

// CheckWritten judges a read at any time: it shows only what was written to its key.
func (l *Ledger) CheckWritten(key string, shown []string) error {
	for _, value := range shown {
		if !slices.ContainsFunc(l.Writes, func(w *Write) bool { return w.Key == key && w.Value == value }) {
			return fmt.Errorf("%s shows %.12q, which nobody wrote", key, value)
		}
	}
	return nil
}

// CheckFinal judges a read once the replicas have converged, and the values that a salvage has listed for its key.
func (l *Ledger) CheckFinal(key string, shown, listed []string) error {
	for _, w := range l.Writes {
		if w.Key != key || w.Value == "" {
			continue
		}
		saw := func(later *Write) bool { return slices.Contains(later.Saw, w.Value) }
		suspected := w.Suspect || slices.ContainsFunc(l.Writes, func(later *Write) bool { return later.Suspect && saw(later) })
		replaced := func(later *Write) bool {
			return later.Sure && !later.Listed && !(later.Salvaged && suspected) && saw(later)
		}
		switch at := slices.Index(shown, w.Value); {
		case at < 0 && w.Sure && !((w.Listed || w.Suspect) && slices.Contains(listed, w.Value)) && !slices.ContainsFunc(l.Writes, saw):
			return fmt.Errorf("%s has lost %.12q, made as %s, which no writer had seen", key, w.Value, w.Dot)
		case at < 0:
		case slices.Contains(shown[at+1:], w.Value):
			return fmt.Errorf("%s shows %.12q, made as %s, twice", key, w.Value, w.Dot)
		case slices.ContainsFunc(l.Writes, replaced):
			return fmt.Errorf("%s shows %.12q, made as %s, which was replaced", key, w.Value, w.Dot)
		}
	}
	return l.CheckWritten(key, slices.Concat(shown, listed))
}

// CheckTotal is CheckFinal for the counter.
func (l *Ledger) CheckTotal(total int64) error {
	var least, most int64
	for _, w := range l.Writes {
		if w.Sure && !w.Listed {
			least, most = least+w.Amount, most+w.Amount
		} else {
			least, most = least+min(w.Amount, 0), most+max(w.Amount, 0)
		}
	}
	if total < least || total > most {
		return fmt.Errorf("the counter is %d, and its increments come to between %d and %d", total, least, most)
	}
	return nil
}
