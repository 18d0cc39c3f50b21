package store

import (
	"errors"
	"slices"
)

// deadKeysMin deleted keys in a row take longer to step over than a seek does.
const deadKeysMin = 64

// A Listing walks a range of a moment for a reader who wants only the records that show something.
// It leaves out the [deadRanges], and reports those that it finds. It must be closed.
type Listing struct {
	// Records stands at the current record, and is not to be moved.
	*Records

	moment   *Moment
	backward bool
	ahead    []deadRange // the parts of the range that are left, in the walk's order; only the dead ones are proven
	step     func()
	err      error

	run      Range // from the first to the last of the dead keys since the last that was not
	deadKeys int   // in that
}

// List returns a listing of a range that has an end. It stands at the first record, or at the last to go backward.
// It calls step for each key that it passes over by itself.
func (m *Moment) List(keys Range, backward bool, step func()) *Listing {
	l := &Listing{moment: m, backward: backward, step: step}
	for _, dead := range m.dead {
		if shared, overlaps := dead.Within(keys); overlaps && dead.proven && keys.From < keys.To {
			l.ahead = append(l.ahead, deadRange{Range: Range{keys.From, shared.From}}, deadRange{Range: shared, proven: true})
			keys.From = shared.To
		}
	}
	l.ahead = slices.DeleteFunc(append(l.ahead, deadRange{Range: keys}), deadRange.empty)
	if backward {
		slices.Reverse(l.ahead)
	}
	l.settle()
	return l
}

// Valid reports whether the listing stands at a record.
func (l *Listing) Valid() bool { return l.Records != nil && l.Records.Valid() }

// Next moves on. dead says that the current record shows nothing, and will not until it is edited.
func (l *Listing) Next(dead bool) {
	if dead {
		l.noteDeadKey()
	} else {
		l.endRun()
	}
	l.Records.Next()
	l.settle()
}

// settle moves on to a key that has a record, unless it stands at one.
func (l *Listing) settle() {
	for l.err == nil {
		switch {
		case l.Valid() && !l.it.IsDeleted():
			return
		case l.Valid():
			l.noteDeadKey()
			l.step()
			l.Records.Next()
		case l.Records != nil:
			l.err, l.Records = l.Records.Close(), nil
		case len(l.ahead) == 0:
			return
		default:
			l.enter(l.ahead[0])
			l.ahead = l.ahead[1:]
		}
	}
}

func (l *Listing) enter(part deadRange) {
	if part.proven {
		l.noteDead(part.Range, deadKeysMin)
		return
	}
	walk := l.moment.tree.Walk()
	walk.Deleted = true
	l.Records = l.moment.recordsBy(walk, part.Range, l.backward)
}

func (l *Listing) noteDeadKey() {
	after := l.Key() + "\x00"
	l.noteDead(Range{after[:len(after)-1], after}, 1)
}

func (l *Listing) noteDead(keys Range, count int) {
	if l.deadKeys == 0 {
		l.run = keys
	}
	l.run, l.deadKeys = Range{min(l.run.From, keys.From), max(l.run.To, keys.To)}, l.deadKeys+count
}

func (l *Listing) endRun() {
	if s := l.moment.store; l.deadKeys >= deadKeysMin && l.moment.sound {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.unbatched == 0 {
			s.dead.add(l.run, l.moment.deadReports)
		}
	}
	l.deadKeys = 0
}

// Close ends the listing, and returns the error that ended it early, if one did.
func (l *Listing) Close() error {
	if l.Records != nil {
		l.err = errors.Join(l.err, l.Records.Close())
	}
	if l.err == nil {
		l.endRun()
	}
	return l.err
}
