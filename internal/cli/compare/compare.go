// Package compare finds the keys on which two running replicas differ.
//
// It compares hashes of ranges of keys, and reads records only where they
// differ, so replicas that agree exchange almost nothing. It calls replicas
// diverged only when it read a key differently at both while their clocks stood
// still and equal, which no edit in flight can explain.
package compare

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/signal"
)

// A Verdict is the outcome of a comparison.
type Verdict string

// The verdicts.
const (
	// Equal: every key was seen to be the same at both.
	Equal Verdict = "equal"
	// CatchingUp: keys differ and so do the clocks, so edits on their way may be why.
	CatchingUp Verdict = "catching_up"
	// Diverged: keys differ though both have delivered the same edits.
	Diverged Verdict = "diverged"
)

const (
	// suspectsAtOnce bounds the keys that are held for a second look.
	suspectsAtOnce = 500
	recheckEvery   = 250 * time.Millisecond
)

// Options tunes a comparison.
type Options struct {
	Settle   time.Duration  // how long a key may take to agree while the clocks differ
	Limit    int            // stop after this many differences
	Progress func(keys int) // told of each range done
}

// A Difference is a key, and the dots of its siblings at each replica. If those
// are the same, a value differs. A document has no dots to show.
type Difference struct {
	Key      string   `json:"key"`
	Document bool     `json:"document,omitempty"`
	File     bool     `json:"file,omitempty"`
	Seals    bool     `json:"seals,omitempty"`
	Here     []string `json:"here"`
	There    []string `json:"there"`
}

// A Result is a finished comparison of the members Here and There.
type Result struct {
	Here        string       `json:"here"`
	There       string       `json:"there"`
	Verdict     Verdict      `json:"verdict"`
	Keys        int64        `json:"keys"` // compared, as counted at Here
	Differences []Difference `json:"differences"`
	Truncated   bool         `json:"truncated"` // stopped at the limit
}

// A comparison is one in progress. Its suspects are keys that differed once, and await a second look.
type comparison struct {
	here, there *client.Client
	opts        Options
	space       space // being compared
	suspects    []string
	partial     string // a document that could be compared only in part
	result      Result
}

var errEnough = errors.New("enough differences")

// Replicas compares the contents of two replicas.
func Replicas(ctx context.Context, here, there *client.Client, opts Options) (Result, error) {
	c := &comparison{here: here, there: there, opts: opts}
	a, b, err := c.statuses(ctx)
	if err != nil {
		return Result{}, err
	}
	if a.Name == b.Name {
		return Result{}, fmt.Errorf("%s and %s are both the member %s", here.URL(), there.URL(), a.Name)
	}
	c.result = Result{Here: a.Name, There: b.Name, Verdict: Equal, Differences: []Difference{}}
	spaces := []space{values, documents}
	if min(a.Format.InUse, b.Format.InUse) >= format.Current { // below which there are no files or seals
		spaces = append(spaces, files, seals)
	}
	for _, c.space = range spaces {
		if err == nil {
			err = c.walk(ctx, "", "", widestRange)
		}
		if err == nil {
			err = c.settle(ctx)
		}
	}
	if errors.Is(err, errEnough) {
		c.result.Differences, c.result.Truncated = c.result.Differences[:opts.Limit], true
		return c.result, nil
	}
	if err == nil && c.result.Verdict == Equal && c.partial != "" {
		err = fmt.Errorf("no difference was found, but the document %s is too large to compare whole: remove some of its fields, and verify again", c.partial)
	}
	return c.result, err
}

func (c *comparison) suspect(ctx context.Context, key string) error {
	if c.suspects = append(c.suspects, key); len(c.suspects) < suspectsAtOnce {
		return nil
	}
	return c.settle(ctx)
}

// settle rereads the suspects until they agree, are proved to differ, or time is up.
func (c *comparison) settle(ctx context.Context) error {
	giveUp := time.Now().Add(c.opts.Settle)
	for len(c.suspects) > 0 {
		differences, proved, err := c.recheck(ctx)
		if err != nil {
			return err
		}
		if len(differences) > 0 && (proved || !time.Now().Before(giveUp)) {
			return c.record(differences, proved)
		}
		if !signal.Sleep(ctx, recheckEvery) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *comparison) record(differences []Difference, proved bool) error {
	if proved {
		c.result.Verdict = Diverged
	} else if c.result.Verdict == Equal {
		c.result.Verdict = CatchingUp
	}
	c.suspects, c.result.Differences = nil, append(c.result.Differences, differences...)
	if len(c.result.Differences) > c.opts.Limit {
		return errEnough
	}
	return nil
}

// recheck clears the suspects that now agree. Clocks only rise, so if they are
// the same before and after, they were the same for every read.
func (c *comparison) recheck(ctx context.Context) (differences []Difference, proved bool, err error) {
	hereBefore, thereBefore, err := c.statuses(ctx)
	if err != nil {
		return nil, false, err
	}
	var remaining []string
	for _, key := range c.suspects {
		a, b, err := both(c, func(depot *client.Client) (record, error) { return c.space.get(ctx, depot, key) })
		if err != nil {
			return nil, false, err
		}
		if a.contents != b.contents {
			remaining, differences = append(remaining, key), append(differences, Difference{key, c.space.documents, c.space.files, c.space.seals, a.dots, b.dots})
		}
	}
	c.suspects = remaining
	here, there, err := c.statuses(ctx)
	clock := here.ClockDigest
	return differences, clock == there.ClockDigest && clock == hereBefore.ClockDigest && clock == thereBefore.ClockDigest, err
}

func (c *comparison) statuses(ctx context.Context) (here, there client.Status, err error) {
	return both(c, func(depot *client.Client) (client.Status, error) { return depot.Status(ctx) })
}

// both asks the two replicas at once, to leave edits less time to come between.
func both[T any](c *comparison, ask func(*client.Client) (T, error)) (here, there T, err error) {
	var group errgroup.Group
	group.Go(func() (err error) {
		here, err = ask(c.here)
		return at(c.here, err)
	})
	group.Go(func() (err error) {
		there, err = ask(c.there)
		return at(c.there, err)
	})
	err = group.Wait()
	return here, there, err
}

func at(depot *client.Client, err error) error {
	if err != nil {
		return fmt.Errorf("ask %s: %w", depot.URL(), err)
	}
	return nil
}
