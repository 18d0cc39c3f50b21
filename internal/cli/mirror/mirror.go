// Package mirror keeps a PostgreSQL table equal to the documents under a prefix. It uses only a member's public API.
//
// Four rules make the table exact once writes stop, whatever is killed meanwhile:
//
//  1. It copies states, and never applies edits. A repeat is then harmless, so each increment counts once.
//  2. A page's rows and the place after it are saved as one, in the order in which pages were read. Each save raises
//     a step number from the value that this process last saw, which shuts out an older mirror, and a lost connection's last save.
//  3. If the member refuses the place, the mirror takes the feed's present position and scans every document. Each page of the
//     scan also deletes the other rows in its range. The feed goes on meanwhile, so that its position cannot lapse.
//  4. The place includes the session, since rows may show edits beyond the position. A member that has lost those refuses it.
//
// Each row is a state that some member has shown. The table is not one moment, so a batch may show in part.
package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/signal"
)

// The pause after a failure doubles from pauseMin to pauseMax, until a page is saved.
const pauseMin, pauseMax = 100 * time.Millisecond, 5 * time.Second

// Options say what to mirror, and where.
type Options struct {
	Database *Database
	Table    string // which CheckName has passed
	Prefix   string
	// Members are tried in order, after the one that the table has followed last.
	Members []*client.Client
	// Rescan reads every document again, as after somebody has changed the table.
	Rescan bool
	// Once ends the run when the table has all that its member had when the run began, or after several failures in a row.
	Once   bool
	Logger *slog.Logger
}

// A mirror is one run.
type mirror struct {
	Options
	writer  string // names this run in the table's state
	cluster string // the table's, or empty until that is known
	claimed bool   // the table has been this run's
	// prefer is the URL of the member to try first, and shun that of the one to try last.
	prefer, shun string
	pause        time.Duration
	// behindMax is how long its member may be behind before another is looked for. Only tests change it.
	behindMax time.Duration
}

// Run keeps the table up to date until ctx ends. Once it has reached both sides, it outlasts every failure that may pass.
func Run(ctx context.Context, opts Options) error {
	return (&mirror{Options: opts, writer: rand.Text(), behindMax: behindMax}).run(ctx)
}

func (m *mirror) run(ctx context.Context) error {
	for {
		err := m.attempt(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err == nil || !m.claimed || isLasting(err) || m.Once && m.pause == pauseMax {
			return err
		}
		m.pause = min(max(2*m.pause, pauseMin), pauseMax)
		m.Logger.Warn("the mirror has stopped, and will try again", "error", err)
		signal.Sleep(ctx, m.pause)
	}
}

// A lasting error is one that only an operator can end.
type lasting struct{ error }

func (e lasting) Unwrap() error { return e.error }

func isLasting(err error) bool { return errors.As(err, new(lasting)) }

// attempt follows one member over one connection to the database. All that it knows of the table comes from there.
func (m *mirror) attempt(ctx context.Context) error {
	table, err := m.Database.open(ctx, m.Table)
	if err != nil {
		return err
	}
	defer table.close()
	if !m.claimed { // a mirror that can read no member must not shut out one that can
		if m.prefer, m.cluster, err = table.source(ctx); err != nil {
			return err
		}
	}
	member, err := m.choose(ctx)
	if err != nil {
		return err
	}
	from, err := table.claim(ctx, claim{writer: m.writer, again: m.claimed, prefix: m.Prefix, cluster: m.cluster})
	if err != nil {
		return err
	}
	if m.claimed, m.prefer, m.shun = true, member.URL(), ""; m.Rescan {
		from = place{}
	}
	m.Logger.Info("mirroring", "member", member.URL(), "table", m.Table)
	return m.copy(ctx, newReader(member, m.Prefix, from, m.Logger), table)
}

// copy reads each page while the one before is being saved.
func (m *mirror) copy(ctx context.Context, r *reader, table *table) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan page)
	var unread error // it waits for the pages before it to be saved
	group.Go(func() error {
		defer close(pages)
		unread = m.read(ctx, r, pages)
		return nil
	})
	group.Go(func() error {
		for p := range pages {
			if err := table.save(ctx, r.member.URL(), p); err != nil {
				return err
			}
			m.pause, m.Rescan = 0, false
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	} else if unread != nil {
		m.shun = r.member.URL()
	}
	return unread
}

func (m *mirror) read(ctx context.Context, r *reader, pages chan<- page) error {
	for looked := time.Now(); ; {
		p, err := r.next(ctx, m.Once)
		if err != nil {
			return err
		}
		select {
		case pages <- p:
		case <-ctx.Done():
			return ctx.Err()
		}
		if m.Once && !p.asOf.IsZero() {
			return nil
		} else if since, behind := r.member.Behind(); behind && since >= m.behindMax && time.Since(looked) >= m.behindMax {
			if looked = time.Now(); m.anotherIsCurrent(ctx, r.member.URL()) {
				return errBehind
			}
		}
	}
}
