package overdue

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/peercall"
)

const (
	serviceName = "overdue"
	// callsMax are made at once, and each waits for callPatience.
	callsMax, callPatience = 16, 20 * time.Second
	messageBytesMax        = 8 << 20
)

// A question asks a member for the time. With a clock, it also asks the member to confirm a sweep.
type question struct {
	// Clock is all that the sweeper had once it had written the Cutoffs, which are by their declarations' IDs.
	Clock   causal.Clock         `json:"clock,omitempty"`
	Cutoffs map[string]time.Time `json:"cutoffs,omitempty"`
	// Progress asks how the member's own sweeps are going.
	Progress bool `json:"progress,omitempty"`
}

type answer struct {
	Now time.Time `json:"now"`
	// Counted has standing.counted for each declaration's ID.
	Counted map[string]time.Time `json:"counted,omitempty"`
	// Beyond is what the member has besides the question's clock.
	Beyond   causal.Clock        `json:"beyond,omitempty"`
	Progress map[string]Progress `json:"progress,omitempty"` // by ID
}

func (s *Service) serve(ctx context.Context, conn peercall.Conn) error {
	var q question
	message, err := conn.Receive(messageBytesMax)
	if err != nil {
		return err
	} else if err := json.Unmarshal(message, &q); err != nil {
		return err
	}
	a, err := s.answer(ctx, q)
	if err != nil {
		s.log.Debug("cannot answer a sweeper", "error", err)
		return errNotReady // since the error may name a file
	} else if message, err = json.Marshal(a); err != nil {
		return err
	}
	return conn.Send(message)
}

var (
	errNotReady   = errors.New("it is not ready")
	errOutOfReach = errors.New("it is out of reach")
)

func (s *Service) answer(ctx context.Context, q question) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, callPatience/2)
	defer cancel()
	switch {
	case q.Progress:
		a.Progress = s.progress.all()
	case q.Clock != nil:
		a.Beyond, err = s.confirm(ctx, q)
	default:
		a.Now, a.Counted = s.host.Now().UTC(), s.counts(ctx)
	}
	return a, err
}

// counts returns standing.counted for each rule that this member can read.
func (s *Service) counts(ctx context.Context) map[string]time.Time {
	rs, _ := s.rules(ctx)
	now, _ := s.standings(ctx, rs)
	counted := map[string]time.Time{}
	for _, r := range rs.all {
		if st, known := now.byID[r.ID]; known {
			counted[r.ID] = st.counted(r)
		}
	}
	return counted
}

func (s *Service) ask(ctx context.Context, member causal.MemberID, q question) (a answer, _ error) {
	if member == s.self {
		return s.answer(ctx, q)
	} else if !s.host.Reaches(member) {
		return a, errOutOfReach
	}
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	conn, err := s.host.Call(ctx, member, serviceName)
	if err != nil {
		return a, err
	}
	defer conn.Close()
	message, err := json.Marshal(q)
	if err == nil {
		err = conn.Send(message)
	}
	if err == nil {
		message, err = conn.Receive(messageBytesMax)
	}
	if err != nil {
		return a, err
	}
	return a, json.Unmarshal(message, &a)
}

// A reply is one member's answer, or why there is none.
type reply struct {
	member causal.MemberID
	answer
	err error
}

func (s *Service) askAll(ctx context.Context, members []causal.MemberID, q question) []reply {
	replies := make([]reply, len(members))
	var calls errgroup.Group
	calls.SetLimit(callsMax)
	for i, member := range members {
		calls.Go(func() error {
			a, err := s.ask(ctx, member, q)
			replies[i] = reply{member, a, err}
			return nil
		})
	}
	_ = calls.Wait() // each reply has its own error
	return replies
}
