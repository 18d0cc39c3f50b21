package promise

import (
	"fmt"
	"net/http"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

const (
	shelf = "run/a/000001/"
	key   = shelf + "0"
	other = shelf + "1"
)

var everyone = []string{"a", "b", "c"}

type id = history.WriteID

// story builds a history of members a, b and c, one call after another.
type story struct {
	history.History
	now     history.Time
	writers map[id]*history.Op
	// doctored says which way to tell it: as a faulty store would have, or a sound one.
	doctored bool
}

func newStory(doctored bool) *story {
	return &story{History: history.History{Header: history.Header{Members: everyone}}, writers: map[id]*history.Op{}, doctored: doctored}
}

func either[T any](s *story, honest, doctored T) T {
	if s.doctored {
		return doctored
	}
	return honest
}

// shows is either for lists of writes.
func (s *story) shows(honest, doctored []id) []id { return either(s, honest, doctored) }

func (s *story) tick() history.Time {
	s.now += time.Second
	return s.now
}

func (s *story) add(op history.Op) *history.Op {
	op.Start, op.End, op.Status = s.tick(), s.tick(), http.StatusOK
	s.Ops = append(s.Ops, &op)
	return &op
}

func (s *story) write(member string, writes ...history.Write) *history.Op {
	op := s.add(history.Op{Kind: history.Batch, Member: member, Writes: writes})
	for i, write := range writes {
		writes[i].Source = history.Source{Kind: history.Get, Member: member, Start: op.Start}
		op.Results = append(op.Results, history.Result{Dot: fmt.Sprint("dot", write.ID)})
		s.writers[write.ID] = op
	}
	return op
}

func (s *story) put(member string, write id, saw ...id) *history.Op {
	return s.write(member, history.Write{ID: write, Key: key, Saw: saw})
}

func (s *story) delete(member string, write id, saw ...id) *history.Op {
	return s.write(member, history.Write{ID: write, Key: key, Delete: true, Saw: saw})
}

// carried makes a write's context one from elsewhere.
func carried(op *history.Op, kind history.Kind, member string) {
	op.Writes[0].Source.Kind, op.Writes[0].Source.Member = kind, member
}

// items gives the puts as a scan would, if they are in the order of their keys.
func (s *story) items(puts []id) []history.Item {
	var items []history.Item
	for _, put := range puts {
		writer := s.writers[put]
		for _, write := range writer.Writes {
			if write.ID != put {
				continue
			}
			if len(items) == 0 || items[len(items)-1].Key != write.Key {
				items = append(items, history.Item{Key: write.Key})
			}
			last := &items[len(items)-1]
			last.Siblings = append(last.Siblings, history.Sibling{Write: put, Dot: fmt.Sprint("dot", put), Member: writer.Member})
		}
	}
	return items
}

// get reads the key of the puts, or the usual key if there are none.
func (s *story) get(member string, puts ...id) *history.Op {
	items := append(s.items(puts), history.Item{Key: key})
	return s.add(history.Op{Kind: history.Get, Member: member, Items: items[:1]})
}

func (s *story) scan(member string, puts ...id) *history.Op {
	return s.add(history.Op{Kind: history.Scan, Member: member, Page: &history.Page{Prefix: shelf, Limit: 10}, Items: s.items(puts)})
}

func (s *story) change(member string, puts ...id) {
	op := s.get(member, puts...)
	op.Kind, op.Stream, op.Start = history.Change, 1, 0
}

func fail(op *history.Op, status int, code string) *history.Op {
	op.Status, op.Code, op.Results, op.Items = status, code, nil, nil
	return op
}

func aheadOfItsMember(op *history.Op) *history.Op {
	op.Error = tooFarAhead
	return fail(op, http.StatusPreconditionRequired, "context_required")
}

func unanswered(op *history.Op) *history.Op { return fail(op, 0, "") }

func (s *story) lose(member string, kept history.Time) *history.Loss {
	loss := &history.Loss{Member: member, Kept: kept, From: s.tick(), Until: s.tick()}
	s.Losses = append(s.Losses, loss)
	return loss
}

func (s *story) flip(member string) {
	s.Flips = append(s.Flips, &history.Flip{Member: member, At: s.tick()})
}

func (s *story) settle(puts ...id) *history.Survey {
	survey := &history.Survey{Start: s.tick(), End: s.tick(), Agreed: true, Interval: time.Second}
	survey.Views = []*history.View{{Members: everyone, Items: s.items(puts)}}
	s.Surveys = append(s.Surveys, survey)
	return survey
}

func (s *story) status(member string, resyncs int64, expired ...string) {
	status := history.Status{State: "ready", UptimeSeconds: s.tick().Seconds(), FullResyncs: resyncs, Expired: expired}
	s.Samples = append(s.Samples, &history.Sample{Member: member, Start: s.now, End: s.now, Status: status})
}
