package schedule_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// The oracle expects that no edit is lost, and these schedules lose some. So they
// know a write by its value. They judge what each read shows, and what is left once all is stable.
func TestSchedulesOfEditRecoveryAndRemovals(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*schedules+4)/5; seed++ {
		t.Run(fmt.Sprint("seed/", seed), func(t *testing.T) {
			t.Parallel()
			l := losses{Rand: rand.New(rand.NewPCG(seed, 4)), dismissed: map[*sim.Member]bool{}}
			config := sim.Config{Members: 3 + l.IntN(3), Retention: []time.Duration{12 * time.Second, 168 * time.Hour}[l.IntN(2)]}
			sim.Run(t, config, func(c *sim.Cluster) {
				l.Cluster = c
				l.misbehave(seed%2 == 0)
				l.settle()
				l.audit()
			})
		})
	}
}

// In losses the first member keeps its disk and its place, as in other schedules.
type losses struct {
	*sim.Cluster
	*rand.Rand
	writes     []*written
	views      []view
	dismissed  map[*sim.Member]bool
	pretends   map[*sim.Member]bool // its disk has said that it synced a write which it had not
	wipes      int
	overridden []*sim.Member
	stable     causal.Clock // by the watermarks of the members that have given contexts
}

type written struct {
	at         *sim.Member
	dot        causal.Dot
	key, value string // which is empty for a delete
	saw        []string
	mayBeLost  bool
	unreadable bool // at its own member, though another may have it
	request    replica.Request
	wipes      int // before it was made
}

// A view is a context that a client holds, and the values that it has seen.
type view struct {
	key     string
	context causal.Context
	values  []string
}

func (l *losses) anyone() *sim.Member   { return l.Members[l.IntN(len(l.Members))] }
func (l *losses) notFirst() *sim.Member { return l.Members[1+l.IntN(len(l.Members)-1)] }

func (l *losses) misbehave(removals bool) {
	// Each lost disk excuses some writes, so in half of the removals only the first disk is lost.
	wipes := []int{1, 100}[l.IntN(2)]
	for range 600 {
		l.Sleep(time.Duration(1+l.IntN(200)) * time.Millisecond)
		switch roll := l.IntN(200); {
		case roll < 4:
			l.Partition(l.anyone())
		case roll < 10:
			l.Net.Mend(l.anyone(), l.anyone())
		case roll < 11:
			l.Heal()
		case roll < 12:
			m := l.anyone()
			m.PowerCut()
			m.Start()
		case roll < 14 && !removals:
			l.damage(l.notFirst())
		case roll < 14 && l.wipes < wipes && len(l.dismissed) > 0:
			l.wipe(l.notFirst())
		case roll < 16 && removals && l.wipes < wipes:
			l.refillInIgnorance()
		case roll < 19 && removals && l.wipes > 0:
			l.dismiss(l.aLeaver(), l.anyone())
		default:
			l.request(l.anyone())
		}
	}
}

func (l *losses) request(m *sim.Member) {
	ctx, cancel := context.WithTimeout(l.T.Context(), time.Minute)
	defer cancel()
	v := view{key: fmt.Sprint("k", l.IntN(40))}
	if l.IntN(3) == 0 {
		clock := m.Clock()
		if item, _, err := m.Node().Get(ctx, replica.Session{}, v.key); err == nil {
			for _, sibling := range item.Siblings {
				l.judge(m, clock, sibling)
				v.values = append(v.values, string(sibling.Value))
			}
			l.wantOwnWrites(m, v)
			v.context = item.Context
			l.hold(m, v)
		}
		return
	}
	defer l.retry(ctx, m)
	if len(l.views) > 0 && l.IntN(3) > 0 {
		v = l.views[l.IntN(len(l.views))]
	}
	w := &written{at: m, key: v.key, saw: v.values}
	if l.IntN(4) > 0 {
		w.value = fmt.Sprint("v", len(l.writes))
	}
	op := replica.Op{Key: w.key, Value: []byte(w.value), Delete: w.value == "", Context: v.context}
	w.request, w.wipes = replica.Request{Ops: []replica.Op{op}, IdempotencyKey: fmt.Sprint(len(l.writes))}, l.wipes
	first := w.request
	first.FirstAttempt = true
	ahead := slices.ContainsFunc(slices.Concat(v.context.Needs, v.context.Witnesses), func(need causal.Dot) bool {
		return l.stable.Covers(need) && !m.Clock().Covers(need)
	})
	results, _, err := m.Node().Write(ctx, replica.Session{}, first)
	if errors.Is(err, node.ErrSyncing) || errors.Is(err, node.ErrRemoved) && l.dismissed[m] || ahead && errors.Is(err, causal.ErrLacksStable) {
		return
	}
	mark := v.context.Mark.Dot
	if errors.Is(err, replica.ErrOtherLife) && slices.Contains(l.overridden, m) && mark.Origin.Member() == m.ID && !m.Clock().Covers(mark) {
		return // it was told to answer before it could tell why it lacks that write
	}
	l.Must(err)
	w.dot = results[0].Dot
	l.Note("%s writes %s=%q as %s, over %v", m, w.key, w.value, w.dot, w.saw)
	l.writes = append(l.writes, w)
	l.hold(m, view{w.key, results[0].Context, []string{w.value}})
}

