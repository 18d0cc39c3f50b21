package replication

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/storage/store"
)

// The kinds of frame. A connection's first frame says what it is for:
//
//	link      link (the caller's address) → proceed, then news and edits both ways
//	replay    replay → edits... done
//	transfer  transfer → proceed, ask → offer, proceed → (values, part)... , done
//
// Any request may get a refusal instead, and a ping may come at any time.
const (
	kindLink byte = iota + 1
	kindReplay
	_ // asked for a transfer whose parts were not in columns
	kindProceed
	kindRefusal
	kindPing
	kindNews
	kindEdits
	kindAsk
	kindOffer
	kindPart
	kindDone
	kindTransfer
	kindValues
	kindResync      // a transfer that will ask for every record
	kindRetiredLink // a link whose caller has been told that it is removed
	kindOwed        // its answer to being refused: one edit that it holds and the peer lacks
	kindRange       // a request for damaged records, and its reply
)

const (
	// frameBytesMax holds the largest batch, with its contexts.
	frameBytesMax = 32 << 20
	// partBytesMax holds a record of a thousand siblings of the largest size.
	partBytesMax = 1<<31 - 1
)

// A refusal is a peer's reason for saying no.
type refusal string

const (
	refusedRemoved refusal = "you have been removed from the cluster"
	refusedRetired refusal = "I have been removed from the cluster"
	refusedBusy    refusal = "busy; ask another"
	refusedStale   refusal = "I must catch up with a current member first"
	// Unlike being busy, this can last for hours, and nobody should wait for it.
	refusedSyncing refusal = "I need a full resync myself"
	refusedGone    refusal = "that snapshot is gone"
	refusedResync  refusal = "you need a full resync"
)

func (r refusal) Error() string { return "refused: " + string(r) }

func (r refusal) send(conn *transport.Conn) error {
	return errors.Join(r, conn.Send(kindRefusal, []byte(r)))
}

// detailMark ends a refusal's reason, if more follows.
const detailMark = '\n'

func (r refusal) sendWith(conn *transport.Conn, detail []byte) error {
	return errors.Join(r, conn.Send(kindRefusal, append(append([]byte(r), detailMark), detail...)))
}

// receive returns the next frame that is not a ping. A refusal is an error, and its payload the detail.
func receive(conn *transport.Conn, bytesMax int) (kind byte, payload []byte, err error) {
	for kind = kindPing; kind == kindPing && err == nil; {
		kind, payload, err = conn.Receive(bytesMax)
	}
	if kind == kindRefusal {
		reason, detail, _ := bytes.Cut(payload, []byte{detailMark})
		payload, err = detail, refusal(reason[:min(len(reason), 100)])
	}
	return kind, payload, err
}

// expect receives a frame that must be of one kind.
func expect(conn *transport.Conn, want byte, bytesMax int) ([]byte, error) {
	kind, payload, err := receive(conn, bytesMax)
	if err == nil && kind != want {
		err = unexpected(kind)
	}
	return payload, err
}

func unexpected(kind byte) error {
	return fmt.Errorf("a frame of kind %d: %w", kind, codec.ErrMalformed)
}

// A mood is the part of a member's state that is in all its news.
type mood uint8

const (
	moodReady    mood = 1 << iota // it answers clients, and has not been told that it is removed
	moodPaused                    // it cannot deliver, so push it nothing
	moodBusy                      // it promises a frame every quarter round
	moodSwamped                   // edits are arriving faster than it can deliver them
	moodShedding                  // it would rather neither relay nor replay
)

// news is everything on a link that is not an edit. It says only what has
// changed since the last.
type news struct {
	mood   mood
	spare  uint64        // percent of a core
	sentAt time.Duration // by the sender's own clock, after the link opened
	// round says that clock and watermark bring the peer's view up to date.
	round            bool
	clock, watermark []causal.Dot // in order, and shared between links
	reported         uint64       // edits, by the last report that the sender has of the peer
	distances        []distance
	unsubscribe      []causal.MemberID
	subscribe        []subscription
	has              []causal.Dot // of the members in subscribe
	reports          []stability.Report
	// tooFar says that pushes cannot bring the peer all that it lacks.
	tooFar bool
}

type distance struct {
	member causal.MemberID
	hops   int
}

// A subscription asks for a member's edits and reports from now on.
type subscription struct {
	member causal.MemberID
	report stability.Stamp
}

func (n *news) empty() bool {
	return !n.round && !n.tooFar && len(n.distances)+len(n.unsubscribe)+len(n.subscribe)+len(n.reports) == 0
}

func appendMember(m causal.MemberID, b []byte) []byte { return codec.AppendUint(b, m) }

