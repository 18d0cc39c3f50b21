package parent

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
)

// heartbeat is the longest silence in an answer, with room for a linger within the five seconds that are promised.
const heartbeat = 4 * time.Second

// turnStretches is how many stretches a pull reads by itself between two flushes, each of which may wait for a sync.
const turnStretches = 8

// An Answer carries a pull's frames to its edge. The first Write begins it, and each is sent at once.
type Answer interface {
	io.Writer
	// Check returns an error once the edge may have no more, as when its token is revoked.
	Check() error
	// Compared says that the request's hashes are no longer held.
	Compared()
}

// A pull is one answer in progress.
type pull struct {
	p        *Parent
	edge     string
	former   []string // the other edges whose receipts it has
	ticket   uint64   // its place in the queue for turns
	prefixes []string // of the records' keys that it wants: receipts, documents, files and values, in order
	digest   []byte   // of the prefixes. It begins each position, since that means nothing under others

	keeper *engine.Subscription // keeps the log that a long comparison, or the catching up after it, has yet to read
	pace   budget.Pace          // of its latest turn

	answer   Answer
	frames   *wire.Writer
	unsent   bytes.Buffer
	reveals  uint64 // the last log position that the unsent frames tell of
	sentAt   time.Time
	members  *roster.Roster // as of the last hello
	disk     uint64         // likewise
	stalled  bool           // likewise
	heard    int            // likewise, how many revocations its roster lacked
	savedAt  bool           // likewise
	declared *wire.Declared // what the edge has; nil if it wants no declarations
	receipts []wire.Receipt // for the first hello
	givenUp  [][2]string    // for every hello

	filesUnder   wire.Prefixes // nil if it takes no files
	takesSavedAt bool
	takesMarkers bool
	marked       bool // it has sent one, so its positions are no good to resume from
	regained     int  // how many lost dictionaries had come back when it began

	commit   wire.Commit // so far
	changed  bool        // there is something to commit
	unstable unstable
	levelAt  time.Time // when it began, or last had all of the log
}

// Pull serves an edge until ctx ends or something fails. If it has written nothing by then, the error is a refusal.
// former has the edges that the request's former tokens name.
func (p *Parent) Pull(ctx context.Context, edge *token.Grant, req *wire.Pull, answer Answer, former ...string) error {
	if err := cmp.Or(checkPull(edge, *req), p.host.CanRead(), p.checkSyncing()); err != nil {
		return err
	}
	p.registry.expect(edge.Name)
	ctx, done := p.bound(ctx)
	defer done()
	listed := len(req.Streams)
	req.Streams = slices.DeleteFunc(req.Streams, func(id causal.Origin) bool { return id == wire.TakesMarkers })
	takes := listed - len(req.Streams)
	s := p.newPull(edge.Name, req.Prefixes.Minimal(), takes > 2, answer)
	s.inherit(former)
	s.takesMarkers, s.takesSavedAt, s.regained = takes > 0, takes > 1, p.regained()
	if req.Vouchers {
		s.frames.VouchWith(p.vouch)
	}
	if req.Declared != nil { // a parent that is behind must not give a role back what it has lost
		if _, err := p.awaitClock(ctx, p.r.Declarations().Lacking(req.Declared.Written)); err != nil {
			return err
		}
		s.declared = new(*req.Declared)
	}
	s.receipts = p.receiptsFor(ctx, edge.Name, req)
	begin := s.resume
	if len(req.Position) == 0 {
		begin = s.compare
	}
	keeper, err := p.r.Subscribe(ctx, engine.Position{})
	if err != nil {
		return err
	}
	defer keeper.Release()
	s.keeper = keeper
	disconnect := func() {}
	defer func() { disconnect() }()
	t, err := begin(ctx, req, func() { disconnect = p.registry.connect(edge, req.Prefixes) })
	if err == errCompare && s.sentAt.IsZero() { // the edge is spared sending its hashes to a member that is behind it
		_, behind := p.awaitClock(ctx, req.Clock)
		return cmp.Or(behind, err)
	}
	for err == nil {
		var f *follower
		if f, err = s.catchUp(ctx, t); err == nil {
			t, err = s.follow(ctx, f)
		}
	}
	return err
}

