package schedule_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// Damage to a log may lose writes, so it too is judged by values. It strikes any file of the log, at any time.
func TestSchedulesOfRottingLogs(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*schedules+4)/5; seed++ {
		t.Run(fmt.Sprint("seed/", seed), func(t *testing.T) {
			t.Parallel()
			l := losses{Rand: rand.New(rand.NewPCG(seed, 5)), dismissed: map[*sim.Member]bool{}, pretends: map[*sim.Member]bool{}}
			config := sim.Config{
				Members: 3 + l.IntN(2), Retention: []time.Duration{12 * time.Second, 168 * time.Hour}[l.IntN(2)],
				LogLimit: []int64{wal.LimitMin, 64 << 20}[l.IntN(2)], ScrubInterval: []time.Duration{3 * time.Second, time.Hour}[l.IntN(2)],
			}
			sim.Run(t, config, func(c *sim.Cluster) {
				l.Cluster = c
				l.rot()
				for _, m := range c.Members {
					m.Disk.Mend()
				}
				l.settle()
				l.audit()
			})
		})
	}
}

func (l *losses) rot() {
	for range 400 {
		l.Sleep(time.Duration(1+l.IntN(200)) * time.Millisecond)
		switch roll := l.IntN(200); {
		case roll < 4:
			l.Partition(l.anyone())
		case roll < 10:
			l.Net.Mend(l.anyone(), l.anyone())
		case roll < 11:
			l.Heal()
		case roll < 15:
			l.restart(l.anyone())
		case roll < 22:
			l.spoilLog(l.notFirst())
		default:
			l.request(l.anyone())
		}
	}
}

func (l *losses) spoilLog(m *sim.Member) {
	files := m.Disk.Files(logDir + "/")
	if len(files) == 0 {
		return
	}
	f := files[l.IntN(len(files))]
	if path, end := l.logEnd(m); path == f.Path {
		f.Size = int64(end) + 1 // the rest is not written yet
	}
	offset, how := l.Int64N(f.Size), l.IntN(6)
	l.Note("spoil the log of %s in way %d, at %s:%d", m, how, f.Path, offset)
	l.pretends[m] = l.pretends[m] || how < 2
	switch how {
	case 0:
		m.Disk.LoseWriteAt(nextLogWrite())
	case 1:
		m.Disk.MisdirectWriteAt(nextLogWrite(), f.Path, offset)
	case 2, 3:
		m.Disk.Unreadable(f.Path, offset)
	default:
		m.Disk.Flip(f.Path, offset)
	}
}

// nextLogWrite passes over the note that announces a block, which would otherwise take most faults in that block's place.
func nextLogWrite() func(sim.Op) bool {
	block, note := sim.On("write", ".log"), sim.Nth(2, sim.On("write", logDir+"/synced"))
	return func(op sim.Op) bool { return block(op) && sim.On("", logDir)(op) || note(op) }
}

// restart cuts a member's power. The start may set off a misdirected write, so what is left is looked at twice.
func (l *losses) restart(m *sim.Member) {
	m.PowerCut()
	l.excuseUndeliverable(m)
	m.Start()
	l.excuseUndeliverable(m)
}