// hold keeps a view that a member has just given.
func (l *losses) hold(from *sim.Member, v view) {
	if l.views = append(l.views, v); l.stable == nil {
		l.stable = causal.Clock{}
	}
	l.stable.Join(from.Watermark())
}

// retry sends one of a member's recent writes again. It must get its first answer, or none. A disk that
// was wiped, or only pretended to sync it, may have no trace of it, so there it is sent only once it has come back.
func (l *losses) retry(ctx context.Context, m *sim.Member) {
	const back = 20
	for _, w := range l.writes[max(0, len(l.writes)-back):] {
		traceless := w.wipes != l.wipes || w.unreadable && l.pretends[m]
		if w.at == m && (!traceless || m.Clock().Covers(w.dot)) {
			if results, _, err := m.Node().Write(ctx, replica.Session{}, w.request); err == nil && results[0].Dot != w.dot {
				l.T.Fatalf("%s acknowledged %s=%q as %s, and its retry as %s", m, w.key, w.value, w.dot, results[0].Dot)
			}
			return
		}
	}
}

// wantOwnWrites holds an answer to every write that m has acknowledged and can still read, whoever is in reach.
func (l *losses) wantOwnWrites(m *sim.Member, shown view) {
	for _, w := range l.writes {
		replaces := func(later *written) bool { return slices.Contains(later.saw, w.value) }
		if w.at == m && w.key == shown.key && w.value != "" && !w.unreadable && !slices.Contains(shown.values, w.value) && !slices.ContainsFunc(l.writes, replaces) {
			l.T.Fatalf("%s answers without %s=%s, which it acknowledged as %s and can read", m, w.key, w.value, w.dot)
		}
	}
}

// judge holds a value that m shows to its first dot, and to every write that m had before.
func (l *losses) judge(m *sim.Member, clock causal.Clock, shown causal.Version) {
	for _, w := range l.writes {
		if value := string(shown.Value); slices.Contains(w.saw, value) && clock.Covers(w.dot) {
			l.T.Fatalf("%s shows %s=%s, though it has %s, which replaced that", m, w.key, value, w.dot)
		} else if w.value == value && w.dot != shown.Dot {
			l.T.Fatalf("%s shows %s=%s as %s, which was acknowledged as %s", m, w.key, value, shown.Dot, w.dot)
		}
	}
}

// damage flips a byte among some fresh edits, which have seldom spread far. One time in three it flips the second copy too.
func (l *losses) damage(m *sim.Member) {
	for range 2 * len(l.Members) {
		if other := l.anyone(); other != m {
			l.Net.Cut(m, other)
		}
	}
	path, from := l.logEnd(m)
	for range 15 {
		l.request(m)
	}
	m.PowerCut()
	defer m.Start()
	last, to := l.logEnd(m)
	if last != path || to-from < 100 {
		return
	}
	l.Note("damage the log of %s", m)
	disktest.Flip(l.T, m.Disk.FS(), path, from+l.IntN((to-from)/2))
	if own := m.Disk.Files(logDir + "/own/"); len(own) > 0 && l.IntN(3) == 0 {
		newest := slices.MaxFunc(own, func(f, g sim.File) int { return strings.Compare(f.Path, g.Path) })
		m.Disk.Flip(newest.Path, max(0, newest.Size-int64(to-from)/2-l.Int64N(int64(to-from)/2)))
	}
	l.excuseUndeliverable(m)
}

// excuseUndeliverable allows a member to answer without those of its writes that its disk cannot give as themselves:
// they have no good copy in its store or its logs, or wait for an edit that has none. The rest must never be hidden.
func (l *losses) excuseUndeliverable(m *sim.Member) {
	if m == l.Members[0] {
		return
	}
	s, err := store.Open(store.Options{FS: m.Disk.FS(), Dir: sim.DataDir + "/" + replica.StoreDir, ReadOnly: true})
	l.Must(err)
	had := causal.Cover{Clock: s.Progress().Clock}
	had.Clock.Join(l.Members[0].Watermark()) // which has the retired origins
	l.Must(s.Close())
	names, _ := m.Disk.FS().List(sim.DataDir)
	files := disk.NewVolume(l.T.Context(), m.Disk.Faulty(), sim.DataDir)
	for before := ^uint64(0); before != had.Clock.Total(); {
		before = had.Clock.Total()
		for _, name := range names {
			if name != replica.LogDir && !strings.HasPrefix(name, "salvage-") {
				continue
			}
			log, err := wal.OpenQuarantined(files, sim.DataDir+"/"+name, m.ID)
			l.Must(err)
			for e, err := range log.Entries() {
				l.Must(err)
				if b, _ := causal.ParseBatch(e.Batch); had.Readiness(b) == causal.Ready {
					had.Clock.Raise(b.Last())
				}
			}
		}
	}
	l.excuse(func(w *written) bool { return w.at == m && !had.Covers(w.dot) })
}

