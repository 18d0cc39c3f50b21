package filebench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/signal"
)

// Save times saves of photos at a depot, one after another, while it sends them on: by one PUT, and by the Go client.
func (b Bench) Save(ctx context.Context, count int) error {
	y, err := b.start(ctx, 3, nil)
	if err != nil {
		return err
	}
	defer y.Close()
	photo, _ := io.ReadAll(noise(photoBytes))
	for _, how := range []string{"PUT", "PutFile"} {
		var took times
		for i := 0; i < count && signal.Sleep(ctx, 100*time.Millisecond); i++ {
			key, began := fmt.Sprint(how, "/", i), time.Now()
			if how == "PUT" {
				err = y.put(ctx, 2, key, bytes.NewReader(photo))
			} else {
				_, err = y.clients[2].PutFile(ctx, key, bytes.NewReader(photo), "", "")
			}
			if took = append(took, time.Since(began)); err != nil {
				return err
			}
		}
		fmt.Fprintf(b.Out, "saving 3 MB by %s: %v\n", how, took)
	}
	return ctx.Err()
}

func (y *yard) put(ctx context.Context, member int, key string, body io.Reader) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodPut, y.Members()[member].URL+"/v1/files/"+key, body)
	if err != nil {
		return err
	}
	r.Header.Set("Authorization", "Bearer "+y.Token)
	resp, err := http.DefaultClient.Do(r)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if answer, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode != http.StatusOK {
		return fmt.Errorf("save %s: %s %s %v", key, resp.Status, answer, err)
	}
	return nil
}

// Large follows one file from a depot to its keepers and back. For each step it gives the time, and the most that any
// member's own memory has been above what it was at first.
func (b Bench) Large(ctx context.Context, size int64) error {
	y, err := b.start(ctx, 3, nil)
	if err != nil {
		return err
	}
	defer y.Close()
	read := func(member int) func() error {
		return func() error {
			r, err := y.clients[member].OpenFile(ctx, "scan", client.FilePart{})
			if err == nil {
				defer r.Close()
				_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, r, make([]byte, 64<<10))
			}
			return err
		}
	}
	first := y.memory()
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"saved", func() error { _, err := y.clients[2].PutFile(ctx, "scan", noise(size), "", ""); return err }},
		{"at both keepers", func() error { return await(ctx, y.clients[2], allSent) }},
		{"read at a keeper", read(0)},
		{"read at the depot", read(2)},
	} {
		began, most, done := time.Now(), make([]float64, len(first)), make(chan error, 1)
		go func() { done <- step.do() }()
		for len(done) == 0 && signal.Sleep(ctx, 20*time.Millisecond) {
			for i, now := range y.memory() {
				most[i] = max(most[i], now-first[i])
			}
		}
		if err := <-done; err != nil {
			return err
		}
		fmt.Fprintf(b.Out, "%s in %v, with %.1f MiB more\n", step.name, time.Since(began).Round(10*time.Millisecond), most)
	}
	return nil
}

// memory returns the MiB of each member's resident memory that are no file's.
func (y *yard) memory() (each []float64) {
	for _, m := range y.Members() {
		var status procfs.ProcStatus
		if p, err := procfs.NewProc(m.PID()); err == nil {
			status, _ = p.NewStatus()
		}
		each = append(each, float64(status.RssAnon)/(1<<20))
	}
	return each
}

// Keeper times a lone keeper's start, and its listing of one wagon's ten files, with a thousand files and with many.
func (b Bench) Keeper(ctx context.Context, files int64) error {
	const savers, listings = 32, 500
	y, err := b.start(ctx, 1, nil)
	if err != nil {
		return err
	}
	defer y.Close()
	keeper, had := y.clients[0], int64(0)
	for _, count := range []int64{1000, files} {
		var next atomic.Int64
		next.Store(had)
		group, saving := errgroup.WithContext(ctx)
		for range savers {
			group.Go(func() (err error) {
				for n := next.Add(1) - 1; n < count && err == nil; n = next.Add(1) - 1 {
					_, err = keeper.PutFile(saving, fmt.Sprintf("wagon/%d/%d.jpg", n/10, n%10), strings.NewReader("x"), "", "")
				}
				return err
			})
		}
		began := time.Now()
		if err := cmp.Or(group.Wait(), await(ctx, keeper, allSent)); err != nil {
			return err
		}
		perSecond := float64(count-had) / time.Since(began).Seconds()
		y.Members()[0].Kill()
		had, began = count, time.Now()
		if err := y.Members()[0].Start(ctx); err != nil {
			return err
		}
		started := time.Since(began)
		var took times
		for i := range int64(listings) {
			began, found := time.Now(), 0
			for _, err := range keeper.ScanFiles(ctx, client.Query{Prefix: fmt.Sprintf("wagon/%d/", i*7919%(count/10))}) {
				if found++; err != nil {
					return err
				}
			}
			if took = append(took, time.Since(began)); found != 10 {
				return fmt.Errorf("a wagon has %d files", found)
			}
		}
		fmt.Fprintf(b.Out, "%d files, saved at %.0f a second: a start after a kill took %v, and listings %v\n",
			count, perSecond, started.Round(time.Millisecond), took)
	}
	return nil
}
