package probe

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestADriftingClockIsFollowedThroughQueuesAndACut(t *testing.T) {
	began := time.Unix(1e9, 0)
	truth := func(second int) time.Duration { return -30*ms + time.Duration(second)*ms/10 }
	var exchanges Exchanges
	for second := range 600 {
		var queued time.Duration
		if second%3 != 0 || second >= 300 && second < 400 { // the link is full while it catches up
			queued = 80 * ms
		}
		e := Exchange{At: began.Add(time.Duration(second) * time.Second)}
		if second < 200 || second >= 300 {
			e.Offset, e.Trip = truth(second)-queued/2, 60*ms+queued
		}
		exchanges = append(exchanges, e)
	}
	offsets := exchanges.Link(0, began).Offsets
	for second := range 580 {
		if got := offsets.At(time.Duration(second) * time.Second); (got - truth(second)).Abs() > ms/100 {
			t.Fatalf("at %d s the offset is %v, want %v", second, got, truth(second))
		}
	}
}

func TestThreeLostQuestionsInARowAreAnOutageAndTwoAreNot(t *testing.T) {
	const s = time.Second
	began := time.Unix(1e9, 0)
	var exchanges Exchanges
	for second, fate := range "---a--aa----a---" {
		exchanges = append(exchanges, Exchange{At: began.Add(time.Duration(second) * s)})
		if fate == 'a' {
			exchanges[second].Trip = 5 * s // late, which is not lost
		}
	}
	link, want := exchanges.Link(0, began), []Outage{{0, 3 * s}, {7 * s, 12 * s}, {12 * s, 15 * s}}
	if !slices.Equal(link.Outages, want) || link.Answers != 4 {
		t.Errorf("got %+v, want 4 answers and %v", link, want)
	}
}

func TestAMachineThatIsAskedAnswers(t *testing.T) {
	answerer, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer answerer.Close()
	go Answer(answerer)
	conn, err := net.Dial("udp", answerer.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), AskEvery/2)
	defer cancel()
	if e := Ask(ctx, conn); len(e) == 0 || e[0].Trip == 0 || e[0].Offset.Abs() > e[0].Trip {
		t.Errorf("the exchanges with this very clock are %+v", e)
	}
}
