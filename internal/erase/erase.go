package erase

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
)

const (
	// RecordsMax is the most live records that one erasure deletes, so that it fits in one call.
	RecordsMax = 100_000
	// keysShown is how many keys an answer names.
	keysShown = 20
	batchOps  = 128
	// sweepsMax bounds the readings of a scope, of which the last must find nothing.
	sweepsMax = 8
	// catchUpPatience is how long an erasure waits for the edits that other members have said they have.
	catchUpPatience = 15 * time.Second
)

// What the caller of Erase can be told.
var (
	ErrTooMany      = errors.New("nothing has been erased")
	ErrStillWritten = errors.New("records have been deleted, but more keep coming: stop whatever writes them, and erase again")
)

// A Request asks for an erasure.
type Request struct {
	Scope
	// AtMost is how many live records its author expects, up to RecordsMax. With more, nothing is done.
	AtMost  int
	Author  string
	TokenID string
}

// An Outcome says what an erasure has deleted, or would.
type Outcome struct {
	// Records counts values, documents, seals and files, each key of each kind once. It stops just past RecordsMax.
	Records int `json:"records"`
	// Keys are a few of those.
	Keys []string `json:"keys"`
	// Unheard names the members that may have earlier edits, which are left.
	Unheard []string `json:"unheard"`
}

// Survey returns what this member has in a scope now.
func (s *Service) Survey(ctx context.Context, scope Scope) (Outcome, error) {
	return s.survey(ctx, scope, RecordsMax)
}

var errEnough = errors.New("enough records have been counted")

func (s *Service) survey(ctx context.Context, scope Scope, most int) (Outcome, error) {
	o := Outcome{Keys: []string{}, Unheard: []string{}}
	err := s.walk(ctx, scope, true, func(items []kv.Item) error {
		for _, item := range items {
			if key := kv.ClientKey(item.Key); len(o.Keys) < keysShown && !slices.Contains(o.Keys, key) {
				o.Keys = append(o.Keys, key)
			}
		}
		if o.Records += len(items); o.Records > most {
			return errEnough
		}
		return nil
	})
	if slices.Sort(o.Keys); err == errEnough {
		o.Records, err = most+1, nil
	}
	return o, err
}

// walk visits the live records of a scope, some at a time.
func (s *Service) walk(ctx context.Context, scope Scope, keysOnly bool, visit func([]kv.Item) error) error {
	for _, space := range spaces {
		q := kv.Query{Prefix: space + scope.first(), Limit: batchOps, KeysOnly: keysOnly, NoContexts: keysOnly}
		if scope.Key != "" {
			q.Until = q.Prefix
		}
		for more := true; more; more = q.After != "" {
			page, _, err := s.Replica.Scan(ctx, q)
			if err != nil {
				return err
			} else if len(page.Items) > 0 {
				err = visit(page.Items)
			}
			if page.Close(); err != nil {
				return err
			}
			q.After = page.Next
		}
	}
	return nil
}

// Erase deletes all that the members in reach have in a scope, and has every member purge it.
// After an error some records may have been deleted, and the call can be made again.
func (s *Service) Erase(ctx context.Context, req Request) (Outcome, error) {
	if err := s.Replica.Format().Require("an erasure"); err != nil {
		return Outcome{}, err
	}
	r := record{Scope: req.Scope, Author: req.Author, Unheard: s.catchUp(ctx)}
	o, err := s.survey(ctx, req.Scope, req.AtMost)
	if err != nil {
		return o, err
	} else if o.Records > req.AtMost {
		return o, fmt.Errorf("that prefix has more than %d records, so %w", req.AtMost, ErrTooMany)
	} else if r.Clock, err = s.deleteAll(ctx, req); err != nil {
		return o, err
	}
	for _, id := range r.Unheard {
		o.Unheard = append(o.Unheard, s.Replica.Roster().Name(id))
	}
	r.Time = s.Host.Now().UTC().Truncate(time.Millisecond)
	value, err := json.Marshal(r)
	if err != nil {
		return o, err
	}
	return o, s.overwrite(ctx, req.Author, kv.Op{Key: req.recordKey(), Value: value}, kv.Op{Key: beaconKey, Value: []byte("{}")})
}

// catchUp returns the other members of whose edits, from before the call, this one may still lack some.
func (s *Service) catchUp(ctx context.Context) (unheard []causal.MemberID) {
	replies, until := s.poll(ctx, question{}), time.Now().Add(catchUpPatience)
	for {
		had := s.Replica.Origins().With(s.Replica.Clock())
		replies = slices.DeleteFunc(replies, func(r reply) bool {
			return r.member.ID == s.self || r.err == nil && covers(had, r.Clock)
		})
		coming := slices.ContainsFunc(replies, func(r reply) bool { return r.err == nil })
		if !coming || time.Now().After(until) || !signal.Sleep(ctx, s.round/8) {
			break
		}
	}
	for _, r := range replies {
		unheard = append(unheard, r.member.ID)
	}
	return unheard
}

// deleteAll returns a clock under which nothing in the scope is live. It takes that before a reading which finds nothing,
// so an edit that comes meanwhile is either deleted or left out of the clock, and archives lose no edit that survives.
func (s *Service) deleteAll(ctx context.Context, req Request) (causal.Clock, error) {
	for range sweepsMax {
		had, err := s.delivered(ctx)
		if err != nil {
			return nil, err
		}
		clock, err := s.Replica.Origins().Whole(had.Clock)
		if err != nil {
			return nil, err
		}
		found := false
		err = s.walk(ctx, req.Scope, false, func(items []kv.Item) error {
			ops := make([]kv.Op, len(items))
			for i, item := range items {
				ops[i] = kv.Op{Key: item.Key, Delete: true, Context: item.Context, Amends: true}
			}
			found = true
			return s.Host.Write(ctx, kv.Request{Ops: ops, Author: req.Author, TokenID: req.TokenID})
		})
		if err != nil || !found {
			return clock, err
		}
	}
	return nil, ErrStillWritten
}
