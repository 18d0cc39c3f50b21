package bench

import (
	"context"
	"strings"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/shaper"
)

// standInLog is all the log that a stand-in needs when nobody catches up from it.
const standInLog = "256MiB"

// Crews is the flags of a benchmark in which a few members stand in for hundreds.
type Crews struct {
	Depots  int     `default:"600" help:"How many origins make the edits, the real members included."`
	OwnRate float64 `default:"300" help:"Edits a second at each real member, which is about the busiest depot's."`
}

// castStandIns makes each of the cast's stand-ins write as its share of the depots.
// They are whole members in every other way, so they speak whatever the real ones do.
func (r *rig) castStandIns(ctx context.Context) (err error) {
	if r.cast.Real == 0 {
		return nil
	}
	program := r.StandIn
	if program == "" {
		if program, err = cluster.BuildStandIn(ctx, r.Dir); err != nil {
			return err
		}
	}
	standIns := r.plan.StandIns()
	for i, m := range r.members[r.cast.Idle:][:standIns] {
		m.StandIn(program, max(1, (r.origins-r.cast.Real+i)/standIns))
	}
	if r.apart != nil {
		for _, m := range r.members[:len(r.members)-r.cast.Real] {
			m.Flags = append(m.Flags, "--log-limit", standInLog)
		}
	}
	return nil
}

// heal opens every path that the layout has.
func (r *rig) heal() {
	for second := range r.members {
		for first := range second {
			state := shaper.Open
			if r.apart != nil && r.apart(first, second) {
				state = shaper.Reset
			}
			r.Network.Partition(state, []int{first}, []int{second})
		}
	}
}

// originsSeen counts the origins of a member's values of the hot records. Too few mean that the stand-ins wrote only as themselves.
func (r *rig) originsSeen(ctx context.Context, member int) (int, error) {
	origins := map[string]bool{}
	for i := range uint64(records.HotRecords) {
		item, err := r.clients[member].Get(ctx, r.plan.Key(r.plan.Hot(i)).String())
		if err != nil {
			return 0, err
		}
		for _, sibling := range item.Siblings {
			origin, _, _ := strings.Cut(sibling.Dot, "-")
			origins[origin] = true
		}
	}
	return len(origins), nil
}
