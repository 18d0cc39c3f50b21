package causal

import (
	"cmp"

	"depotledger.example/depot/internal/codec"
)

// An Answer makes the context that a write returns, from the one that it was sent with. That context has seen the write, all
// that the request had, and no live part that the request had not. A retry's record keeps the Answer, which is small.
type Answer struct {
	// Context is what the write has added to the request's, unless Whole says that it takes the place of all but its Tally.
	Context
	Whole bool

	// after is where the range that ends at the write's dot begins. It spans no other edit of the key, unless that has been
	// removed. If the record's floor may hide one, alone is set, and the range is the dot alone.
	after uint64
	alone bool
}

// Answer returns the write's. sawCounters says that the context has seen every live running sum.
//
// A request that has seen all that lives gets the context of a read, so a client that
// writes without reading keeps a small one, and also covers the tombstones that its write drops.
func (d *Draft) Answer(sawCounters bool) Answer {
	request := &d.context
	switch {
	case len(d.unseen.except) > 0 || !sawCounters:
		a := Answer{after: d.ownTop.Dot.Counter, alone: d.header.Floor != 0 && d.ownTop.Stamp <= d.header.Floor}
		if joined, replaced := d.joinFragments(); joined != nil {
			a.Context, a.Whole = d.request, true
			a.Seen, a.Bans, a.Tally = joined, a.Bans.Union(replaced).abridged(), Tally{}
		}
		return a
	case d.header.Floor != 0 && request.Horizon.Floor != 0: // a second horizon would only fill the retry's record
		header := Header{Gone: d.header.Gone, Bans: d.header.Bans}
		read := d.reading.Context(&header, d.at)
		read.Bans = read.Bans.beyond(request.Bans)
		return Answer{Context: read}
	}
	// What the request has seen and this replica lacks is in no read here.
	read := d.reading.Context(d.header, d.at)
	read.Seen = read.Seen.Union(request.Seen.Without(request.Except).Of(func(last Dot) bool { return !d.at.Covers(last) }))
	read.Bans = read.Bans.Union(request.Bans.toCome(d.at, noOrigin)).abridged()
	if until := d.Lacked().Until; len(until) > 0 {
		read.Bans = read.Bans.Union(Bans{{Everything, Selection{Until: until}}})
	}
	return Answer{Context: read, Whole: true}
}

// At returns the answer to an edit that was made as dot, with its own counts. Those have no dots yet.
func (a Answer) At(dot Dot, versioned bool, own Tally) Answer {
	more := Context{Tally: Tally{Counts: own.Counts.at(dot, 0, nil), Mixed: own.Mixed.at(dot, 0, nil), Markers: own.Markers.at(dot, 0, nil)}}
	if versioned && a.alone {
		more.Seen = DotSet{Only(dot)}
	} else if versioned {
		more.Seen = DotSet{{dot.Origin, a.after, dot.Counter}}
	}
	return Answer{Context: a.Context.With(more), Whole: a.Whole}
}

// To returns the context for the client that sent request.
func (a Answer) To(request Context) Context {
	if a.Whole {
		tally := Context{Tally: request.Tally}.With(Context{Tally: a.Tally}).Tally
		tally.Summary = cmp.Or(a.Summary, request.Summary)
		a.Tally = tally
		return a.Context
	}
	written := request.With(a.Context)
	written.Bans = written.Bans.abridged()
	return written
}

// Append appends the encoding of an Answer that At has returned.
func (a Answer) Append(b []byte) []byte { return a.Context.Append(codec.AppendBool(b, a.Whole)) }

// ReadAnswer reads what Answer.Append wrote.
func ReadAnswer(r *codec.Reader) Answer {
	whole := r.Bool()
	return Answer{Context: ReadContext(r), Whole: whole}
}
