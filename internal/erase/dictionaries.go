package erase

import (
	"context"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/system/dictionary"
)

// A dictionary lists only a few of its sample's keys, so any may have learnt an erased value. It is suspect unless its
// trainer has noted, under its ID, that the erasure's deletes were in the store before the sample was read.
const trainedPrefix = roster.Prefix + "~trained/"

// renewRounds spaces out the renewals for erasures, since each costs every member a pass.
const renewRounds = 30

// A census has every dictionary that the store knows of, with the erasures that it was trained after.
type census struct {
	live  []envelope.ID
	after map[envelope.ID]causal.Clock
}

func (s *Service) census() (c census, _ error) {
	live, retired, err := s.Replica.Dictionaries().Census()
	if err != nil {
		return c, err
	}
	c = census{live, map[envelope.ID]causal.Clock{}}
	for _, id := range slices.Concat(live, retired) {
		stored, err := s.stored(trainedPrefix + id.String())
		if err != nil {
			return c, err
		}
		var after causal.Clock
		if siblings := stored.Siblings(); len(siblings) > 0 && after.UnmarshalText(siblings[0].Value) != nil {
			after = nil
		}
		c.after[id] = after
	}
	return c, nil
}

func (c census) suspects(id envelope.ID, erasures causal.Clock) bool {
	return !c.after[id].CoversAll(erasures)
}

// suspectsNamed is suspects for the name of a dictionary's file, or the end of its key.
func (c census) suspectsNamed(name string, erasures causal.Clock) bool {
	id, named := dictionary.FileID(strings.TrimSuffix(name, disk.TempSuffix))
	return !named || c.suspects(id, erasures)
}

func (c census) suspectsLive(erasures causal.Clock) bool {
	return slices.ContainsFunc(c.live, func(id envelope.ID) bool { return c.suspects(id, erasures) })
}

// count does not change when a dictionary is retired, or when one is trained after the erasures and noted.
func (c census) count(erasures causal.Clock) (suspects int) {
	for id := range c.after {
		if c.suspects(id, erasures) {
			suspects++
		}
	}
	return suspects
}

// A renewer is what Train remembers.
type renewer struct {
	// No live dictionary was suspect for the erasures in checked, when the replica had so many reserved edits.
	checked       *causal.Clock
	reservedEdits uint64
	restUntil     time.Time
}

// Train is the trainer's Round, with the renewals and the notes that erasures need. One goroutine may call it.
func (s *Service) Train(ctx context.Context, t *dictionary.Trainer) (*envelope.Dictionary, error) {
	had, r := s.had.Load(), &s.renewer
	if len(*had) == 0 {
		return t.Round(ctx)
	}
	edits := s.Replica.ReservedEdits()
	mayRenew := !t.Renewing() && time.Now().After(r.restUntil) && !s.Replica.Engine.Damage().Any()
	if mayRenew && (r.checked != had || r.reservedEdits != edits) {
		if c, err := s.census(); err != nil {
			return nil, err
		} else if c.suspectsLive(*had) {
			t.Renew()
			r.restUntil = time.Now().Add(renewRounds * s.round)
		} else {
			r.checked, r.reservedEdits = had, edits
		}
	}
	declared, err := t.Round(ctx)
	if declared == nil || err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, renewRounds*s.round)
	defer cancel()
	note, _ := had.MarshalText() // which never fails
	return declared, s.overwrite(ctx, "", kv.Op{Key: trainedPrefix + declared.ID.String(), Value: note})
}
