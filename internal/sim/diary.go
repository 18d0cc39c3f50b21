package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"
)

// diaryLinesMax bounds what a long story keeps, and a failure prints.
const diaryLinesMax = 1500

// A diary holds the latest of what the test did and what the members logged.
type diary struct {
	began time.Time
	mu    sync.Mutex
	lines []string
	// expired has the names of the members that some member has ever expired.
	expired sync.Map
}

func (d *diary) add(line string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	line = fmt.Sprintf("%9.3f %s", time.Since(d.began).Seconds(), strings.ReplaceAll(line, "\n", "; "))
	d.lines = append(d.lines[max(0, len(d.lines)-diaryLinesMax+1):], line)
}

func (d *diary) String() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return strings.Join(d.lines, "\n")
}

// EverExpired reports whether some member has ever expired m.
func (m *Member) EverExpired() bool {
	_, expired := m.cluster.diary.expired.Load(m.Name)
	return expired
}

// A diarist is the slog.Handler of one run.
type diarist struct{ run *run }

// Enabled keeps the warnings of a clean stop, since what that finds is saved for the next start.
func (d diarist) Enabled(_ context.Context, level slog.Level) bool {
	return !d.run.dead.Load() || d.run.stopping.Load() && level >= slog.LevelWarn
}

func (d diarist) WithAttrs([]slog.Attr) slog.Handler { return d }
func (d diarist) WithGroup(string) slog.Handler      { return d }

func (d diarist) Handle(_ context.Context, r slog.Record) error {
	line := fmt.Sprintf("    %s: %s", d.run.member, r.Message)
	r.Attrs(func(a slog.Attr) bool {
		if a.Key == "expired" {
			d.run.member.cluster.diary.expired.Store(a.Value.String(), true)
		}
		if a.Key != "consequence" && a.Key != "action" {
			line += " " + a.String()
		}
		return true
	})
	d.run.member.cluster.diary.add(line)
	return nil
}
