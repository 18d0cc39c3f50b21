package fleet

import (
	"slices"
	"time"
)

// As in the standard workload, some edits go to a few hot records. Only those are
// likely to replace a version that some member still lacks, and so to wait there (R3).
const hotShare, hotRecords = 0.09, 1000

// A dot is causal.Dot, in less memory. Its counter is zero if there is none.
type dot struct{ origin, counter int32 }

// An edit is what all members share of one.
type edit struct {
	made     time.Duration
	replaces dot
	followed *followed
}

// crews make the edits.
type crews struct {
	f      *fleet
	shares []float64 // of the rate
	edits  [][]edit  // of each origin, in order
	hot    [][]dot   // each hot record's versions
}

func newCrews(f *fleet) crews {
	// A scaled edit is likelier to be hot, and what it replaces is as old.
	records := int(hotRecords * min(1, 1/(hotShare*f.Scale)))
	return crews{f: f, shares: f.factors(f.Skew), edits: make([][]edit, f.Members), hot: make([][]dot, records)}
}

func (c *crews) begin() {
	f, shares, sum := c.f, c.shares, 0.0
	for _, share := range shares {
		sum += share
	}
	for i, m := range f.members {
		c.keepEditing(m, scale(time.Second, sum/shares[i]/f.Rate))
	}
	if f.Bulk > 0 {
		c.keepImporting(f.members[0])
	}
}

// keepImporting makes batches of edits, but none while the member's line has a queue, as its window on bulk writes would see to.
func (c *crews) keepImporting(m *member) {
	const batch, queueMax = 100, 50 * time.Millisecond
	c.f.at(c.f.now+batch*time.Second/time.Duration(c.f.Bulk), func() {
		c.keepImporting(m)
		if m.nic.upFreeAt > c.f.now+queueMax {
			return
		}
		m.do(func() {
			for range batch - 1 {
				c.edit(m, nil)
			}
			c.save(m, c.f.now)
		})
	})
}

func (c *crews) keepEditing(m *member, every time.Duration) {
	wait := c.f.exponential(every)
	if c.f.troubled() {
		wait = scale(wait, 1/c.f.Surge)
	}
	due := c.f.now + wait
	if c.f.Split > 0 && c.f.LoadOn == 0 && due >= c.f.healedAt() {
		return
	}
	c.f.at(due, func() {
		c.keepEditing(m, every)
		m.do(func() { c.save(m, due) })
	})
}

// save makes an edit, which may leave once it is on the disk (R5). A member that is cut off
// makes its backlog's edits with it, at no cost, so that a short run stands for a long cut.
func (c *crews) save(m *member, due time.Duration) {
	f, r := c.f, &m.replica
	if m.side > 0 && m.absence != nil {
		for range f.Backlog / f.CutFor {
			c.edit(m, nil)
		}
	}
	made := c.edit(m, f.meter.follow(m, due))
	m.machine.charge(f.SaveCost)
	m.machine.sync(func() {
		f.meter.saved(due)
		r.synced = max(r.synced, made.counter)
		m.writer.offer(made.origin)
	})
}

func (c *crews) edit(m *member, followed *followed) dot {
	f, r := c.f, &m.replica
	e, made := edit{made: f.now, followed: followed}, dot{int32(m.index), r.has[m.index] + 1}
	if f.rand.Float64() < hotShare*f.Scale {
		versions := &c.hot[f.rand.IntN(len(c.hot))]
		for _, v := range slices.Backward(*versions) {
			if r.covers(v) {
				e.replaces = v
				break
			}
		}
		*versions = append(*versions, made)
	}
	c.edits[m.index] = append(c.edits[m.index], e)
	r.has[m.index], r.received[m.index] = made.counter, made.counter
	return made
}
