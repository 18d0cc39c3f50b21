package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

// RunAlone is one machine's whole part in a run. It makes the depot's edits,
// waits until the replica has heard nothing new for the quiet time, and audits
// it. If that fails or ctx ends first, the result has no Final, and err says why.
func RunAlone(ctx context.Context, plan Plan, site Site, quiet time.Duration) (*Result, error) {
	d, err := Open(ctx, plan, site)
	if err != nil {
		return nil, err
	}
	var final Final
	if err = d.Work(ctx); err == nil {
		final, err = d.conclude(ctx, quiet)
	}
	result := d.Close()
	result.Final = final
	// The audit here has checked these, and they are most of the ledger.
	result.Ledger.Replaced = slices.DeleteFunc(result.Ledger.Replaced, func(id records.ID) bool {
		return id.Writer() == records.Founder
	})
	return result, err
}

// conclude audits the replica, again and again until it stays still for a whole audit.
func (d *Depot) conclude(ctx context.Context, quiet time.Duration) (Final, error) {
	for {
		clock, err := d.awaitQuiet(ctx, quiet)
		if err != nil {
			return Final{}, fmt.Errorf("wait for the replica to go quiet: %w", err)
		}
		if err = d.auditOwn(ctx); err == nil {
			var final Final
			var steady bool
			if final, steady, err = finalOfPrefix(ctx, d.crews.Client, d.plan.Values, sliceOf(d.site.Member, d.site.SliceDigits)); steady && final.Clock == clock {
				return final, nil
			}
		}
		if err != nil && ctx.Err() != nil {
			return Final{}, err
		}
	}
}

// awaitQuiet returns the clock's digest once the load has ended everywhere, and
// the member has been serving with that clock for the quiet time.
func (d *Depot) awaitQuiet(ctx context.Context, quiet time.Duration) (string, error) {
	clock, since := "", d.plan.End()
	for d.plan.Now()-since < quiet || clock == "" {
		if err := Sleep(ctx, ReadingInterval/2); err != nil {
			return "", err
		}
		status, err := d.probe.Status(ctx)
		if err != nil || conditionOf(status) != Serving {
			status.ClockDigest = ""
		}
		if status.ClockDigest != clock {
			clock, since = status.ClockDigest, max(d.plan.Now(), d.plan.End())
		}
	}
	return clock, nil
}
