package field

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/lab/load"
)

const (
	// servingMarks has one for each machine whose members, indexes and edges all serve.
	servingMarks load.Marks = "lab/serving/"
	// startKey holds the start of the load, in Unix seconds. If it is set twice at once, the earlier time holds.
	startKey = "lab/start"

	// The fleet is ready without one machine, or one in absentShare, once no other has come for stragglerWait.
	absentShare   = 33
	stragglerWait = 45 * time.Second

	lookEvery = 250 * time.Millisecond
)

// Start tells every machine that the load starts after a delay, unless they have been told a time. It returns the time
// that holds.
func (m *Machine) Start(ctx context.Context, delay time.Duration) (time.Time, error) {
	member, err := m.client(m.sites[0])
	if err != nil {
		return time.Time{}, err
	}
	defer member.Close()
	start, err := readStart(ctx, member)
	if err == nil && start.IsZero() {
		start = time.Now().Add(delay).Round(time.Second)
		_, err = member.Put(ctx, startKey, fmt.Append(nil, start.Unix()), "")
	}
	return start, err
}

// readStart returns the zero time if none has been set.
func readStart(ctx context.Context, member *client.Client) (start time.Time, _ error) {
	item, err := member.Get(ctx, startKey)
	for _, sibling := range item.Siblings {
		unix, err := strconv.ParseInt(string(sibling.Value), 10, 64)
		if err != nil {
			return time.Time{}, fmt.Errorf("%s: %w", startKey, err)
		} else if at := time.Unix(unix, 0); start.IsZero() || at.Before(start) {
			start = at
		}
	}
	return start, err
}

// awaitStart says that the machine serves, notes when the others do, and returns shortly before the load starts.
// A machine that is late returns as soon as it has heard the time.
func (r *runner) awaitStart(ctx context.Context) (start time.Time, err error) {
	const notice = 2 * time.Second // for the loads to open their watches
	member := r.sites[0].client
	if err := servingMarks.Put(ctx, member, r.index); err != nil {
		return start, err
	}
	r.reach(serving, "")
	machines, lastCame, isReady := 0, time.Now(), false
	for ; start.IsZero() || time.Until(start) > notice; err = load.Sleep(ctx, lookEvery) {
		if err != nil {
			return start, err
		}
		if at, err := readStart(ctx, member); err == nil { // or else the member is busy, and is asked again
			start = at
		}
		if n, _ := servingMarks.Count(ctx, member); n > machines {
			machines, lastCame = n, time.Now()
		}
		absent := len(r.Hosts) - machines
		if !isReady && (absent == 0 || absent <= max(1, len(r.Hosts)/absentShare) &&
			time.Since(lastCame) > stragglerWait) {
			isReady = true
			r.reach(ready, fmt.Sprintf("%d of %d machines", machines, len(r.Hosts)))
		}
	}
	return start, nil
}

// awaitFit waits until a member that has just started has all its indexes, and checks its level.
func (r *runner) awaitFit(ctx context.Context, s *site) error {
	status, err := s.client.Status(ctx)
	if err != nil {
		return err
	} else if want := int(format.Current); status.Format.InUse < want && !r.OtherVersion {
		return fmt.Errorf("it is at level %d, and a new cluster must be at %d", status.Format.InUse, want)
	}
	for {
		indexes, err := s.client.Indexes(ctx)
		switch {
		case err != nil:
			return err
		case len(indexes) != r.Indexes:
			return fmt.Errorf("it has %d indexes, and was filled with %d", len(indexes), r.Indexes)
		case !slices.ContainsFunc(indexes, func(ix client.Index) bool { return !ix.Ready() }):
			return nil
		}
		if err := load.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
}
