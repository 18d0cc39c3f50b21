package stories

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

var operators = flag.Int("operators", 24, "how many seeds the operator who believes every status plays")

// noticeRounds is how long the statuses may take to notice that a disk has gone.
const noticeRounds = 22

// An operator closes depots while links and disks fail, and destroys the disks whose statuses say that they may go.
type operator struct {
	*sim.Cluster
	rand      *rand.Rand
	lostAt    time.Time                    // when a disk last went
	acked     map[*sim.Member]causal.Clock // nil once that member has lost a disk
	closing   []*sim.Member
	writes    int
	destroyed int
}

func TestAnOperatorWhoBelievesEveryStatusDestroysNoLastCopy(t *testing.T) {
	t.Parallel()
	for seed := range *operators {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := sim.Config{Members: 4 + seed%2, Retention: []time.Duration{0, 0, shortRetention}[seed%3]}
			sim.Run(t, config, func(c *sim.Cluster) {
				o := &operator{Cluster: c, rand: rand.New(rand.NewPCG(uint64(seed), 0)), acked: map[*sim.Member]causal.Clock{}}
				for _, m := range c.Members {
					o.acked[m] = causal.Clock{}
				}
				c.Converge()
				for step := 0; step < 300 || o.destroyed == 0; step++ {
					check(c, step < 3000, "no disk was ever said to be safe")
					o.act()
					c.Rounds(1)
					o.checkAnswers()
					o.believe()
				}
			})
		})
	}
}

func (o *operator) anyOf(members []*sim.Member) *sim.Member {
	return members[o.rand.IntN(len(members))]
}

func (o *operator) act() {
	m, other := o.anyOf(o.Up()), o.anyOf(o.Up())
	switch draw := o.rand.IntN(100); {
	case draw < 5:
		o.Repartition(m, other)
	case draw < 7:
		o.Heal()
	case draw < 10 && m != other:
		o.Net.Shape(m, other, sim.Delay, []int{0, 8 << 10}[o.rand.IntN(2)])
	case draw < 11:
		m.PowerCut()
		m.Start()
	case draw < 12:
		o.destroy(m)
	case draw < 16 && len(o.closing) < 2:
		o.closing = append(o.closing, m)
	case draw < 60 && len(o.closing) > 0 && !slices.Contains(o.closing, m):
		_, _ = m.Node().RemoveMember(o.T.Context(), o.anyOf(o.closing).Name, false) // a member that waits refuses
	default:
		for range 1 + o.rand.IntN(20) {
			o.writes++
			if edit, err := tryWrite(o.Cluster, m, key(o.writes)); err == nil && o.acked[m] != nil {
				o.acked[m].Raise(edit)
			}
		}
	}
}

// destroy gives a member an empty disk, or switches it off for good if it has been removed.
func (o *operator) destroy(m *sim.Member) {
	closed := has(m, "member_removed")
	if m.Wipe(); !closed {
		m.Start()
	}
	o.lostAt, o.acked[m] = time.Now(), nil
}

// checkAnswers holds each member to what it says of itself, and of those that it lists as removed.
func (o *operator) checkAnswers() {
	for _, m := range o.Up() {
		if m.Node().Ready() {
			_, err := tryRead(o.Cluster, m, replica.Session{})
			check(o.Cluster, err == nil, "%s is ready, and answers %v", m, err)
		}
		for _, leaver := range o.closing {
			check(o.Cluster, !listsAsRemoved(m, leaver) || m.Clock().CoversAll(o.acked[leaver]), "%s lists %s as removed, and lacks its writes", m, leaver)
		}
	}
}

// believe checks every disk that is said to be safe, and now and then destroys one.
// Closed depots may all go at once, so none of those that are said to be safe is a copy.
func (o *operator) believe() {
	if time.Since(o.lostAt) < noticeRounds*o.Config.Round {
		return
	}
	safe := slices.DeleteFunc(o.Up(), func(m *sim.Member) bool {
		return m.Status().UnsharedEdits > 0 || has(m, "member_removed") && !handedOver(m)
	})
	for _, m := range safe {
		elsewhere := causal.Clock{}
		for _, other := range o.Up() {
			if other != m && !handedOver(other) {
				elsewhere.Join(other.Clock())
			}
		}
		check(o.Cluster, elsewhere.CoversAll(m.Clock()), "%s says that its disk may go, and only it has %v", m, m.Clock().Beyond(elsewhere).Dots())
	}
	if len(safe) > 0 && o.rand.IntN(20) == 0 {
		o.destroyed++
		o.destroy(o.anyOf(safe))
	}
}