const logDir = sim.DataDir + "/" + replica.LogDir

// logEnd returns a member's newest segment, and how much of it is written.
func (l *losses) logEnd(m *sim.Member) (path string, end int) {
	names, _ := m.Disk.FS().List(logDir + "/window")
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }); len(names) == 0 {
		return "", 0
	}
	path = logDir + "/window/" + slices.Max(names)
	data, _ := disk.ReadFile(m.Disk.FS(), path) // it may just have been dropped
	return path, len(bytes.TrimRight(data, "\x00"))
}

// wipe may lose what the member wrote, and nothing else.
func (l *losses) wipe(m *sim.Member) {
	l.excuse(func(w *written) bool { return w.at == m })
	l.wipes++
	m.Wipe()
	m.Start()
}

// excuse allows the chosen writes to be lost, unless the first member has them.
func (l *losses) excuse(chosen func(*written) bool) {
	safe, err := l.Members[0].Node().Replica().DurableClock(l.T.Context())
	l.Must(err)
	for _, w := range l.writes {
		w.unreadable = w.unreadable || chosen(w)
		w.mayBeLost = w.mayBeLost || chosen(w) && !safe.Covers(w.dot)
	}
}

func (l *losses) aLeaver() *sim.Member { return l.Members[len(l.Members)-1-l.IntN(2)] }

// refillInIgnorance tries what chance alone would seldom do: a leaver loses its disk some way
// into its removal, and is left for a while with a peer that has been cut off since before it.
func (l *losses) refillInIgnorance() {
	m, via, unaware := l.aLeaver(), l.anyone(), l.anyone()
	if m == via || m == unaware || via == unaware {
		return
	}
	l.Partition(unaware)
	l.Net.Mend(m, via)
	for range 1 + l.IntN(6) {
		l.dismiss(m, via)
		l.Rounds(1)
	}
	l.Partition(m)
	l.Net.Mend(m, unaware)
	l.wipe(m)
	l.Sleep(time.Duration(l.IntN(8000)) * time.Millisecond)
	l.Partition(m)
	if m.Status().FullResyncs > 0 { // one peer's word is not enough for it to answer
		l.Must(m.Stop())
		m.Options.AcceptStaleData, l.overridden = true, append(l.overridden, m)
		m.Start()
		m.Options.AcceptStaleData = false
	}
	for range 5 {
		l.request(m)
	}
}

// dismiss takes a step in a removal.
func (l *losses) dismiss(m, via *sim.Member) {
	l.dismissed[m] = true
	removed, err := via.Node().RemoveMember(l.T.Context(), m.Name, false)
	l.Note("ask %s to remove %s: %t, %v", via, m, removed, err)
}

// settle heals the network, and does as an operator would until nothing more is to come.
func (l *losses) settle() {
	l.Heal()
	staying := slices.DeleteFunc(slices.Clone(l.Members), func(m *sim.Member) bool { return l.dismissed[m] })
	calmSince := time.Now()
	l.Await("the removals, edit recovery and trimming to end", 120, func() bool {
		calm := l.Level(staying...)
		for m := range l.dismissed {
			removed, _ := l.Members[0].Node().RemoveMember(l.T.Context(), m.Name, false)
			calm = calm && removed
		}
		for _, m := range staying {
			calm = calm && m.Watermark().CoversAll(m.Clock())
		}
		if !calm {
			calmSince = time.Now()
		}
		return time.Since(calmSince) > 10*l.Config.Round
	})
	l.Converge(staying...)
}

func (l *losses) audit() {
	for _, w := range l.writes {
		replaced, surely := false, false
		for _, later := range l.writes {
			if slices.Contains(later.saw, w.value) {
				replaced, surely = true, surely || !later.mayBeLost
			}
		}
		shown := len(slices.DeleteFunc(l.Members[0].Values(w.key), func(v string) bool { return v != w.value }))
		switch {
		case w.value == "":
		case shown > 1:
			l.T.Errorf("%s=%s is shown %d times", w.key, w.value, shown)
		case shown == 1 && surely:
			l.T.Errorf("%s=%s was replaced, and is shown", w.key, w.value)
		case shown == 0 && !replaced && !w.mayBeLost:
			l.T.Errorf("%s=%s, which %s acknowledged as %s, is lost", w.key, w.value, w.at, w.dot)
		}
	}
}
