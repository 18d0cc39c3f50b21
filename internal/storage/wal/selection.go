package wal

import (
	"errors"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/prefetch"
)

const (
	// Endless is credit that never runs out.
	Endless = math.MaxUint64
	// passedMax is how many entries one call to Next passes over, so that its caller can soon give way.
	passedMax = 16 << 10
	// After idlePages from memory, a selection gives up the buffers with which it has read files.
	idlePages = 256
)

// A Selection reads the log by origin. It has a cursor and some credit for each origin that is wanted, and yields
// their batches in the order of the log, oldest first. So a batch comes after all that it depends on, if those are
// wanted too and have credit. An origin that is out of credit, or has come to a gap, holds up no other.
//
// It holds one page of entries and its cursors' listings at most, and no file, so it needs no closing.
// One goroutine at a time may use it.
type Selection struct {
	log      *Log
	had      func(causal.Origin) uint64
	cursors  []originCursor
	numbers  causal.Table[int32]        // of each origin's cursor, from 1
	followed map[causal.MemberID]uint64 // the credit of each one's new origins
	gaps     []causal.Dot

	// One scan serves every cursor. A cursor that is scanning has its next entry at or after both at and its own from.
	at spot
	// unseen is the first spot that has not been searched for new origins. The scan never jumps over it.
	unseen  spot
	members memberFilter // has the members of the scanning cursors, and those that are followed
	// replan says that the set of cursors which should be scanning may have changed.
	replan     bool
	awaitsSync uint64 // the lowest of the cursors'
	sawDamage  bool   // since the scan was last at the end of the log

	page        page
	window, own reader
	sealed      sealedReading
	yielded     []Entry
	// While it reads files, it keeps the last packed page, and unpacks batches at the end of plain.
	spent page
	plain []byte
	idle  int    // pages from memory since the last from a file
	read  uint64 // entries, from files
}

// An originCursor is one origin's place in a Selection.
type originCursor struct {
	origin       causal.Origin
	given, until uint64
	from         spot    // zero until it has been located
	awaitsSync   uint64  // the position of its next entry, if that is an own one which was not synced (R5)
	listing      listing // what is left of its entries in the sealed segment that it was last in
	scanning     bool
	stopped      bool // by a gap, or by Forget
}

// A memberFilter has a bit for each member, which those whose IDs are 4,096 apart share.
type memberFilter [64]uint64

func (f *memberFilter) add(m causal.MemberID) { f[m/64%64] |= 1 << (m % 64) }

func (f *memberFilter) mayHave(m causal.MemberID) bool { return f[m/64%64]&(1<<(m%64)) != 0 }

// Select returns a selection that wants nothing yet. It asks had where to begin a new origin of a followed member.
func (l *Log) Select(had func(causal.Origin) uint64) *Selection {
	end := spot(l.Head() + 1)
	return &Selection{
		log: l, had: had, followed: map[causal.MemberID]uint64{}, at: end, unseen: end,
		window: reader{stream: l.window}, own: reader{stream: l.own},
	}
}

// cursor returns nil for an origin that has none. The result lasts until the next is added.
func (s *Selection) cursor(o causal.Origin) *originCursor {
	if number := s.numbers.Get(o); number > 0 {
		return &s.cursors[number-1]
	}
	return nil
}

// Want places an origin's cursor after one counter, with credit for the batches that begin at or before another.
func (s *Selection) Want(o causal.Origin, after, until uint64) {
	if s.cursor(o) == nil {
		s.cursors = append(s.cursors, originCursor{})
		*s.numbers.At(o) = int32(len(s.cursors))
	}
	*s.cursor(o), s.replan = originCursor{origin: o, given: after, until: until}, true
	s.gaps = slices.DeleteFunc(s.gaps, func(d causal.Dot) bool { return d.Origin == o })
}

// Allow changes the credit of an origin that is wanted, and leaves its cursor where it is.
func (s *Selection) Allow(o causal.Origin, until uint64) {
	if c := s.cursor(o); c != nil {
		c.until, s.replan = until, s.replan || c.scanning != (c.given < until)
	}
}

// Forget stops an origin until it is wanted again, even if its member is followed.
func (s *Selection) Forget(o causal.Origin) {
	s.Want(o, s.Given(o), 0)
	s.cursor(o).stopped = true
}

// Follow wants the origins of a member that turn up from now on, each with credit for so many edits.
// The caller must Want those that the replica has already.
func (s *Selection) Follow(m causal.MemberID, credit uint64) { s.followed[m], s.replan = credit, true }

// Unfollow undoes Follow, and drops the cursors of all the member's origins.
func (s *Selection) Unfollow(m causal.MemberID) {
	delete(s.followed, m)
	s.cursors = slices.DeleteFunc(s.cursors, func(c originCursor) bool { return c.origin.Member() == m })
	s.gaps = slices.DeleteFunc(s.gaps, func(d causal.Dot) bool { return d.Origin.Member() == m })
	s.numbers.Clear()
	for i := range s.cursors {
		*s.numbers.At(s.cursors[i].origin) = int32(i + 1)
	}
	s.replan = true
}

