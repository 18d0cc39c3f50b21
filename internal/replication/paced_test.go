package replication

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/standing"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// pipes is a network with one address.
type pipes chan net.Conn

func (p pipes) Listen() (net.Listener, error) { return p, nil }
func (p pipes) Addr() net.Addr                { return nil }
func (p pipes) Close() error                  { close(p); return nil }

func (p pipes) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	p <- far
	return near, nil
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// twoMembers run no rounds, so a repair happens only when it is called for. The sender has one edit.
func twoMembers(t *testing.T) (asker, sender *Gossip) {
	dir, network := t.TempDir(), make(pipes)
	founders := []roster.Member{{ID: 1, Name: "asker", Address: "127.0.0.1:1"}, {ID: 2, Name: "sender", Address: "127.0.0.1:2"}}
	must(t, identity.Found(dir, founders))
	open := func(m roster.Member) *Gossip {
		id, err := identity.Load(filepath.Join(dir, m.Name, identity.MemberDir))
		must(t, err)
		r, err := replica.Open(replica.Options{
			FS: vfstest.NewMem(), Dir: "/data", Member: m.ID, Founders: founders,
			LogLimit: 8 << 20, Memory: 2 << 20, MaxSiblings: 8, Round: time.Second, OnFailure: func(error) {},
		})
		must(t, err)
		t.Cleanup(func() { must(t, r.Close()) })
		endpoint := &transport.Endpoint{Identity: id, Network: network, ConnectTimeout: time.Minute, AnswerTimeout: time.Minute, Timeout: time.Minute}
		return &Gossip{
			Options: Options{Replica: r, Endpoint: endpoint, Standing: new(standing.File), Counters: new(Counters), Logger: slog.New(slog.DiscardHandler), Round: time.Second},
			self:    m.ID, ctx: t.Context(), roster: r.Roster(), conns: map[*transport.Conn]bool{},
			tracker: stability.NewTracker(m.ID, time.Second, time.Hour, stability.Memory{}),
			pace:    newPacer(1 << 30), replaying: make(chan struct{}, 1), lender: lender{leases: map[causal.MemberID]*lease{}},
		}
	}
	asker, sender = open(founders[0]), open(founders[1])
	_, _, err := sender.Replica.Write(t.Context(), replica.Request{Ops: []replica.Op{{Key: "k", Value: []byte("v")}}})
	must(t, err)
	sender.workers.Go(func() { sender.Endpoint.Serve(t.Context(), network, sender.answer) })
	t.Cleanup(sender.workers.Wait)
	return asker, sender
}

// owe fills a member's core, and leaves one kind of repair owing a rest, which it returns.
// Work takes no fake time, so only such a debt can show whether the next repair is paced, and as what.
func owe(g *Gossip, kind signal.Kind) (rest time.Duration) {
	g.Replica.Slack().Review(0, time.Second)
	for range 5 {
		rest = g.Replica.Slack().Repair(kind, 10*time.Millisecond)
	}
	return rest
}

func TestBothEndsOfAReplayRestAsTheirKindOfRepairMust(t *testing.T) {
	for _, c := range []struct {
		story              string
		kind               signal.Kind
		atAsker, returning bool
		rests              bool
	}{
		{story: "the asker gives way to its own crews", kind: signal.CatchingUp, atAsker: true, rests: true},
		{story: "the sender gives way", kind: signal.SendingReplay, rests: true},
		{story: "a state delta does not hold a replay up", kind: signal.SendingDelta},
		{story: "replays do not hold up a returning depot's own edits", kind: signal.SendingReplay, returning: true},
		{story: "those wait only for each other", kind: signal.SendingBacklog, returning: true, rests: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			asker, sender := twoMembers(t)
			owing := sender
			if sender.state.joining = c.returning; c.atAsker {
				owing = asker
			}
			want, began := owe(owing, c.kind), time.Now()
			if !c.rests {
				want = 0
			}
			delivered, err := asker.replay(sender.self, nil, func(replica.Tally) {})
			if took := time.Since(began); err != nil || delivered != 1 || took != want || c.rests && took == 0 {
				t.Errorf("%s: %d edits came in %s of fake time, want 1 in %s (%v)", c.story, delivered, took, want, err)
			}
		})
	}
}

func TestAReplayThatFollowsLiveEditsIsHeldToNeitherTheCoreNorTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asker, sender := twoMembers(t)
		sender.pace = newPacer(1)
		owe(sender, signal.SendingReplay)
		began, frames, enough := time.Now(), 0, errors.New("enough")
		err := asker.fetch(t.Context(), sender.self, func() replayRequest { return replayRequest{follow: true} }, func([][]byte) error {
			if frames++; frames == 2 {
				return enough
			}
			return nil
		})
		want := sender.Round / 10
		if signal.Cramped() {
			want += 4 * signal.Slice // the fair rest that any chore takes on a small machine
		}
		if took := time.Since(began); !errors.Is(err, enough) || took != want {
			t.Errorf("the second frame came after %s of fake time, want one look at the log, %s (%v)", took, want, err)
		}
	})
}

func TestBothEndsOfAStateDeltaRestAfterAPart(t *testing.T) {
	for end, kind := range []signal.Kind{signal.CatchingUp, signal.SendingDelta} {
		synctest.Test(t, func(t *testing.T) {
			asker, sender := twoMembers(t)
			in, err := asker.callLender(sender.self, kindTransfer, "")
			must(t, err)
			stage, err := asker.Replica.BeginStage(t.Context(), sender.self, false)
			must(t, err)
			defer func() { must(t, stage.Discard()) }()
			offer, err := in.ask(stage.Ask, "")
			must(t, err)
			must(t, stage.Accept(t.Context(), offer))

			owing := []*Gossip{asker, sender}[end]
			want, began := owe(owing, kind), time.Now()
			must(t, asker.receiveParts(stage, in)) // a pipe takes its last word only when the sender reads again
			if took := time.Since(began); took != want || took == 0 {
				t.Errorf("the %s went on after %s of fake time, want %s", owing.name(owing.self), took, want)
			}
		})
	}
}
