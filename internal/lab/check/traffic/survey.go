package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/check/history"
)

const (
	censusInterval = 100 * time.Millisecond
	// scansAtOnce bounds the memory of a survey, and scanTimeout its length if a member hangs.
	scansAtOnce, scanTimeout = 8, 2 * time.Minute
	surveyPageItems          = 1000
)

// Settling says how to wait for the members to agree.
type Settling struct {
	Timeout time.Duration
	// Interval is the members' gossip interval, if they were healed just now and so are held to the bound.
	Interval time.Duration
	// Optional names the members that may never answer again.
	Optional []string
	// Scrub has every member look for damage, once they agree and before they are scanned.
	Scrub bool
}

// Survey waits for the members to agree, then scans every key at each of them and records the result.
// No Run may be in progress.
func (t *Traffic) Survey(ctx context.Context, settling Settling) *history.Survey {
	waiting, cancel := context.WithTimeout(ctx, settling.Timeout)
	defer cancel()
	survey := &history.Survey{Interval: settling.Interval}
	healed := t.takeCensus(ctx)
	// Rounds are those of the last census but one to disagree: they had passed before the last began.
	previous := healed
	t.await(waiting, func(now census) bool {
		_, agreed := now.digest()
		agreed = agreed && t.attended(now, settling.Optional)
		if !agreed {
			survey.Rounds, _ = previous.since(healed)
		}
		_, survey.Bytes = now.since(healed)
		previous = now
		return agreed
	})

	if settling.Scrub {
		t.scrubAll(waiting)
	}
	t.presentSessions(waiting, previous)
	// A write whose client gave up on it may yet be made, so scans count only if the digest outlasts them.
	for stable := false; !stable; {
		before := t.await(waiting, func(now census) bool {
			_, agreed := now.digest()
			return agreed && now.noneExpired() && t.attended(now, settling.Optional)
		})
		t.scanAll(ctx, survey)
		t.hearWatches(ctx, waiting, survey)
		survey.End = t.api.record.Now()
		was, agreedBefore := before.digest()
		is, agreedAfter := t.takeCensus(ctx).digest()
		survey.Agreed = agreedBefore && agreedAfter && was == is && before.noneExpired()
		stable = survey.Agreed || waiting.Err() != nil
	}
	if ctx.Err() == nil {
		t.api.record.Add(history.Entry{Survey: survey})
	}
	return survey
}

// await takes one census after another until one is good or ctx ends, and returns the last.
func (t *Traffic) await(ctx context.Context, good func(census) bool) census {
	for {
		now := t.takeCensus(context.WithoutCancel(ctx))
		if good(now) || !sleep(ctx, censusInterval) {
			return now
		}
	}
}

func (t *Traffic) attended(c census, optional []string) bool {
	return !slices.ContainsFunc(t.members, func(m Member) bool { return c[m.Name] == nil && !slices.Contains(optional, m.Name) })
}

// presentSessions has each pinned client learn whether its session has survived.
func (t *Traffic) presentSessions(ctx context.Context, present census) {
	t.eachClient(func(c *client) {
		if c.session != nil && present[c.member.Name] != nil {
			c.persist(ctx, c.space.getCall(c.space.keys.key(c.random)), pinnedAttempts)
		}
	})
}

func (t *Traffic) scanAll(ctx context.Context, survey *history.Survey) {
	survey.Start, survey.Views, survey.Absent = t.api.record.Now(), nil, map[string]string{}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(scansAtOnce)
	for _, member := range t.members {
		group.Go(func() error {
			items, err := t.scanMember(ctx, member)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				survey.Absent[member.Name] = err.Error()
			} else {
				addView(survey, member.Name, items)
			}
			return nil
		})
	}
	_ = group.Wait() // failures are in Absent
}

func (t *Traffic) scanMember(ctx context.Context, member Member) ([]history.Item, error) {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	values, conflictedValues, errValues := t.scanSpace(ctx, member, t.values, false)
	documents, conflicted, errDocuments := t.scanSpace(ctx, member, t.documents, false)
	if err := cmp.Or(errValues, errDocuments); err != nil {
		return nil, err
	}
	return append(values, documents...), cmp.Or(
		t.compareConflicts(ctx, member, t.values, conflictedValues), t.compareConflicts(ctx, member, t.documents, conflicted))
}

// compareConflicts waits for a member to say that its list of conflicts is exact, and holds it to that.
func (t *Traffic) compareConflicts(ctx context.Context, member Member, s *space, held []string) error {
	for {
		if status := t.recordStatus(ctx, member); status != nil && status.ConflictsLagSeconds == 0 {
			break
		} else if !sleep(ctx, censusInterval) {
			return errors.New("it never says that its list of conflicts is exact")
		}
	}
	_, listed, err := t.scanSpace(ctx, member, s, true)
	if err == nil && !slices.Equal(listed, held) {
		err = fmt.Errorf("it lists the conflicts %q, but holds %q", listed, held)
	}
	return err
}

// scanSpace returns a member's items, and the keys of the records among them that have a conflict.
func (t *Traffic) scanSpace(ctx context.Context, member Member, s *space, conflicts bool) (items []history.Item, conflicted []string, _ error) {
	for page := (history.Page{Prefix: s.keys.run + "/", Limit: surveyPageItems, Conflicts: conflicts}); ; {
		r := t.api.send(ctx, member, s.scanCall(page), "")
		if !r.Answered() || r.Flaw != "" {
			return nil, nil, fmt.Errorf("%v %s%s", r.Op, r.Error, r.Flaw)
		}
		items, conflicted = append(items, r.Items...), append(conflicted, r.conflicted...)
		if page.After = r.Page.Next; page.After == "" {
			return items, conflicted, nil
		}
	}
}

func addView(survey *history.Survey, member string, items []history.Item) {
	for _, view := range survey.Views {
		if slices.EqualFunc(view.Items, items, history.Item.Equal) {
			view.Members = append(view.Members, member)
			return
		}
	}
	survey.Views = append(survey.Views, &history.View{Members: []string{member}, Items: items})
}

// hearWatches gives the watches a little time to fall quiet. One whose member was scanned has for as long as
// the survey is waiting, and is then noted as unheard.
func (t *Traffic) hearWatches(ctx, waiting context.Context, survey *history.Survey) {
	for briefly := time.Now().Add(2 * quietTime); ; {
		survey.Streams, survey.Unheard = nil, map[string]string{}
		for _, w := range t.watchers {
			if stream, err := w.quiet(); err == nil {
				survey.Streams = append(survey.Streams, stream)
			} else if _, absent := survey.Absent[w.member.Name]; !absent {
				survey.Unheard[w.member.Name] = err.Error()
			}
		}
		timeUp := time.Now().After(briefly) && (len(survey.Unheard) == 0 || waiting.Err() != nil)
		if len(survey.Streams) == len(t.watchers) || timeUp || !sleep(ctx, censusInterval) {
			return
		}
	}
}
