package replication

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replication/frame"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/transport"
)

// BenchmarkMembers asks whether an edit costs more in a larger cluster. One real
// process takes 25,000 edits a second from neighbours that stand in for all the
// others, and relays them. An operation is a second, so try -benchtime 20x.
func BenchmarkMembers(b *testing.B) {
	binary, err := cluster.Build(b.Context(), b.TempDir())
	must(b, err)
	for _, members := range []int{60, 200, 300, 600} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			c, err := cluster.Found(b.Context(), cluster.Config{
				Binary: binary, Dir: filepath.Join(b.TempDir(), "cluster"), Members: members, Env: []string{"GOMAXPROCS=1"},
			})
			must(b, err)
			defer c.Close()
			measured := c.Members()[0]
			must(b, measured.Start(b.Context()))
			others := surround(b, c.Members())
			for range 3 {
				others.second(b)
			}
			before, _ := process.UsageOf(measured.PID())
			for b.Loop() {
				others.second(b)
			}
			after, err := process.UsageOf(measured.PID())
			must(b, err)
			b.ReportMetric(float64((after.CPU-before.CPU).Microseconds())/float64(b.N*standInRate), "µs/edit")
			asker, err := client.New(measured.URL, client.Options{Token: c.Token})
			must(b, err)
			defer asker.Close()
			status, err := asker.Status(b.Context())
			if must(b, err); uint64(status.EditsDelivered)+standInRate/2 < others.clock.Total() {
				b.Fatalf("it delivered only %d edits of %d", status.EditsDelivered, others.clock.Total())
			}
		})
	}
}

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

const standInRate, standInTicks = 25_000, 50

// standIns play every member but the first.
type standIns struct {
	catalog records.Catalog
	origins []causal.Origin
	links   []*standIn // origin i comes by link i%len(links)
	clock   causal.Clock
	latest  map[records.Key]causal.Dot
	ticks   int
	began   time.Time
}

type standIn struct {
	encoder frame.Encoder
	conn    *transport.Conn
	clocks  causal.Abridger
	delayed [][]byte // a frame for each tick; links differ in delay, so that some edits must be parked
}

func surround(b *testing.B, members []*cluster.Member) *standIns {
	s := &standIns{catalog: records.Catalog{Seed: 1, Records: 40_000_000}, clock: causal.Clock{}, latest: map[records.Key]causal.Dot{}}
	ids := []causal.MemberID{1}
	for id := causal.MemberID(2); int(id) <= len(members); id++ {
		ids, s.origins = append(ids, id), append(s.origins, causal.NewOrigin(id, rand.Uint64()))
	}
	neighbours := transport.Neighbours(1, ids)
	for i, id := range neighbours {
		self, err := identity.Load(filepath.Join(members[id-1].Dir, "identity"))
		must(b, err)
		e := &transport.Endpoint{Identity: self, Network: &transport.TCP{}, ConnectTimeout: time.Minute, AnswerTimeout: time.Minute, Timeout: time.Minute}
		conn, err := e.Dial(context.Background(), self.Founders()[0])
		must(b, err)
		b.Cleanup(conn.Close)
		must(b, conn.Send(kindLink, nil))
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = conn.Receive(frameBytesMax)
			}
		}()
		l, n := &standIn{conn: conn, delayed: make([][]byte, 1+i)}, news{mood: moodReady | moodBusy, round: true}
		for j, o := range s.origins {
			if j%len(neighbours) == i {
				n.distances = append(n.distances, distance{o.Member(), 2})
			} else if (j+1)%len(neighbours) == i {
				n.subscribe = append(n.subscribe, subscription{member: o.Member()})
			}
		}
		must(b, conn.Send(kindNews, n.append(nil, &l.clocks)))
		s.links = append(s.links, l)
	}
	s.began = time.Now()
	return s
}

// second sends a second's edits, and then a round's news.
func (s *standIns) second(b *testing.B) {
	sent := s.clock.Dots()
	for range standInTicks {
		s.ticks++
		time.Sleep(time.Until(s.began.Add(time.Duration(s.ticks) * time.Second / standInTicks)))
		frames := make([][]byte, len(s.links))
		for range standInRate / standInTicks {
			i := rand.IntN(len(s.origins))
			frames[i%len(frames)] = s.links[i%len(frames)].encoder.Append(frames[i%len(frames)], s.edit(s.origins[i]))
		}
		for i, l := range s.links {
			must(b, l.conn.Send(kindEdits, l.delayed[0]))
			l.delayed = append(l.delayed[1:], frames[i])
		}
	}
	round := s.ticks / standInTicks
	for i, l := range s.links {
		n := news{mood: moodReady | moodBusy, round: true, clock: sent, sentAt: time.Since(s.began)}
		for j := round*10 + i; j < (round+1)*10; j += len(s.links) {
			claimed := slices.Clone(sent)
			for k := range claimed {
				claimed[k].Counter -= rand.N(min(claimed[k].Counter, 8))
			}
			n.reports = append(n.reports, stability.Report{
				Member: s.origins[j%(len(s.origins)-1)].Member(), // one is away
				Stamp:  stability.Stamp{Beat: uint64(round), Since: uint64(round)}, Claims: &stability.Claims{Clock: stability.Difference{Changed: claimed}},
			})
		}
		must(b, l.conn.Send(kindNews, n.append(nil, &l.clocks)))
	}
}

func (s *standIns) edit(o causal.Origin) []byte {
	s.clock[o]++
	dot, key := causal.Dot{Origin: o, Counter: s.clock[o]}, s.catalog.Key(rand.IntN(s.catalog.Records))
	var replaces []causal.Replaced
	if rand.IntN(10) == 0 {
		key = s.catalog.Key(s.catalog.Hot(rand.Uint64()))
		if old, ok := s.latest[key]; ok {
			replaces = []causal.Replaced{{Dot: old}}
		}
		s.latest[key] = dot
	}
	value := s.catalog.AppendValue(nil, key, records.NewID(int(o.Member()), int(dot.Counter)))
	return causal.Batch{First: dot, Time: time.Now().UnixMilli(), Edits: []causal.Edit{{Key: key.String(), Value: value, Replaces: replaces}}}.Append(nil)
}