func (p *Parent) newPull(edge string, prefixes wire.Prefixes, takesFiles bool, answer Answer) *pull {
	s := &pull{p: p, edge: edge, prefixes: []string{receiptsOf(edge)}, answer: answer, unstable: unstable{}, levelAt: time.Now()}
	for _, prefix := range prefixes {
		s.prefixes = append(s.prefixes, document.Prefix+prefix)
	}
	if takesFiles {
		s.filesUnder, s.prefixes = prefixes, append(s.prefixes, keyset.Set(prefixes).Prepend(fileref.Prefix)...)
	}
	if prefixes[0] != "" {
		s.prefixes = append(s.prefixes, prefixes...)
	} else { // the key of a value starts with no control character
		for first := byte(' '); first < 0xf8; first++ {
			s.prefixes = append(s.prefixes, string([]byte{first}))
		}
	}
	s.digest = codec.AppendFixed(nil, xxhash.Sum64String(strings.Join(s.prefixes, "\n")))
	s.frames, s.commit = wire.NewWriter(&s.unsent), emptyCommit()
	return s
}

func emptyCommit() wire.Commit {
	return wire.Commit{Clock: causal.Clock{}, Receipts: causal.Clock{}, ReceiptDots: map[causal.Origin]causal.Dot{}, Hashes: map[causal.Origin]uint64{}}
}

func (s *pull) wants(key string) bool {
	i, found := slices.BinarySearch(s.prefixes, key)
	return found || i > 0 && strings.HasPrefix(key, s.prefixes[i-1])
}

// resume reads the first stretch after the edge's position, which shows whether the log goes on from there.
func (s *pull) resume(ctx context.Context, req *wire.Pull, accepted func()) (*tail, error) {
	position, cited := wire.CutCitations(req.Position)
	text, samePrefixes := bytes.CutPrefix(position, s.digest)
	from, err := s.p.signer.OpenSession(string(text))
	if err != nil || !samePrefixes || from.Origin.Member() != s.p.self || len(s.p.unconfirmed(cited)) > 0 {
		return nil, errCompare
	}
	t, err := s.p.tail(ctx, s.p.mark(engine.Position{Session: replica.Session(from)}))
	if err == nil {
		s.greet(ctx)
		_, err = s.advance(ctx, t, s.add)
	}
	for i := 0; i < len(req.Streams) && err == nil; i++ {
		var last receipt
		if last, _, err = s.p.receipt(req.Streams[i]); s.hears(last) {
			s.unstable.note(last)
		}
	}
	if err != nil {
		return nil, err
	}
	accepted()
	s.answer.Compared()
	s.p.registry.recordArrival(ctx, s.edge)
	s.ticket = s.p.tickets.Add(1)
	return t, s.finish(ctx, t.at)
}

// advance reads the log for one turn.
func (s *pull) advance(ctx context.Context, t *tail, take func(*item)) (atEnd bool, err error) {
	err = s.inTurn(ctx, func() (err error) {
		for i := 0; i < turnStretches && !atEnd && err == nil; i++ {
			s.pace.Yield()
			atEnd, err = t.Advance(ctx, s.wants, take)
		}
		return err
	})
	if atEnd {
		s.levelAt = time.Now()
	}
	return atEnd, err
}

// catchUp reads the log for this pull alone, until the hub can take over.
func (s *pull) catchUp(ctx context.Context, t *tail) (*follower, error) {
	defer s.keeper.Release()
	for {
		s.keeper.Retain(t.at.LogPosition())
		atEnd, err := s.advance(ctx, t, s.add)
		if err != nil {
			return nil, err
		} else if atEnd {
			return s.p.hub.Join(ctx, s.prefixes, t, s.wants, s.add)
		} else if err := s.finish(ctx, t.at); err != nil {
			return nil, err
		}
	}
}

// follow sends what the hub gives. If the hub drops the pull, it returns a tail that goes on from there.
func (s *pull) follow(ctx context.Context, f *follower) (*tail, error) {
	defer f.Leave()
	for {
		d := f.Take()
		for _, it := range d.Items {
			s.add(it)
		}
		s.levelAt = d.LevelAt
		if err := s.finish(ctx, d.At); err != nil {
			return nil, err
		} else if d.Dropped {
			return s.p.tailAfter(ctx, d.At)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-f.Ready:
		}
	}
}

