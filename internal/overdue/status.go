package overdue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/node/health"
)

// stalledRounds is how long sweeps may wait or fail before that is a condition.
const stalledRounds = 600

// A State says what an expiry is doing.
type State string

// The states.
const (
	Resting  State = "resting"
	Sweeping State = "sweeping"
	// Waiting is for some members to confirm, or for a sweeper to be in reach.
	Waiting State = "waiting"
	// Paused is until an operator declares it again.
	Paused State = "paused"
)

// Progress is a sweeper's account of one expiry, since it last started or took over.
type Progress struct {
	State      State    `json:"state"`
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Problem says why it is paused, or why the last sweep ended early.
	Problem string `json:"problem,omitempty"`
	// Late says why it deletes much later than the clocks would have it.
	Late    string `json:"late,omitempty"`
	Deleted uint64 `json:"deleted"`
	// Swept is when the last whole sweep ended.
	Swept time.Time `json:"swept,omitzero"`

	stuckSince time.Time // zero unless sweeps are waiting or failing
}

// A board has the progress of the rules that a member sweeps, by ID.
type board struct {
	mu sync.Mutex
	of map[string]Progress
}

func (b *board) all() map[string]Progress {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.of)
}

// keep forgets any other rules.
func (b *board) keep(mine []*rule) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.of, func(id string, _ Progress) bool {
		return !slices.ContainsFunc(mine, func(r *rule) bool { return r.ID == id })
	})
}

func (b *board) change(r *rule, alter func(*Progress)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.of == nil {
		b.of = map[string]Progress{}
	}
	p := b.of[r.ID]
	alter(&p)
	b.of[r.ID] = p
}

func (b *board) begin(mine []*rule) {
	for _, r := range mine {
		b.change(r, func(p *Progress) { p.State = Sweeping })
	}
}

// await notes the members that a sweep waits for, which may be none.
func (b *board) await(mine []*rule, names []string) {
	for _, r := range mine {
		b.change(r, func(p *Progress) {
			if p.State, p.WaitingFor = Sweeping, names; len(names) > 0 {
				p.State = Waiting
				p.stick()
			}
		})
	}
}

func (p *Progress) stick() {
	if p.stuckSince.IsZero() {
		p.stuckSince = time.Now()
	}
}

func (b *board) end(mine []*rule, err error, now time.Time) {
	for _, r := range mine {
		b.change(r, func(p *Progress) {
			if p.State, p.WaitingFor, p.Problem = Resting, nil, explain(err); err == nil {
				p.Swept, p.stuckSince = now.UTC().Truncate(time.Second), time.Time{}
			} else {
				p.stick()
			}
		})
	}
}

// explain gives only the sentence of a known cause, since any token may read the conditions, and an error may name a key or a file.
func explain(err error) string {
	if err == nil {
		return ""
	}
	for _, cause := range []error{errChanged, errNoMajority, errGap, engine.ErrDiskFull, engine.ErrDamaged} {
		if errors.Is(err, cause) {
			return cause.Error()
		}
	}
	return "the sweeper could not read or write its records"
}

// A Status is one expiry, and what is becoming of it.
type Status struct {
	Name string `json:"name"`
	Declaration
	// Sweeper is empty if none of By is in reach.
	Sweeper string `json:"sweeper,omitempty"`
	// Cutoff is the one by which this member refuses patches.
	Cutoff time.Time `json:"cutoff,omitzero"`
	Progress
}

// Statuses returns those of all the expiries, by name. It asks their sweepers.
func (s *Service) Statuses(ctx context.Context) ([]Status, error) {
	rs, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	now, err := s.standings(ctx, rs)
	if err != nil {
		return nil, err
	}
	statuses, replies := []Status{}, map[causal.MemberID]reply{}
	for _, r := range rs.all {
		st := Status{Name: r.name, Declaration: r.Declaration, Cutoff: now.byID[r.ID].Before}
		switch sweeper := s.sweeperOf(r); {
		case s.needsOperator(r) != "":
			st.State, st.Problem = Paused, s.needsOperator(r)
		case sweeper == 0:
			st.State, st.WaitingFor = Waiting, r.By
		default:
			if _, asked := replies[sweeper]; !asked {
				replies[sweeper] = s.askAll(ctx, []causal.MemberID{sweeper}, question{Progress: true})[0]
			}
			st.Sweeper, st.Progress = s.replica.Roster().Name(sweeper), replies[sweeper].Progress[r.ID]
			if st.State = cmp.Or(st.State, Resting); replies[sweeper].err != nil {
				st.State, st.WaitingFor = Waiting, []string{st.Sweeper}
			}
		}
		statuses = append(statuses, st)
	}
	return statuses, nil
}

// needsOperator says why a rule will delete nothing until it is declared again.
func (s *Service) needsOperator(r *rule) string {
	stays := func(name string) bool {
		_, stays := staying(s.replica.Roster(), name)
		return stays
	}
	if r.paused == "" && !slices.ContainsFunc(r.By, stays) {
		return "all the members that were to sweep have left"
	}
	return r.paused
}

// Facts returns what is wrong with the first expiry that has each kind of trouble. It waits for nothing.
func (s *Service) Facts() (f health.Expiries) {
	progress := s.progress.all()
	for _, r := range slices.Backward(s.view.Of(s.replica.Declarations().Last()).all) {
		p := progress[r.ID]
		if why := s.needsOperator(r); why != "" {
			f.Paused = health.Expiry{Name: r.name, Why: why}
		}
		if p.Late != "" {
			f.Late = health.Expiry{Name: r.name, Why: p.Late}
		}
		if p.stuckSince.IsZero() || time.Since(p.stuckSince) < stalledRounds*s.round {
			continue
		} else if len(p.WaitingFor) > 0 {
			f.Stalled = health.Expiry{Name: r.name, Why: "it is waiting for " + health.List(p.WaitingFor)}
		} else if p.Problem != "" {
			f.Stalled = health.Expiry{Name: r.name, Why: p.Problem}
		}
	}
	return f
}
