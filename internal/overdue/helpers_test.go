package overdue_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

const (
	grace = 20 * time.Second
	year  = 365 * 24 * time.Hour
	// sweepsApart is more than the rounds from the start of one sweep to the end of the next.
	sweepsApart = 40
)

// A yard is a cluster whose permits expire. Fake time begins in 2000, which is no plausible date, so no member
// corrects a clock that a story has set wrong.
type yard struct {
	*edges.World
	a, b, c *sim.Member
}

func play(t *testing.T, config sim.Config, story func(y yard)) {
	t.Parallel()
	config.KeepChanges = time.Hour
	edges.Run(t, config, func(w *edges.World) {
		w.Converge()
		story(yard{w, w.Members[0], w.Members[1%len(w.Members)], w.Members[2%len(w.Members)]})
	})
}

func (y yard) check(holds bool, format string, args ...any) {
	if y.T.Helper(); !holds {
		y.T.Fatalf(format+"\n%s", append(args, y.Cluster)...)
	}
}

func permits(by ...string) client.Expiry {
	return client.Expiry{Name: "permits", Prefix: "permit/", Field: "/expires", Grace: grace.String(), By: by}
}

func (y yard) declare(at *sim.Member, e client.Expiry) {
	y.T.Helper()
	_, err := y.Client(at).PutExpiry(y.T.Context(), e)
	y.Must(err)
}

func (y yard) status(at *sim.Member) client.ExpiryStatus {
	y.T.Helper()
	all, err := y.Client(at).Expiries(y.T.Context())
	y.Must(err)
	return all[0]
}

// in returns the JSON of a time so far from the true present.
func in(d time.Duration) string { return `"` + time.Now().Add(d).UTC().Format(time.RFC3339Nano) + `"` }

// issue writes a permit that ends so far from now.
func issue(at *sim.Member, key string, ends time.Duration) {
	at.Patch("permit/"+key, `{"holder":"Patel","expires":`+in(ends)+`}`, causal.Context{})
}

// tryPatch changes a permit as it stands at a member, if it is there.
func (y yard) tryPatch(at *sim.Member, key, patch string) error {
	_, err := y.tryPatchWith(at, key, patch, at.Doc("permit/"+key).Context)
	return err
}

func (y yard) tryPatchWith(at *sim.Member, key, patch string, seen causal.Context) (kv.Result, error) {
	op := kv.Op{Key: document.Prefix + "permit/" + key, Context: seen, Blind: seen.Empty(), If: &kv.Precondition{Exists: true}}
	y.Must(op.SetPatch([]byte(patch)))
	results, _, err := at.Node().Write(y.T.Context(), replica.Session{}, kv.Request{Ops: []kv.Op{op}})
	if err != nil {
		return kv.Result{}, err
	}
	return results[0], nil
}

func (y yard) extend(at *sim.Member, key string) {
	y.T.Helper()
	y.Must(y.tryPatch(at, key, `{"expires":`+in(year)+`}`))
}

func (y yard) trySeal(at *sim.Member, key string) error {
	tag, _ := at.Doc("permit/" + key).Tag()
	op := kv.Op{Key: document.Prefix + "permit/" + key, Blind: true, If: &kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}}
	y.Must(op.SetPatch([]byte(`{}`)))
	_, _, err := at.Node().Write(y.T.Context(), replica.Session{}, kv.Request{Ops: kv.SealOps(op, kv.Sealing{Member: at.Name, Time: 1})})
	return err
}

func (y yard) wantRefused(at *sim.Member, key string) {
	y.T.Helper()
	err := y.tryPatch(at, key, `{"expires":`+in(year)+`}`)
	y.check(errors.Is(err, kv.ErrOverdue), "a patch of %s at %s gives %v", key, at, err)
}

func has(at *sim.Member, key string) bool { return at.Doc("permit/" + key).Exists() }

func (y yard) awaitGone(at *sim.Member, keys ...string) {
	y.T.Helper()
	y.Await(fmt.Sprint(keys, " to be deleted"), 3*sweepsApart, func() bool {
		return at.Node().Ready() && !slices.ContainsFunc(keys, func(key string) bool { return has(at, key) })
	})
}

// awaitWaitingFor lets time pass until a sweep waits for just those members.
func (y yard) awaitWaitingFor(sweeper *sim.Member, names ...string) {
	y.T.Helper()
	y.Await(fmt.Sprint("a sweep to wait for ", names), 2*sweepsApart, func() bool {
		s := y.status(sweeper)
		return s.Sweeper == sweeper.Name && slices.Equal(s.WaitingFor, names)
	})
}

// wantWhole checks that every running member has some permits, with their holders.
func (y yard) wantWhole(keys ...string) {
	y.T.Helper()
	for _, m := range y.Up() {
		for _, key := range keys {
			doc := m.Doc("permit/" + key).Document.JSON
			y.check(strings.Contains(string(doc), "Patel"), "%s at %s is %q", key, m, doc)
		}
	}
}

// wantDeletes checks that a member's feed has one delete by the expiry for each of some permits, and no other.
func (y yard) wantDeletes(at *sim.Member, after string, keys ...string) {
	y.T.Helper()
	var deleted []string
	for {
		page, err := y.Client(at).Changes(y.T.Context(), after, "", 1000)
		y.Must(err)
		for _, change := range page.Edits {
			if change.Author == "expiry:permits" {
				deleted = append(deleted, strings.TrimPrefix(change.Key, "permit/"))
			}
		}
		if after = page.Next; len(page.Edits) == 0 {
			break
		}
	}
	slices.Sort(deleted)
	y.check(slices.Equal(deleted, slices.Sorted(slices.Values(keys))), "the expiry has deleted %q, want %q", deleted, keys)
}

// feedNow returns the present position in a member's feed.
func (y yard) feedNow(at *sim.Member) string {
	y.T.Helper()
	page, err := y.Client(at).Changes(y.T.Context(), "now", "", 1)
	y.Must(err)
	return page.Next
}

// fill writes so many bytes that do not compress.
func fill(at *sim.Member, bytes int) {
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	for i := range bytes / len(value) {
		_, _ = noise.Read(value) // it never fails
		at.Put(fmt.Sprint("filler/", i), string(value), causal.Context{})
	}
}

const smallLog = 256 << 10

// overflowLog leaves a cut-off member with a smallLog unable to send its edits, except by a state delta.
func (y yard) overflowLog(at *sim.Member) {
	fill(at, 4*smallLog)
	at.ShedOwnEdits()
}

func raw(text string) json.RawMessage { return json.RawMessage(text) }
