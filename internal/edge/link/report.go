package link

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A parent can tell a silent line only by the reports that stop coming. So they are as frequent as the line can spare.
const (
	reportEveryMin, reportEveryMax = 3 * time.Second, 10 * time.Second
	// reportShare is how many times as long the line rests as a report has taken.
	reportShare = 10
)

// KeepReporting tells the parent of the edge's state until ctx ends. A report that fails is made good by the next.
func (l *Link) KeepReporting(ctx context.Context, describe func() wire.Report) {
	for next, took := reportEveryMax, time.Duration(0); l.Began.Await(ctx, next-took); {
		pull := l.State()
		if pull.Parent == 0 {
			next, took = reportEveryMax, 0
			continue
		}
		report, began := describe(), time.Now()
		next = min(max(reportShare*took, reportEveryMin), reportEveryMax)
		report.NextMS, report.Others = next.Milliseconds(), l.others(pull.Address)
		body, _ := json.Marshal(report) // it always has a JSON form
		if answer, err := l.Post(ctx, pull.Address, wire.ReportPath, l.opts.Token(), "application/json", body); err == nil {
			answer.Close()
		}
		took = min(time.Since(began), next)
	}
}

func (l *Link) noteMember(address string, id causal.MemberID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members[address] = cmp.Or(id, l.members[address])
}

// others returns a report's Others.
func (l *Link) others(address string) (ids []causal.MemberID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, other := range l.opts.Parents {
		if other != address {
			ids = append(ids, l.members[other])
		}
	}
	return ids
}