func (n *news) append(b []byte, clocks *causal.Abridger) []byte {
	b = codec.AppendBool(codec.AppendBool(codec.AppendUint(b, n.mood), n.round), n.tooFar)
	b = codec.AppendUint(codec.AppendUint(b, n.spare), n.sentAt.Milliseconds())
	b = codec.AppendUint(b, n.reported)
	b = clocks.Append(clocks.Append(clocks.Append(b, n.clock), n.watermark), n.has)
	b = codec.AppendList(b, n.distances, func(d distance, b []byte) []byte { return codec.AppendUint(appendMember(d.member, b), d.hops) })
	b = codec.AppendList(b, n.unsubscribe, appendMember)
	b = codec.AppendList(b, n.subscribe, func(s subscription, b []byte) []byte { return s.report.Append(appendMember(s.member, b)) })
	return codec.AppendList(b, n.reports, func(r stability.Report, b []byte) []byte { return r.Append(b, clocks) })
}

func parseNews(payload []byte, clocks *causal.Abridger) (news, error) {
	r := codec.NewReader(payload)
	n := news{mood: mood(r.Uint()), round: r.Bool(), tooFar: r.Bool()}
	n.spare, n.sentAt, n.reported = r.Uint(), time.Duration(r.Uint())*time.Millisecond, r.Uint()
	n.clock, n.watermark, n.has = clocks.Read(r), clocks.Read(r), clocks.Read(r)
	n.distances = codec.ReadList(r, 2, func(r *codec.Reader) distance {
		return distance{causal.ReadMember(r), int(min(r.Uint(), transport.Unreachable))}
	})
	n.unsubscribe = codec.ReadList(r, 1, causal.ReadMember)
	n.subscribe = codec.ReadList(r, 3, func(r *codec.Reader) subscription {
		return subscription{causal.ReadMember(r), stability.ReadStamp(r)}
	})
	n.reports = readReports(r, clocks)
	return n, r.Done()
}

// readReports holds the sender to the bounds of takeReports, since a few bytes
// can make this member copy much of a long clock.
func readReports(r *codec.Reader, clocks *causal.Abridger) (reports []stability.Report) {
	count, entries := r.Count(4), 0
	for range count {
		if count > namedMax || entries > reportEntriesMax {
			r.Fail()
			return nil
		}
		report := stability.ReadReport(r, clocks)
		reports, entries = append(reports, report), entries+report.Entries()
	}
	return reports
}

// A replayRequest asks for edits in the sender's delivery order.
type replayRequest struct {
	has causal.Clock
	// until says where to stop. If it is empty, that is the sender's clock.
	until causal.Clock
	// follow asks the sender never to stop.
	follow bool
}

func (q replayRequest) append(b []byte) []byte {
	return codec.AppendBool(q.until.Append(q.has.Append(b)), q.follow)
}

func parseReplayRequest(payload []byte) (replayRequest, error) {
	r := codec.NewReader(payload)
	q := replayRequest{has: causal.ReadClock(r), until: causal.ReadClock(r), follow: r.Bool()}
	return q, r.Done()
}

func appendAsk(b []byte, ask replica.Ask, after string) []byte {
	b = codec.AppendList(ask.Clock.Append(b), ask.Listed, func(key string, b []byte) []byte { return codec.AppendBytes(b, key) })
	return codec.AppendBytes(codec.AppendBool(b, ask.Full), after)
}

func parseAsk(payload []byte) (ask replica.Ask, after string, err error) {
	r := codec.NewReader(payload)
	ask.Clock = causal.ReadClock(r)
	ask.Listed = codec.ReadList(r, 2, func(r *codec.Reader) string { return string(r.Bytes()) })
	ask.Full, after = r.Bool(), string(r.Bytes())
	return ask, after, r.Done()
}

func appendOffer(b []byte, o replica.Offer) []byte {
	b = o.Watermark.Append(o.Copies.Append(o.Clock.Append(codec.AppendBytes(b, o.Snapshot))))
	return codec.AppendUint(codec.AppendUint(codec.AppendBool(b, o.Full), o.Records), o.Bytes)
}

func parseOffer(payload []byte) (replica.Offer, error) {
	r := codec.NewReader(payload)
	o := replica.Offer{
		Snapshot: string(r.Bytes()), Clock: causal.ReadClock(r), Copies: causal.ReadCopies(r), Watermark: causal.ReadClock(r),
		Full: r.Bool(), Records: r.Uint(), Bytes: int64(r.Uint() & (1<<63 - 1)),
	}
	if o.Snapshot == "" || !o.Clock.CoversAll(o.Watermark) {
		r.Fail()
	}
	return o, r.Done()
}

// appendPart leaves out the values, which go ahead in a frame of their own.
func appendPart(b []byte, p replica.Part) []byte {
	b = codec.AppendList(codec.AppendBool(codec.AppendBytes(b, p.Through), p.Last), p.Holes, store.Range.Append)
	b = codec.AppendUint(codec.AppendUint(b, p.Read), p.Sent)
	return codec.AppendBytes(codec.AppendBytes(b, p.Deltas.Shapes), p.Deltas.Numbers)
}

func parsePart(payload []byte) (replica.Part, error) {
	r := codec.NewReader(payload)
	p := replica.Part{Through: string(r.Bytes()), Last: r.Bool(), Holes: codec.ReadList(r, 2, store.ReadRange), Read: int(uint32(r.Uint())), Sent: int(uint32(r.Uint()))}
	p.Deltas = causal.Columns{Shapes: r.Bytes(), Numbers: r.Bytes()}
	return p, r.Done()
}