// Given returns the counter that an origin's cursor is after, or zero if it has none.
func (s *Selection) Given(o causal.Origin) uint64 {
	if c := s.cursor(o); c != nil {
		return c.given
	}
	return 0
}

// Gaps returns the next dot of each origin that has stopped since the last call because the log lacks that edit.
// Of an origin's edits that are later than all that the log has had, only Held can tell.
func (s *Selection) Gaps() (gaps []causal.Dot) {
	gaps, s.gaps = s.gaps, nil
	return gaps
}

// TakeRead returns how many entries have been read from files since the last call.
func (s *Selection) TakeRead() (entries uint64) {
	entries, s.read = s.read, 0
	return entries
}

// AwaitsSync returns the position up to which the log must be synced before an own edit is yielded, or zero.
// Other members' edits pass such an edit: nobody has seen it, so none of them depends on it.
func (s *Selection) AwaitsSync() uint64 { return s.awaitsSync }

// Passed returns the position up to which the last call to Next has left nothing that had credit.
func (s *Selection) Passed() uint64 {
	if s.awaitsSync > 0 {
		return min(uint64(max(s.at, 1)), s.awaitsSync) - 1
	}
	return uint64(max(s.at, 1)) - 1
}

// Next returns the next entries, and stops once their batches have some bytes. With more set it should be called
// again at once, even if it has returned none. The slice lasts until then. The batches are shared, and may be kept.
// After an error the entries still count, the origins that it concerns are among the Gaps, and the others go on.
func (s *Selection) Next(bytes int) (entries []Entry, more bool, err error) {
	defer s.sealed.closeFile()
	prefetch.All(s.numbers.Memory())
	prefetch.All(s.cursors[:min(len(s.cursors), 64)])
	clear(s.yielded)
	s.yielded = s.yielded[:0]
	synced := s.log.Synced()
	s.replan = s.replan || s.awaitsSync > 0 && s.awaitsSync <= synced
	for passed := 0; bytes > 0 && passed < passedMax; {
		if s.replan {
			s.plan(synced)
		}
		if !s.page.has(s.at) {
			cost, atEnd, err := s.turnPage()
			if passed += cost; err != nil || atEnd {
				return s.yielded, !atEnd, err
			} else if !s.page.has(s.at) {
				continue
			}
		}
		from := s.at
		bytes = s.scan(bytes, synced)
		passed, s.unseen = passed+int(s.at-from)+1, max(s.unseen, s.at)
		if !s.page.has(s.at) {
			s.page = page{} // or it would hold a large batch while that is sent
		}
	}
	return s.yielded, true, nil
}

// plan chooses the cursors that scan, and moves the scan to the earliest of them.
func (s *Selection) plan(synced uint64) {
	if len(s.followed) == 0 {
		s.unseen = spot(s.log.Head() + 1)
	}
	at := s.unseen
	s.members, s.awaitsSync, s.replan = memberFilter{}, 0, false
	for m := range s.followed {
		s.members.add(m)
	}
	for i := range s.cursors {
		c := &s.cursors[i]
		if c.scanning {
			c.from = max(c.from, s.at)
		}
		if c.scanning = false; c.stopped || c.given >= c.until {
			continue
		} else if c.awaitsSync > synced {
			s.noteUnsynced(c.awaitsSync)
			continue
		} else if c.from == 0 {
			var held bool
			if c.from, held = s.log.locate(c.next()); !held {
				s.stopAtGap(c)
				continue
			}
		}
		c.scanning, at = true, min(at, c.from)
		s.members.add(c.origin.Member())
	}
	s.at = at
}

func (c *originCursor) next() causal.Dot { return causal.Dot{Origin: c.origin, Counter: c.given + 1} }

func (s *Selection) noteUnsynced(position uint64) {
	if s.awaitsSync == 0 || position < s.awaitsSync {
		s.awaitsSync = position
	}
}

func (s *Selection) stopAtGap(c *originCursor) {
	c.scanning, c.stopped, s.gaps = false, true, append(s.gaps, c.next())
}

// scan yields what is wanted from the rest of the page, and returns how many of the bytes are left.
// It stops before the first entry of a new origin, whose cursor must be placed first.
func (s *Selection) scan(bytes int, synced uint64) int {
	p, i := &s.page, int(s.at-s.page.first)
	for ; i < len(p.origins) && bytes > 0; i++ {
		origin := p.origins[i]
		if !s.members.mayHave(origin.Member()) {
			continue
		}
		c := s.cursor(origin)
		if c == nil && s.adopt(origin) {
			break
		} else if c == nil || !c.scanning {
			continue
		}
		switch first, last, position := p.span(i); {
		case last <= c.given:
			continue
		case first != c.given+1:
			s.stopAtGap(c)
		case position > synced && origin.Member() == s.log.opts.Member:
			c.scanning, c.from, c.awaitsSync = false, p.first+spot(i), position
			s.noteUnsynced(position)
		case !s.yield(i):
			s.stopAtGap(c)
		default:
			bytes -= len(s.yielded[len(s.yielded)-1].Batch)
			c.given, c.from, c.scanning = last, p.first+spot(i+1), last < c.until
		}
		s.replan = s.replan || !c.scanning
	}
	s.at = p.first + spot(i)
	return bytes
}

