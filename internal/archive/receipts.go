package archive

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

const (
	// receiptRounds pass between two requests for receipts, unless the member is leaving.
	receiptRounds = 30
	// receiptWaitRounds is how long one of them may take.
	receiptWaitRounds = 20
)

// A Custody tells a log which of its member's own edits to keep for the archives, though they are stable (H3).
// It is made before the replica, and keeps them all until a Service has read the declarations.
type Custody struct{ service atomic.Pointer[Service] }

// Keeps reports whether own edits up to some last ones are to stay. A full disk needs their room more.
func (c *Custody) Keeps(last causal.Clock) bool {
	s := c.service.Load()
	if s == nil {
		return true
	} else if len(s.Declaration().Members) == 0 || s.replica.Volume().WasFull() {
		return false
	}
	s.receipts.mu.Lock()
	defer s.receipts.mu.Unlock()
	return !s.receipts.ofAll.CoversAll(last)
}

// receipts say which of the log's own edits the archives have on their disks, or will never want. A member asks for
// them, and keeps them only in memory: nobody else needs them, and after a restart it can ask again.
type receipts struct {
	mu sync.Mutex
	// ofAll is what every archive has answered for. ofOne is the log's last edits when another member, which is
	// staying, last answered for all of it.
	ofAll, ofOne causal.Clock
}

// HasReceiptFor reports whether another archive has this member's edits up to one that it has just made, or there is no
// such archive. A member that is leaving waits for that.
func (s *Service) HasReceiptFor(last causal.Dot) bool {
	archives := s.Declaration().Members
	s.receipts.mu.Lock()
	defer s.receipts.mu.Unlock()
	return !slices.ContainsFunc(archives, s.outlasts) || s.receipts.ofOne.Covers(last) || s.receipts.ofAll.Covers(last)
}

func (s *Service) outlasts(m causal.MemberID) bool {
	return m != s.self && !s.replica.Roster().Leaving(m)
}

func (s *Service) collectReceipts() {
	for n := int(s.self.Phase() * receiptRounds); signal.Sleep(s.ctx, s.round); n++ {
		archives := s.Declaration().Members
		if leaving := s.replica.Roster().Leaving(s.self); len(archives) > 0 && (leaving || n%receiptRounds == 0) {
			s.askForReceipts(archives, leaving)
		}
	}
}

func (s *Service) askForReceipts(archives []causal.MemberID, hurry bool) {
	held, last := s.heldDots(func(m causal.MemberID) bool { return m == s.self }), causal.Clock{}
	for _, r := range held {
		last.Raise(r.Last())
	}
	if s.receipts.ofAll.CoversAll(last) { // only this goroutine changes it
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, receiptWaitRounds*s.round)
	defer cancel()
	ofAll, ofOne := last.Clone(), s.receipts.ofOne
	for _, archive := range archives {
		var needed causal.DotSet
		if !s.reaches(archive) ||
			s.ask(ctx, archive, request{Kind: kindReceipt, Dots: held, Hurry: hurry}, &needed) != nil {
			needed = held
		} else if len(needed) == 0 && s.outlasts(archive) {
			ofOne = last
		}
		for _, r := range needed {
			ofAll[r.Origin] = min(ofAll[r.Origin], r.After)
		}
	}
	s.receipts.mu.Lock()
	defer s.receipts.mu.Unlock()
	for origin := range ofAll { // an archive that is away takes back no receipt
		ofAll[origin] = max(ofAll[origin], s.receipts.ofAll[origin])
	}
	s.receipts.ofAll, s.receipts.ofOne = ofAll, ofOne
}

// receipt returns those of some edits that the archive still needs.
func (k *keeper) receipt(ctx context.Context, req request) (needed causal.DotSet, err error) {
	if len(k.folder.Bases()) == 0 {
		return nil, errNotAnArchive
	} else if req.Hurry {
		err = k.flushNow(ctx)
	}
	return k.folder.Needs(req.Dots), err
}
