package workload

import (
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

const (
	// BulkPrefix begins the keys of a Bulk.
	BulkPrefix = "b/group/"

	bulkLanes  = 32  // batches that may be under way at once
	laneGroups = 100 // groups that only one lane writes
	groupKeys  = 25  // a batch of 32 or more would be paced
)

// A Bulk keeps the members busy with more edits than a record could hold. Each of its batches replaces a whole group of keys,
// with the contexts of that group's last answered batch, so a few numbers for each group say what a survey may show.
type Bulk struct {
	lanes  [bulkLanes]*Client
	groups [bulkLanes * laneGroups]group
}

// A group holds the numbers of the batches that its keys may show.
type group struct {
	acked    int // the last that was answered, or 0
	contexts [groupKeys]string
	doubtful []int // no context has seen these, so any may stay
}

// NewBulk returns a Bulk that has written nothing.
func (l *Load) NewBulk(seed uint64) *Bulk {
	b := new(Bulk)
	for i := range b.lanes {
		b.lanes[i] = l.NewClient(fmt.Sprint("bulk-", i), seed, nil)
	}
	return b
}

func bulkKey(group, i int) string { return fmt.Sprintf("%s%02d/%04d", BulkPrefix, i, group) }

// Run makes up to rate edits a second at all members until it is stopped, and returns how many were answered.
func (b *Bulk) Run(rate int, stopped func() bool) (edits int) {
	gap := time.Second * bulkLanes * groupKeys / time.Duration(rate)
	var batches [bulkLanes]int
	rig.Each(bulkLanes, func(lane int) {
		cl := b.lanes[lane]
		time.Sleep(gap * time.Duration(lane) / bulkLanes)
		for tick := time.Tick(gap); !stopped(); <-tick {
			if b.write(cl, lane*laneGroups+cl.Rng.IntN(1+cl.Rng.IntN(laneGroups))) {
				batches[lane]++
			}
		}
	})
	for _, n := range batches {
		edits += n * groupKeys
	}
	return edits
}

// write makes one attempt to replace a group, and reports whether it was answered.
func (b *Bulk) write(cl *Client, number int) bool {
	members := cl.c.Staying()
	p := members[(number/laneGroups+time.Now().Second())%len(members)].Process.Load() // a paused member holds up only its share of the lanes
	if p == nil {
		return false
	}
	g, r := &b.groups[number], cl.NewRequest()
	for i, text := range g.contexts {
		r.Replace(bulkKey(number, i), Context{text: text})
	}
	r.encode()
	var answer struct{ Results []struct{ Context string } }
	a := cl.c.Call(p, r.method, r.path, r.body, nil)
	switch {
	case a.Status == 200 && Decode(a.Body, &answer) == nil && len(answer.Results) == groupKeys:
		g.acked = r.Number
		for i, result := range answer.Results {
			g.contexts[i] = result.Context
		}
	case a.Status/100 != 4 && a.Status != 503:
		g.doubtful = append(g.doubtful, r.Number)
	}
	return g.acked == r.Number
}

// Scan reads a Bulk's records at one member, by key. It returns the page that was refused, if any.
func (b *Bulk) Scan(m *rig.Member) (shown map[string][]string, refused *record.Entry) {
	cl, p := b.lanes[0].NewClient("surveyor", 0, nil), m.Process.Load()
	shown = map[string][]string{}
	for after, more := "", p != nil; more; {
		e := cl.Page(p, false, BulkPrefix, after, 2000)
		if e.Code != "" {
			return nil, e
		}
		for _, it := range e.Items {
			shown[it.Key] = it.Fields[""]
		}
		after, more = e.Until, e.Until != ""
	}
	return shown, nil
}

// Judge returns the first promises that a settled member's records break, and how. It allows for no lost or damaged disk.
func (b *Bulk) Judge(shown map[string][]string) (promises, how string) {
	for number, g := range b.groups {
		var first []int
		for i := range groupKeys {
			key := bulkKey(number, i)
			var batches []int
			for _, name := range shown[key] {
				var n, op int
				if _, err := fmt.Sscanf(name, "w%d.%d", &n, &op); err != nil || op != i {
					return "D1", fmt.Sprintf("%s shows %q, which was not put there", key, name)
				}
				batches = append(batches, n)
			}
			if slices.Sort(batches); i == 0 {
				first, promises = batches, g.judge(batches)
			} else if !slices.Equal(batches, first) {
				promises = "D8"
			}
			if promises != "" {
				return promises, fmt.Sprintf("%s shows the batches %v, and its group's first key %v; %d was answered last, and %v are in doubt", key, batches, first, g.acked, g.doubtful)
			}
		}
	}
	return "", ""
}

// judge returns the promises that a key breaks by showing some batches, which are sorted.
func (g *group) judge(batches []int) string {
	for i, n := range batches {
		if i > 0 && n == batches[i-1] {
			return "B14"
		} else if n != g.acked && !slices.Contains(g.doubtful, n) {
			return "B5 D2"
		}
	}
	if g.acked != 0 && (batches == nil || slices.Max(batches) < g.acked) {
		return "B1 B2 B19"
	}
	return ""
}
