package erase

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
)

const (
	recordPrefix = roster.Prefix + "~erasure/"
	// beaconKey is written with every record, so that one lookup tells a member that it has nothing new to do.
	beaconKey = roster.Prefix + "~erased"
)

// ErrNoErasure says that this member has no record of an erasure of just that scope.
var ErrNoErasure = errors.New("this member knows of no erasure of just that key or prefix")

// A record says what has been erased: every edit of its scope that its clock covers. None of those was live by then.
type record struct {
	Scope
	Author string       `json:"author"`
	Time   time.Time    `json:"time"`
	Clock  causal.Clock `json:"clock"` // with the retired origins
	// Unheard are the members whose earlier edits the clock may lack.
	Unheard []causal.MemberID `json:"unheard,omitempty"`

	dots causal.Clock // of the edits that wrote it
}

// parseRecord joins the concurrent erasures of one scope.
func parseRecord(stored causal.Record) (all record, _ error) {
	all.Clock, all.dots = causal.Clock{}, dotsOf(stored)
	if len(all.dots) == 0 {
		return all, ErrNoErasure
	}
	for _, v := range stored.Siblings() {
		var r record
		if err := json.Unmarshal(v.Value, &r); err != nil {
			return all, err
		} else if !r.Time.Before(all.Time) {
			all.Scope, all.Author, all.Time = r.Scope, r.Author, r.Time
		}
		all.Clock.Join(r.Clock)
		all.Unheard = slices.Concat(all.Unheard, r.Unheard)
	}
	return all, nil
}

func (s *Service) inArchive(r record) folder.Erasure {
	return folder.Erasure{
		Name: r.recordKey() + r.dots.Digest(), First: r.first(), Has: r.Has,
		Clock: r.Clock, Stamp: r.Time.UnixMilli(), Delivered: s.Replica.Last,
	}
}

func dotsOf(stored causal.Record) causal.Clock {
	dots := causal.Clock{}
	for _, v := range stored.Siblings() {
		dots.Raise(v.Dot)
	}
	return dots
}

func (s *Service) stored(key string) (causal.Record, error) {
	if err := s.Replica.Enter(); err != nil {
		return causal.Record{}, err
	}
	defer s.Replica.Leave()
	stored, err := s.Replica.Store().Get(key)
	if err != nil {
		return stored, s.Replica.Explain(err)
	}
	return stored, nil
}

func (s *Service) record(scope Scope) (record, error) {
	stored, err := s.stored(scope.recordKey())
	if err != nil {
		return record{}, err
	}
	return parseRecord(stored)
}

// eachRecord visits every erasure's.
func (s *Service) eachRecord(visit func(record)) error {
	if err := s.Replica.Enter(); err != nil {
		return err
	}
	defer s.Replica.Leave()
	records := s.Replica.Store().Records(recordPrefix)
	for ; records.Valid() && strings.HasPrefix(records.Key(), recordPrefix); records.Next() {
		whole, _ := records.Peek().Whole() // the walk has any error
		if r, err := parseRecord(whole); err == nil {
			visit(r)
		}
	}
	return records.Close()
}

// overwrite gives some reserved keys a value each, in one batch.
func (s *Service) overwrite(ctx context.Context, author string, ops ...kv.Op) error {
	for i := range ops {
		item, _, err := s.Replica.Get(ctx, ops[i].Key)
		if err != nil {
			return err
		}
		item.Close()
		ops[i].Context = item.Context
	}
	return s.Host.Write(ctx, kv.Request{Ops: ops, Author: author})
}

// delivered returns the edits that the store is sure to have, and that no crash can take back.
func (s *Service) delivered(ctx context.Context) (causal.Cover, error) {
	clock, err := s.Replica.DurableClock(ctx)
	if err == nil {
		err = s.Replica.Barrier(ctx)
	}
	return s.Replica.Origins().With(clock), err
}

func covers(had causal.Cover, wanted causal.Clock) bool { return len(had.Lacking(wanted)) == 0 }
