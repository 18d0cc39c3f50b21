package versus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/signal"
)

const (
	// clients write at once. Client c has the records whose index is c modulo their number.
	clients      = 16
	fillBatch    = 500
	leastRecords = 2 * clients * fillBatch
	// patience bounds each wait for a server.
	patience = 10 * time.Minute
)

// A load writes to a system, and knows what each record must hold.
type load struct {
	system
	catalog records.Catalog
	writes  []int // to each record, so far
	draws   [clients]*rand.Rand
}

func newLoad(s system, catalog records.Catalog) *load {
	l := &load{system: s, catalog: catalog, writes: make([]int, catalog.Records)}
	for c := range l.draws {
		l.draws[c] = rand.New(rand.NewPCG(catalog.Seed, uint64(c)))
	}
	return l
}

func (l *load) value(i int) string {
	return string(l.catalog.AppendValue(make([]byte, 0, 320), l.catalog.Key(i), records.NewID(l.writes[i], i)))
}

func (l *load) replace(ctx context.Context, chosen []int) error {
	keys, values := make([]string, len(chosen)), make([]string, len(chosen))
	for n, i := range chosen {
		l.writes[i]++
		keys[n], values[n] = l.catalog.Key(i).String(), l.value(i)
	}
	return l.write(ctx, keys, values)
}

// send has the clients take turns at the batches of so many edits, which are due a gap apart.
func (l *load) send(ctx context.Context, edits, batch int, gap time.Duration, choose func(client, edit int) int) error {
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for c := range clients {
		group.Go(func() (err error) {
			for first := c * batch; first < edits && err == nil; first += clients * batch {
				var chosen []int
				for len(chosen) < min(batch, edits-first) {
					if i := choose(c, first+len(chosen)); !slices.Contains(chosen, i) {
						chosen = append(chosen, i)
					}
				}
				signal.Sleep(ctx, time.Until(began.Add(time.Duration(first)*gap)))
				err = l.replace(ctx, chosen)
			}
			return err
		})
	}
	return group.Wait()
}

// fill writes every record. It begins slowly, as a real store does, which lets Depot Ledger train its dictionary.
func (l *load) fill(ctx context.Context) error {
	inOrder := func(_, edit int) int { return edit }
	if err := l.send(ctx, min(20_000, len(l.writes)), fillBatch, 200*time.Microsecond, inOrder); err != nil {
		return err
	}
	return l.send(ctx, len(l.writes), fillBatch, 0, inOrder)
}

// edit replaces records at random. A tenth of the draws are of hot ones.
func (l *load) edit(ctx context.Context, edits, batch int, gap time.Duration) error {
	return l.send(ctx, edits, batch, gap, func(client, _ int) int {
		draw := l.draws[client]
		i := draw.IntN(len(l.writes))
		if draw.IntN(10) == 0 {
			i = l.catalog.Hot(draw.Uint64())
		}
		return min(i/clients, len(l.writes)/clients-1)*clients + client
	})
}

// level waits until the replica has every edit so far, by making one more.
func (l *load) level(ctx context.Context) error {
	if err := l.replace(ctx, []int{0}); err != nil {
		return err
	}
	return retry(ctx, func() error {
		value, err := l.read(ctx, l.catalog.Key(0).String())
		if err == nil && value != l.value(0) {
			err = errors.New("the replica is behind")
		}
		return err
	})
}

// verify returns an error unless the replica has each record's last value, once, and nothing else.
func (l *load) verify(ctx context.Context) error {
	seen, right, wrong := make([]bool, len(l.writes)), 0, 0
	err := l.scan(ctx, func(text, value string) {
		key, err := records.ParseKey(text)
		if i, found := l.catalog.Index(key); err != nil || !found || seen[i] || value != l.value(i) {
			wrong++
		} else {
			seen[i], right = true, right+1
		}
	})
	if err == nil && (wrong > 0 || right < len(seen)) {
		err = fmt.Errorf("the replica has %d of %d records right, and %d wrong values", right, len(seen), wrong)
	}
	return err
}

// retry returns nil once try does, or its last error when patience has run out.
func retry(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if err := try(); err == nil || !signal.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}
