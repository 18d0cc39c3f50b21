//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestARetryWhoseRecordMayBeLostWritesNothing(t *testing.T) {
	t.Parallel()
	value := noise()
	losses := map[string]func(*sim.Cluster, *sim.Member){
		"with its block of the log": func(c *sim.Cluster, m *sim.Member) {
			m.PowerCut()
			flipEntryWith(c, m, value[:32])
			m.Start()
		},
		"with both of its tables": func(c *sim.Cluster, m *sim.Member) {
			restart(c, m)
			c.Rounds(3)
			for _, f := range m.Disk.Files(disk.TableSuffix) {
				m.Disk.Flip(f.Path, 10)
			}
			scrub(c, m)
		},
		"with the whole store": func(c *sim.Cluster, m *sim.Member) {
			settle(c)
			c.Await("the log to be trimmed", sim.ConvergeRounds, func() bool { return m.Status().LogBytes == 0 })
			m.PowerCut()
			damageStore(c, m)
			m.Start()
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				_, err := keyedWrite(c, a, "17", value)
				c.Must(err)
				c.Converge()
				lose(c, a)
				for range 2 {
					c.Rounds(sim.ConvergeRounds)
					_, err = keyedWrite(c, a, "17", value)
					wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
					check(c, has(a, "retries_in_doubt"), "it does not say why")
					a.PowerCut()
					a.Start()
				}
				c.Converge()
				b.Want("job/17", string(value))
				a.Put(wagon, "with no key", nil)
				fresh := replica.Request{IdempotencyKey: "19", FirstAttempt: true, Ops: []replica.Op{{Key: "job/19", Value: value}}}
				_, _, err = a.Node().Write(c.T.Context(), replica.Session{}, fresh)
				c.Must(err)
				_, err = keyedWrite(c, a, "19", value)
				c.Must(err)
				a.Want("job/19", string(value))

				c.Sleep(9 * time.Minute)
				check(c, has(a, "retries_in_doubt"), "the doubt has ended before a record would have")
				c.Await("the doubt to end", 12*60, func() bool { return !has(a, "retries_in_doubt") })
				_, err = keyedWrite(c, a, "18", value)
				c.Must(err)
			})
		})
	}
}
