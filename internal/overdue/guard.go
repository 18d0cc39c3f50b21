package overdue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
)

// ErrGuardAgain says that a write was not made, and must be given to Guard and tried again.
var ErrGuardAgain = errors.New("a sweep was confirmed while the write was being drafted")

// An era is the time between two of a member's confirmations. A patch is drafted without the write lock, by the
// cutoffs and the document of that moment. So it is made only in the era in which it began.
type era struct{ check func() error }

// beginEra fails the patches that are being drafted.
func (s *Service) beginEra() {
	e := new(era)
	e.check = func() error {
		if s.era.Load() != e {
			return ErrGuardAgain
		}
		return nil
	}
	s.era.Store(e)
}

// Guard has a request refused if it patches a document that is overdue by this member's cutoff. With no expiry
// declared it costs a few atomic loads.
//
// A member that cannot read its declarations or cutoffs goes by those that it last read, so that crews can save.
// It confirms no sweep meanwhile.
func (s *Service) Guard(ctx context.Context, req *kv.Request) {
	if !slices.ContainsFunc(req.Ops, isPatch) {
		return
	}
	req.Check = s.era.Load().check // before the cutoffs are read
	rs, _ := s.rules(ctx)
	var cutoffs *standings
	for i := range req.Ops {
		op := &req.Ops[i]
		op.Guard = nil
		for _, r := range rs.all {
			if op.Delete || op.Guard != nil || !strings.HasPrefix(op.Key, r.keys) {
				continue
			} else if cutoffs == nil {
				cutoffs, _ = s.standings(ctx, rs)
			}
			op.Guard = cutoffs.byID[r.ID].guard
		}
	}
}

func isPatch(op kv.Op) bool { return !op.Delete && document.IsKey(op.Key) }

func guardOf(r *rule, before time.Time) kv.Guard {
	if before.IsZero() {
		return nil
	}
	return func(doc *document.Document) error {
		if judge(doc, r.Field, before) != overdue {
			return nil
		}
		return fmt.Errorf("%w, and the expiry %s is about to delete it: delete it, and write it again whole", kv.ErrOverdue, r.name)
	}
}
