package bench

import (
	"context"
	"errors"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/lab/shaper"
	"depotledger.example/depot/internal/replica"
)

// standInLog is all the log that a stand-in needs when nobody catches up from it.
const standInLog = "256MiB"

// standInMemory and standInThreads let a stand-in take thousands of saves a second, however little memory the real
// members are given. Without them, six stand-ins fell seconds behind on 32 cores. See journal/work-in-beats.md.
const standInMemory, standInThreads = "1GiB", "4"

// Crews is the flags of a benchmark in which a few members stand in for hundreds.
type Crews struct {
	Depots  int     `default:"600" help:"How many origins make the edits, the real members included."`
	OwnRate float64 `default:"300" help:"Edits a second at each real member, which is about the busiest depot's."`
}

// castStandIns makes each of the cast's stand-ins write as its share of the depots.
// They are whole members in every other way, so they speak whatever the real ones do.
func (r *rig) castStandIns(ctx context.Context) (err error) {
	if r.origins == 0 {
		return nil
	}
	program := r.StandIn
	if program == "" {
		if program, err = cluster.BuildStandIn(ctx, r.Dir); err != nil {
			return err
		}
	}
	for i, m := range r.members[r.cast.Idle:][:r.plan.StandIns()] {
		if m.StandIn(program, r.originsOf(i)); r.stalled {
			m.Env = append(m.Env, "STAND_IN_SEEDED=1")
		}
		if r.apart != nil {
			m.Flags, m.Env = append(m.Flags, "--memory", standInMemory), append(m.Env, "GOMAXPROCS="+standInThreads)
		}
	}
	if r.apart != nil {
		for _, m := range r.members[:len(r.members)-r.cast.Real] {
			m.Flags = append(m.Flags, "--log-limit", standInLog)
		}
	}
	return nil
}

// originsOf returns how many origins a stand-in writes as.
func (r *rig) originsOf(standIn int) int {
	return max(1, (r.origins-r.cast.Real+standIn)/r.plan.StandIns())
}

// absence returns the stand-ins' origins, if the layout is stalled. Founders' IDs count from 1.
func (r *rig) absence() (origins seed.Absence) {
	for i := 0; r.stalled && i < r.plan.StandIns(); i++ {
		for nth := range r.originsOf(i) {
			origins = append(origins, replica.StandInOrigin(causal.NewOrigin(causal.MemberID(1+r.cast.Idle+i), 0), nth))
		}
	}
	return origins
}

// contextBytes returns the mean length of a member's contexts on a page of its first records.
func (r *rig) contextBytes(ctx context.Context, member int) (mean float64, err error) {
	query, lengths := client.Query{PageSize: 1000}, []int{}
	values, err := r.clients[member].ScanPage(ctx, query)
	for _, item := range values.Items {
		lengths = append(lengths, len(item.Context))
	}
	docs, docsErr := r.clients[member].ScanDocsPage(ctx, query)
	for _, doc := range docs.Items {
		lengths = append(lengths, len(doc.Context))
	}
	for _, length := range lengths {
		mean += float64(length) / float64(len(lengths))
	}
	return mean, errors.Join(err, docsErr)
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
