package field

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

const (
	profileLength = 10 * time.Second
	profilesEach  = 3 // members, for each thing that is profiled
)

// A profile is a CPU profile that one member is to take.
type profile struct {
	name   string
	at     time.Duration
	length time.Duration
	place  int
}

// profiles plans those of every stage and of the returns. A profile is a tenth of a machine's results, so the stages'
// go to the machines that make the fewest edits, one each.
func (k Kit) profiles() (all []profile) {
	shares, n := k.Plan().Shares(), len(k.Hosts)
	edits, quietest := make([]float64, n), make([]int, n)
	for place, share := range shares {
		edits[place%n] += share
		quietest[place%n] = place % n
	}
	slices.SortFunc(quietest, func(a, b int) int { return cmp.Compare(edits[a], edits[b]) })
	turn := n / 4 // so that the members are nearer the typical than the quietest are
	add := func(name string, at, within time.Duration) {
		for range min(profilesEach, n) {
			all = append(all, profile{name, at, min(profileLength, within), quietest[turn%n] + turn/n%k.Each*n})
			turn++
		}
	}
	for _, s := range k.Plan().Stages() {
		switch length := s.To - s.From; s.Kind {
		case load.MainJob:
			add("main-job-early", k.Warmup, k.Duration/4)
			add("main-job-late", s.To-min(2*profileLength, k.Duration/4), k.Duration/8)
		case load.Rise:
			add(fmt.Sprintf("rise-%.0f", s.Rate), s.From+length/4, length/2)
		case load.Recovery:
			add("recovery", s.From, length/2)
		case load.Split:
			add("split", s.From+k.Lead+k.Split/2, k.Split/4)
			add("healed", s.From+k.Lead+k.Split+k.Healed/25, k.Healed/8)
			add("healed-later", s.From+k.Lead+k.Split+k.Healed/4, k.Healed/8)
		}
	}
	for _, c := range k.cuts() {
		for _, machine := range c.machines[:min(profilesEach, len(c.machines))] {
			name := fmt.Sprintf("back-from-%.0fs-cut", (c.to - c.from).Seconds())
			all = append(all, profile{name, c.to + k.Down/4, min(profileLength, k.Down/2), machine})
		}
	}
	for i := range profilesEach {
		if place := killedPlace + i*killedEvery; k.KillAt > 0 {
			all = append(all, profile{"back-from-kill", k.KillAt + k.Down + k.Down/10, min(profileLength, k.Down/2),
				place})
		}
	}
	slices.SortStableFunc(all, func(a, b profile) int { return cmp.Compare(a.at, b.at) })
	return all
}

// profile takes one member's profiles. A run does not fail for the lack of one.
func (r *runner) profile(ctx context.Context, s *site) {
	for _, p := range r.profiles() {
		if p.place != s.Index || r.plan.Now() > p.at+p.length || r.until(ctx, p.at) != nil {
			continue
		}
		if err := s.Profile(ctx, p.length, filepath.Join(r.out,
			fmt.Sprintf("%s.%s.prof", p.name, s.Name))); err != nil {
			fmt.Fprintln(r.log, err)
		}
	}
}
