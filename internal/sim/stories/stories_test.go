package stories

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

const (
	wagon = "wagon/7"
	// valueBytes is the size of what fill writes. It does not compress, so bytes
	// on a disk or a link can be counted in records.
	valueBytes = 200
	// tinyLog holds about 200 such edits.
	tinyLog = 64 << 10
	// tinyMemory keeps the log's recent entries from outlasting such a log.
	tinyMemory = 1 << 20
	// shortRetention is a minute of rounds.
	shortRetention = time.Minute
)

func key(i int) string { return fmt.Sprintf("record/%06d", i) }

// fill gives new values to n records, starting at first.
func fill(m *sim.Member, first, n int) {
	edit(m, first, n, func(op *replica.Op) { op.Value = noise() })
}

func noise() []byte {
	value := make([]byte, valueBytes)
	for i := range value {
		value[i] = byte(rand.Uint32())
	}
	return value
}

// erase deletes n records, starting at first.
func erase(m *sim.Member, first, n int) { edit(m, first, n, func(op *replica.Op) { op.Delete = true }) }

func edit(m *sim.Member, first, n int, change func(*replica.Op)) {
	ops := make([]replica.Op, n)
	for i := range ops {
		ops[i] = replica.Op{Key: key(first + i), Context: m.Get(key(first + i)).Context}
		change(&ops[i])
	}
	for batch := range slices.Chunk(ops, 10) {
		m.Write(batch...)
	}
}

func abc(c *sim.Cluster) (_, _, _ *sim.Member) { return c.Members[0], c.Members[1], c.Members[2] }

// settle waits until the given members, or all that are running, have the same
// edits and know that every one of them is stable.
func settle(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	if c.Converge(members...); len(members) == 0 {
		members = c.Up()
	}
	c.Await("every edit to be stable", 40, every(members, func(m *sim.Member) bool {
		return m.Watermark().CoversAll(m.Clock()) && m.Status().Tombstones == 0
	}))
}

func every(members []*sim.Member, holds func(*sim.Member) bool) func() bool {
	return func() bool { return !slices.ContainsFunc(members, func(m *sim.Member) bool { return !holds(m) }) }
}

func total(members []*sim.Member, count func(*sim.Member) uint64) (sum uint64) {
	for _, m := range members {
		sum += count(m)
	}
	return sum
}

func recordsRead(m *sim.Member) uint64 { return m.Status().Repair.DeltaRecordsRead }

func has(m *sim.Member, condition string) bool {
	return slices.ContainsFunc(m.Status().Conditions, func(c health.Condition) bool { return c.Code == condition })
}

func check(c *sim.Cluster, holds bool, format string, args ...any) {
	if c.T.Helper(); !holds {
		c.T.Fatalf(format+"\n%s", append(args, c)...)
	}
}

func wantError(c *sim.Cluster, what string, err, want error) {
	c.T.Helper()
	check(c, errors.Is(err, want), "%s: got %v, want %v", what, err, want)
}

func tryRead(c *sim.Cluster, m *sim.Member, after replica.Session) (replica.Session, error) {
	_, session, err := m.Node().Get(c.T.Context(), after, wagon)
	return session, err
}

func tryWrite(c *sim.Cluster, m *sim.Member, key string) (causal.Dot, error) {
	results, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: key, Value: []byte("x")}}})
	if err != nil {
		return causal.Dot{}, err
	}
	return results[0].Dot, nil
}

// A load writes fresh keys at every running member, and remembers the answers.
type load struct {
	c              *sim.Cluster
	taken, refused []string
}

// run keeps the load up until done, for at most some rounds.
func (l *load) run(what string, rounds int, done func() bool) {
	l.c.T.Helper()
	l.c.Await(what, rounds, func() bool {
		for _, m := range l.c.Up() {
			key := fmt.Sprint("load/", len(l.taken)+len(l.refused))
			if _, err := tryWrite(l.c, m, key); err == nil {
				l.taken = append(l.taken, key)
			} else {
				l.refused = append(l.refused, key)
			}
		}
		return done()
	})
}

func (l *load) runFor(rounds int) {
	l.c.T.Helper()
	end := time.Now().Add(time.Duration(rounds) * l.c.Config.Round)
	l.run("time to pass", rounds+1, func() bool { return !time.Now().Before(end) })
}

// wantAt checks that a member has every write that was taken, and no other.
func (l *load) wantAt(m *sim.Member) {
	l.c.T.Helper()
	for _, key := range l.taken {
		m.Want(key, "x")
	}
	for _, key := range l.refused {
		m.Want(key)
	}
}
