package pacer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A trial is some senders that share one queue, in steps of a tenth of a millisecond.
type trial struct {
	mbit         float64
	roundTrip    time.Duration
	peers, flows int           // each peer has its own Line, and begins two seconds after the last
	jitter       time.Duration // the most by which the way is longer, which changes every 10 ms
	// rival is the share of the line that other traffic takes.
	rival float64
}

const step = 100 * time.Microsecond

// run returns the p99 of the queue that an edit would meet, and the share of the line that the flows have filled.
func (tr trial) run(lasts time.Duration) (p99 time.Duration, share float64) {
	const headerShare = 1.065 // of TLS, TCP, IP and Ethernet
	type sender struct {
		flow *Flow
		acks []time.Time
	}
	random, start := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	rate, busyTill := tr.mbit*1e6/8, start
	enqueue := func(now time.Time, bytes float64) {
		busyTill = slices.MaxFunc([]time.Time{busyTill, now}, time.Time.Compare).Add(time.Duration(bytes / rate * 1e9))
	}
	var uplink Uplink
	var senders []*sender
	var queues []time.Duration
	sent, late := 0, time.Duration(0)
	for now := start; now.Sub(start) < lasts; now = now.Add(step) {
		if peers := len(senders) / tr.flows; peers < tr.peers && now.Sub(start) >= time.Duration(peers)*2*time.Second {
			line := &Line{Uplink: &uplink}
			for range tr.flows {
				senders = append(senders, &sender{flow: line.Begin(now)})
			}
		}
		if now.Sub(start)%(10*time.Millisecond) == 0 {
			late = time.Duration(random.Int64N(int64(tr.jitter) + 1))
		}
		enqueue(now, tr.rival*rate*step.Seconds())
		for _, i := range random.Perm(len(senders)) {
			s := senders[i]
			for ; len(s.acks) > 0 && !s.acks[0].After(now); s.acks = s.acks[1:] {
				s.flow.Acknowledged(now)
			}
			for n, _ := s.flow.Take(now, ChunkMax); n > 0; n, _ = s.flow.Take(now, ChunkMax) {
				enqueue(now, float64(n)*headerShare)
				s.acks, sent = append(s.acks, busyTill.Add(tr.roundTrip+late)), sent+n
			}
		}
		queues = append(queues, max(busyTill.Sub(now), 0))
	}
	slices.Sort(queues)
	return queues[len(queues)*99/100], float64(sent) / rate / lasts.Seconds()
}

func TestFlowsFillALineAndKeepItsQueueShort(t *testing.T) {
	for _, mbit := range []float64{2, 10, 100} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
			for _, tr := range []trial{
				{peers: 1, flows: 1}, {peers: 1, flows: 9}, {peers: 3, flows: 1}, {peers: 2, flows: 2, rival: 0.5},
				{peers: 1, flows: 3, jitter: 4 * time.Millisecond}, {peers: 1, flows: 1, jitter: 40 * time.Millisecond},
			} {
				tr.mbit, tr.roundTrip = mbit, roundTrip
				t.Run(fmt.Sprintf("%+v", tr), func(t *testing.T) {
					t.Parallel()
					p99, share := tr.run(30 * time.Second)
					t.Logf("%+v %v %.2f", tr, p99.Round(step), share/(1-tr.rival))
					queueMax, shareMin := 25*time.Millisecond, 0.85
					if roundTrip > 100*time.Millisecond || mbit < 10 && tr.peers > 1 { // a start takes seconds, or a packet 5 ms
						queueMax, shareMin = 50*time.Millisecond, 0.75
					}
					if radio := tr.jitter > jitterFree*2; radio && roundTrip > 100*time.Millisecond { // a start takes minutes
						shareMin = 0.05
					} else if radio {
						queueMax, shareMin = queueMax+tr.jitter, 0.7
					}
					if p99 > queueMax || share < shareMin*(1-tr.rival) {
						t.Errorf("the queue's p99 is %v, and the flows have %.0f%% of the line", p99, 100*share)
					}
				})
			}
		}
	}
}

func TestAFlowWhoseReaderHasStoppedLeavesTheOthersTheirShare(t *testing.T) {
	line := Line{Uplink: new(Uplink)}
	now := time.Unix(1e9, 0)
	stalled, moving := line.Begin(now), line.Begin(now)
	sent := 0
	for range 1000 {
		now = now.Add(time.Millisecond)
		stalled.Take(now, ChunkMax)
		n, _ := moving.Take(now, ChunkMax)
		sent += n
		moving.Acknowledged(now.Add(time.Millisecond))
	}
	if sent < 100*ChunkMin {
		t.Errorf("it sent %d bytes", sent)
	}
}