// add stages one edit at the edge.
func (s *pull) add(it *item) {
	s.changed, s.reveals = true, max(s.reveals, it.position)
	if it.receipt != nil {
		s.addReceipt(*it.receipt)
	} else if !it.change.Empty() {
		s.send(&it.change)
	}
	if len(it.change.Adds) == 0 || s.commit.Install {
		s.commit.Clock.Raise(it.dot)
	}
}

func (s *pull) addReceipt(r receipt) {
	if !s.hears(r) {
		return
	} else if r.Made > s.commit.Receipts[r.stream] {
		if s.commit.ReceiptDots[r.stream] = r.dot; r.Hash != 0 {
			s.commit.Hashes[r.stream] = r.Hash
		}
	}
	s.commit.Receipts.Raise(causal.Dot{Origin: r.stream, Counter: r.Made})
	s.unstable.note(r)
}

// greet writes a hello, unless the last one stands.
func (s *pull) greet(ctx context.Context) {
	heard, stalled, savedAt := s.p.host.HeardRevoked(), s.p.stalled(), s.p.r.Format().Level() == format.Current
	members, disk, declarations := s.p.r.Roster(), s.p.disk(), s.p.newDeclarations(ctx, s.declared)
	if members == s.members && disk == s.disk && declarations == nil && len(heard) == s.heard && stalled == s.stalled &&
		savedAt == s.savedAt {
		return
	}
	hello := wire.Hello{Parent: s.p.self, Edge: s.edge, StreamTag: wire.StreamTag(s.edge), Members: map[causal.MemberID]string{}, Revoked: revocations(heard, members)}
	for _, m := range members.All() {
		hello.Members[m.ID] = m.Name
	}
	for _, edge := range s.former {
		hello.FormerTags = append(hello.FormerTags, wire.StreamTag(edge))
	}
	hello.Disk, s.disk, s.members, s.changed = disk, disk, members, true
	hello.Declared, hello.Stalled, s.stalled, s.heard = declarations, stalled, stalled, len(heard)
	hello.Receipts, s.receipts = s.receipts, nil
	hello.GivenUp, hello.CutNoticeMS = s.givenUp, s.p.host.CutNotice().Milliseconds()
	hello.SavedAt, s.savedAt, s.frames.SavedAt = savedAt, savedAt, savedAt && s.takesSavedAt
	if hello.Files = s.filesUnder != nil; hello.Files && savedAt {
		hello.Keepers = s.p.keepersFor(ctx, s.filesUnder, members)
	}
	s.frames.Hello(hello)
}

// finish commits all up to a mark, if there is anything to say or the edge has heard nothing for a while.
func (s *pull) finish(ctx context.Context, at mark) error {
	var stable wire.Stable
	if s.greet(ctx); len(s.unstable) > 0 {
		stable = s.unstable.take(s.p.safe())
	}
	if !s.changed && len(stable) == 0 && time.Since(s.sentAt) < heartbeat {
		return nil
	}
	lag := time.Since(s.levelAt)
	if since, behind := s.p.host.Behind(); behind {
		lag = max(lag, since)
	}
	s.commit.Position, s.commit.LagMS = append(slices.Clip(s.digest), at.signed...), lag.Milliseconds()
	if s.marked {
		s.commit.Position = slices.Clip(s.digest)
	}
	s.reveals = max(s.reveals, at.LogPosition())
	if err := s.p.awaitDurable(ctx, s.reveals); err != nil { // so that the citations cover all that the edge is shown
		return err
	}
	if s.savedAt { // the edge has been told of level 4, so it may store them
		s.commit.Position = wire.WithCitations(s.commit.Position, s.p.issueCitations())
	}
	if s.frames.Commit(s.commit); len(stable) > 0 {
		s.frames.Stable(stable)
	}
	s.commit, s.changed = emptyCommit(), false
	return s.flush(ctx)
}

// flush sends the frames so far once they are durable, if the edge may still have them and this member may still show them.
func (s *pull) flush(ctx context.Context) error {
	if err := cmp.Or(s.checkMarkers(), s.frames.Flush(), s.p.awaitDurable(ctx, s.reveals), s.answer.Check(), s.p.host.CanRead()); err != nil {
		return err
	}
	_, err := s.unsent.WriteTo(s.answer)
	if s.sentAt = time.Now(); s.unsent.Cap() > stretchBytes {
		s.unsent = bytes.Buffer{}
	}
	return err
}
