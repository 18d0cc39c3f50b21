package engine_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/store"
)

var mirroredKeys = []string{"axle", "brake", "coupler"}

// A mirror is the simplest view. It reads a key only when an event names it, and passes over one that is damaged.
type mirror struct {
	d      *Depot
	events *engine.Subscription
	shown  map[string]string
	resets map[bool]int // by Repaired

	// These are what it has saved.
	at    []byte
	saved map[string]string
}

// dotsOf returns what a key shows, unless it is damaged.
func dotsOf(d *Depot, key string) (shown string, sound bool) {
	item, _, err := d.Get(d.Context(), key)
	if errors.Is(err, engine.ErrDamaged) {
		return "", false
	}
	Must(d.T, err)
	for _, v := range item.Siblings {
		shown += v.Dot.String() + " "
	}
	return shown, true
}

func (m *mirror) resume(d *Depot) {
	var from engine.Position
	Must(d.T, json.Unmarshal(m.at, &from))
	events, err := d.Subscribe(d.Context(), from)
	Must(d.T, err)
	m.d, m.events, m.shown = d, events, maps.Clone(m.saved)
}

// step handles some events, and reports whether there were any.
func (m *mirror) step() bool {
	events, err := m.events.Next()
	Must(m.d.T, err)
	for _, event := range events {
		if event.Reset != nil {
			m.resets[event.Repaired]++
		}
		for _, key := range mirroredKeys {
			if bytes.Contains(event.Batch, []byte(key)) || slices.ContainsFunc(event.Reset, func(r store.Range) bool { return r.Holds(key) }) {
				m.shown[key], _ = dotsOf(m.d, key)
			}
		}
	}
	return len(events) > 0
}

func (m *mirror) save() {
	at, err := m.events.Checkpoint(m.d.Context())
	Must(m.d.T, err)
	m.at, err = json.Marshal(at)
	Must(m.d.T, err)
	m.saved = maps.Clone(m.shown)
}

func (m *mirror) wantLevel() {
	for m.step() {
	}
	for _, key := range mirroredKeys {
		if want, sound := dotsOf(m.d, key); sound && m.shown[key] != want {
			m.d.T.Fatalf("the mirror has %s as %q, and the replica as %q", key, m.shown[key], want)
		}
	}
}

func newMirror(d *Depot) *mirror {
	m := &mirror{at: []byte("{}"), saved: map[string]string{}, resets: map[bool]int{}}
	m.resume(d)
	m.save()
	return m
}

func damage(d *Depot, key string) {
	Must(d.T, d.Store().Flush(d.Context()))
	d.Store().Outdate([]store.Range{{From: key, To: key + "\x00"}})
}

func TestAViewOfTheEventsMatchesTheRecordsWhateverChangesThem(t *testing.T) {
	history := func(t *rapid.T) {
		peer, m := NewDepot(t, 2), newMirror(NewDepot(t, 1, SmallLog))
		old, anyKey := m.d.Files.Crash(0, 0), rapid.SampledFrom(mirroredKeys)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				if key := anyKey.Draw(t, "key"); !m.d.Damage().Any() {
					m.d.Put(key, "own", causal.Context{})
					peer.MustDeliver(m.d.LastBatch())
				}
			},
			"write at the peer":  func(t *rapid.T) { peer.Put(anyKey.Draw(t, "key"), string(Noise(3000)), causal.Context{}) },
			"delete at the peer": func(t *rapid.T) { peer.Delete(anyKey.Draw(t, "key")) },
			"deliver":            func(*rapid.T) { m.d.Replay(peer) },
			"transfer":           func(*rapid.T) { m.d.Transfer(peer) },
			"damage":             func(t *rapid.T) { damage(m.d, anyKey.Draw(t, "key")) },
			"repair":             func(*rapid.T) { m.d.Replay(peer); m.d.Repair(peer) },
			"crash":              func(*rapid.T) { m.resume(m.d.Crash()) },
			"copy the disk":      func(*rapid.T) { old = m.d.Files.Crash(0, 0) },
			"go back to it":      func(*rapid.T) { m.d.Stop(); m.resume(m.d.On(old.Crash(0, 0))) },
			"follow and save":    func(*rapid.T) { m.step(); m.save() },
			"compare":            func(*rapid.T) { m.wantLevel() },
		})
		m.wantLevel()
	}
	rapid.Check(t, func(t *rapid.T) { rapid.SyncTest(t, history) })
}

func TestAKeyThatAViewFoundDamagedIsResetThoughItsRepairWasBeforeARestart(t *testing.T) {
	peer, m := NewDepot(t, 2), newMirror(NewDepot(t, 1))
	peer.Put("brake", "worn", causal.Context{})
	m.d.Replay(peer)
	damage(m.d, "brake")
	m.wantLevel()
	m.save()
	m.d.Repair(peer)
	m.resume(m.d.Crash())
	Must(t, m.events.Await(t.Context()))
	if m.wantLevel(); m.shown["brake"] == "" || m.resets[true] != 1 || m.resets[false] != 0 {
		t.Errorf("it shows %q after the resets %v", m.shown, m.resets)
	}
}

func TestASubscriptionThatTheLogLeavesBehindIsResetUnlessItRetainsItsPlace(t *testing.T) {
	for retains, wantResets := range map[bool]int{false: 1, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			m := newMirror(NewDepot(t, 1))
			if m.events.Retain(0); !retains {
				m.events.Release()
			}
			for range 100 { // more than the log keeps in memory
				m.d.Put("axle", string(Noise(3000)), m.d.MustGet("axle").Context)
			}
			m.d.Stabilise()
			time.Sleep(time.Minute)
			if m.wantLevel(); m.resets[false] != wantResets {
				t.Errorf("it was reset %d times, want %d", m.resets[false], wantResets)
			}
		})
	}
}

func TestAViewThatReadAheadOfItsEventsIsResetByADiskThatLacksWhatItRead(t *testing.T) {
	m := newMirror(NewDepot(t, 1))
	m.d.Put("axle", "kept", causal.Context{})
	old := m.d.Files.Crash(0, 0)
	m.wantLevel()
	m.d.Put("axle", "lost with the disk", causal.Context{})
	m.shown["axle"], _ = dotsOf(m.d, "axle")
	m.save()
	m.resume(m.d.On(old))
	m.wantLevel()
}