// yield adds an entry of the page to the result, unless it is malformed.
// Its caller's coding of the batch would wait for memory, so it prefetches the start of that.
func (s *Selection) yield(i int) bool {
	e, ok := s.page.entry(i, &s.plain)
	if ok {
		prefetchBatch(&e)
		s.yielded = append(s.yielded, e)
	}
	return ok
}

// adopt wants an origin that has no cursor, if its member is followed.
func (s *Selection) adopt(o causal.Origin) bool {
	credit, followed := s.followed[o.Member()]
	if followed {
		after := s.had(o)
		s.Want(o, after, after+min(credit, Endless-after))
	}
	return followed
}

// turnPage reads the page at the scan's spot, or else moves the scan. Its cost is in entries passed.
func (s *Selection) turnPage() (cost int, atEnd bool, err error) {
	const entryCost, readCost = 32, passedMax / 4
	wholePage := true
	if s.at < 0 {
		wholePage, cost, err = false, readCost, s.readOwnPage()
		s.read += uint64(len(s.page.origins))
	} else if p, inMemory := s.log.recentPage(uint64(s.at)); inMemory {
		if s.page, atEnd = p, len(p.origins) == 0; atEnd && s.sawDamage {
			s.stopAtLostEnds()
		}
		if s.idle++; s.idle == idlePages {
			s.releaseBuffers()
		}
		return 0, atEnd, nil
	} else if s.idle = 0; s.enterSealed() {
		if s.replan {
			return entryCost, false, nil
		}
		before := s.read
		s.page = page{}
		wholePage, err = s.turnSealedPage()
		cost = entryCost + int(s.read-before)
	}
	if wholePage {
		cost, err = cost+readCost, s.readWholePage()
	}
	if errors.Is(err, ErrDropped) {
		s.relocate()
		return readCost, false, nil
	} else if err != nil {
		s.stopAtUnreadable()
	}
	s.sawDamage = s.sawDamage || s.page.damaged
	return cost, false, err
}

func (s *Selection) readWholePage() (err error) {
	if s.spent.has(s.at) { // as when a late origin is given a little more credit
		s.page = s.spent
		return nil
	}
	if s.page, err = s.window.readPage(uint64(s.at), s.spent); s.sealed.has(s.at) {
		s.log.noteScanned(s.sealed.seg.salt, len(s.page.origins))
	}
	if s.read += uint64(len(s.page.origins)); s.page.book != nil {
		s.spent = s.page
	} else {
		s.spent.origins = s.spent.origins[:0] // since the attempt may have written over its chunk
	}
	return err
}

func (s *Selection) releaseBuffers() {
	s.sealed.closeFile()
	s.spent, s.plain, s.window.book, s.sealed = page{}, nil, placedCodebook{}, sealedReading{}
	for i := range s.cursors {
		if c := &s.cursors[i]; c.scanning {
			c.listing = listing{}
		}
	}
}

// readOwnPage reads own edits that have left the window. After the last, it moves the scan to the window's start.
func (s *Selection) readOwnPage() error {
	window := s.log.window.first()
	entries, err := s.own.read(s.at.ownPosition())
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(entries, func(e Entry) bool { return e.twin >= window }); i >= 0 {
		entries = entries[:i]
	}
	for i := range entries {
		entries[i] = entries[i].mirrored()
	}
	if s.page = pageOf(s.at, entries); len(entries) == 0 {
		s.at, s.replan = spot(window), true
	}
	return nil
}

// relocate follows the drop of the entry at the scan's spot.
func (s *Selection) relocate() {
	for i := range s.cursors {
		if c := &s.cursors[i]; c.scanning && c.from <= s.at {
			c.scanning, c.from = false, 0
		}
	}
	s.sealed.seg, s.page = segment{}, page{}
	s.unseen, s.replan = max(s.unseen, spot(s.log.window.first())), true
}

// stopAtUnreadable follows a failure to read the scan's spot. It stops the origins that were to be read from files,
// and gives up the search for new ones there, so that those in memory can go on.
func (s *Selection) stopAtUnreadable() {
	s.log.mu.Lock()
	inMemory := spot(min(s.log.tail.first(), s.log.head+1))
	s.log.mu.Unlock()
	for i := range s.cursors {
		c := &s.cursors[i]
		if !c.scanning || c.from > s.at {
			continue
		}
		from, held := s.log.locate(c.next())
		if c.from = from; !held || from < inMemory {
			s.stopAtGap(c)
		}
	}
	s.page, s.unseen, s.replan = page{}, max(s.unseen, inMemory), true
}

// stopAtLostEnds stops each origin whose last edits the scan has passed and not found. No later one shows that gap.
func (s *Selection) stopAtLostEnds() {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	for i := range s.cursors {
		c := &s.cursors[i]
		if o := s.log.origins.Get(c.origin); c.scanning && c.given < o.last && spot(o.position) < s.at {
			s.stopAtGap(c)
		}
	}
	s.sawDamage = false
}
