package parent

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/replica"
)

// askPatience leaves the asked member time to wait for a clock, and ends before an edge or a tablet gives up its call.
const askPatience = clockPatience + 10*time.Second

// A question is what one member asks another for an edge: to make a push, or else which of a member's edits survive.
type question struct {
	From sender
	Push []byte // which the asker has checked

	Member causal.MemberID
	Edits  causal.Clock
}

type answer struct {
	Pushed    wire.Pushed   `json:"pushed"`
	Survivors causal.Clock  `json:"survivors"`
	Running   causal.Origin `json:"running"` // with Survivors: the origin of the answerer's next edit
	Refusal   *Refusal      `json:"refusal"`
}

func (p *Parent) ask(ctx context.Context, member causal.MemberID, q question) (a answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	asked := q.Edits.Append(codec.AppendUint(codec.AppendBytes(codec.AppendBytes(nil, q.From.edge), q.Push), q.Member))
	if q.From.token != "" {
		asked = codec.AppendBytes(asked, q.From.token)
	}
	text, err := p.host.Ask(ctx, member, asked)
	if len(q.Push) > 0 && errors.Is(err, replica.ErrOutcomeUnknown) {
		return answer{}, refuse(OutcomeUnknown, "%s has had no answer from %s", p.r.Roster().Name(p.self), p.r.Roster().Name(member))
	} else if err != nil || json.Unmarshal(text, &a) != nil {
		return answer{}, refuse(HomeUnreachable, "%s cannot reach %s", p.r.Roster().Name(p.self), p.r.Roster().Name(member))
	} else if a.Refusal != nil {
		return answer{}, a.Refusal
	}
	return a, nil
}

// Answer serves another member's Host.Ask. It forwards no push, so none can go round in a circle.
func (p *Parent) Answer(ctx context.Context, asked []byte) []byte {
	<-p.started
	ctx, done := p.bound(ctx)
	defer done()
	a, err := p.answer(ctx, asked)
	if errors.Is(err, replica.ErrOutcomeUnknown) {
		a.Refusal = &Refusal{OutcomeUnknown, p.r.Roster().Name(p.self) + " has not synced the operations"}
	} else if err != nil && !errors.As(err, &a.Refusal) {
		a.Refusal = &Refusal{HomeUnreachable, p.r.Roster().Name(p.self) + " cannot take writes now; its status says why"}
	}
	text, _ := json.Marshal(a) // an answer always has a JSON form
	return text
}

func (p *Parent) answer(ctx context.Context, asked []byte) (a answer, err error) {
	r := codec.NewReader(asked)
	q := question{sender{edge: string(r.Bytes())}, r.Bytes(), causal.MemberID(r.Uint()), causal.ReadClock(r)}
	if r.More() {
		q.From.token = string(r.Bytes())
	}
	if err := r.Done(); err != nil {
		return a, err
	} else if len(q.Push) == 0 {
		return p.ownSurvivors(q.Member, q.Edits)
	}
	push, err := wire.ParsePush(q.Push)
	if err == nil {
		a.Pushed, err = p.make(ctx, q.From, push)
	}
	return a, err
}
