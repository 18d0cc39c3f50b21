package scene

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
)

const (
	hotKey = "hot/record"
	// The record takes hotRate edits a second, but for a burst in which each of hotEditors edits it without pause.
	hotRate, hotEditors = 200, 2000
	hotBurst            = 3 * time.Second
	// An editor gives up after hotPatience. An edit that takes over hotPrompt shows that the record has not recovered.
	hotPatience, hotPrompt = 5 * time.Second, time.Second
)

// A Hot record is read and saved by many at once, in a burst, and then at a rate that the member had no trouble with.
type Hot struct {
	*Stage
	ClusterDir string // from which its token is made

	editors      *client.Client
	made, failed atomic.Int64
	mu           sync.Mutex
	burstEnd     time.Duration
	troubledAt   time.Duration // when the last edit that failed, or was not prompt, was due
	siblingsMax  int
}

// Play makes the burst, beside the steady edits.
func (h *Hot) Play(ctx context.Context) error {
	token, err := h.Cluster.Depot(ctx, "token", "create", "--cluster", h.ClusterDir, "--rights", "read,write")
	if err != nil {
		return err
	} else if h.editors, err = client.New(h.Member.URL, client.Options{Token: strings.TrimSpace(string(token))}); err != nil {
		return err
	}
	h.Cleanup(h.editors.Close)
	began := h.Plan.Now()
	if h.burstEnd = began + hotBurst; h.burstEnd+hotPatience > h.Plan.End() {
		return errors.New("the load would end before the record could recover\ntry: a longer --duration")
	}
	var edits sync.WaitGroup
	defer edits.Wait()
	for range hotEditors {
		edits.Go(func() {
			for ctx.Err() == nil && h.Plan.Now() < h.burstEnd {
				h.edit(ctx)
			}
		})
	}
	for due := began; h.playing(ctx); due += time.Second / hotRate {
		if err := load.Sleep(ctx, due-h.Plan.Now()); err != nil {
			return err
		}
		edits.Go(func() { h.edit(ctx) })
	}
	return ctx.Err()
}

func (h *Hot) edit(ctx context.Context) {
	due := h.Plan.Now()
	ctx, cancel := context.WithTimeout(ctx, hotPatience)
	defer cancel()
	item, err := h.editors.Get(ctx, hotKey)
	if err == nil {
		_, err = h.editors.Put(ctx, hotKey, fmt.Appendf(nil, "%250d", due), item.Context)
	}
	if err == nil {
		h.made.Add(1)
	} else {
		h.failed.Add(1)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.siblingsMax = max(h.siblingsMax, len(item.Siblings)); err != nil || h.Plan.Now()-due > hotPrompt {
		h.troubledAt = max(h.troubledAt, due)
	}
}

// Conclude checks that one more edit leaves the record one value.
func (h *Hot) Conclude(ctx context.Context, o Outcome) error {
	h.edit(ctx)
	if item, err := h.Client.Get(ctx, hotKey); err != nil {
		return err
	} else if len(item.Siblings) != 1 {
		return fmt.Errorf("%s has %d values after a lone edit", hotKey, len(item.Siblings))
	}
	o.Add("hot_made", float64(h.made.Load()), "edits")
	o.Add("hot_failed", float64(h.failed.Load()), "edits")
	o.Add("hot_siblings_max", float64(h.siblingsMax), "")
	o.Add("hot_recovered_after", max(h.troubledAt-h.burstEnd, 0).Seconds(), "s").Targets(5, 0)
	return nil
}
