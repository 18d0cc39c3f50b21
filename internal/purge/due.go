package purge

import (
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/system/dictionary"
)

// This file decides when a pass is due, from what the edits have done since the last.

// Applying is shown each edit, while the write lock is held.
func (p *Purger) Applying(e *causal.Edit) {
	takes := func(a causal.Awaited) bool { return a.Effect != causal.Leaves }
	if !document.IsKey(e.Key) {
		return
	}
	if len(e.Bans)+len(e.Offsets) > 0 {
		p.unsettled.Store(true)
		p.spent.Add(uint64(len(e.Offsets)))
	}
	if !p.cut.Load() && (len(e.Bans) > 0 || slices.ContainsFunc(e.Awaits, takes)) {
		p.cut.Store(true)
	}
}

// observe brings the state up to date with what has happened since the last round.
func (p *Purger) observe() {
	state := &p.state
	if installs, level := p.eng.Installs(), p.eng.Format().Level(); installs != p.installs || level != state.Level {
		p.installs, state.Level = installs, level
		p.noteCopies()
	}
	if state.Unsettled && p.settling.over(p.eng) {
		if p.cut.Store(true); state.Urgent {
			state.Ended = time.Time{}
		}
		state.Unsettled, state.Urgent = false, false
	}
	p.observeSums()
	if state.Cut = p.cut.Swap(false) || state.Cut; !state.Unsettled { // or the flag is left for the next wait
		state.Unsettled = p.unsettled.Swap(false)
	}
	if state.Ended.After(time.Now()) { // the clock has been set back
		state.Ended = time.Now()
	}
}

func (p *Purger) observeSums() {
	const urgentShare = 8 // of the store's entries
	state := &p.state
	state.Spent += p.spent.Swap(0)
	if state.Spent == 0 || !p.anotherEnded() {
		return
	}
	if p.unsettled.Store(true); state.Spent > 1+p.eng.Store().Entries()/urgentShare {
		state.Spent, state.Urgent, state.Unsettled, p.settling = 1, true, true, stableWait{}
	}
}

// noteCopies is for records that have come by no edit, or from an earlier level. Documents among them may hold anything.
func (p *Purger) noteCopies() {
	records := p.eng.Store().SoundRecords(document.Prefix)
	found := records.Valid() && strings.HasPrefix(records.Key(), document.Prefix)
	if records.Close() != nil || found {
		p.cut.Store(true)
		p.spent.Add(1)
	}
}

// anotherEnded reports whether an origin may have ended since it last did. It looks only now and then.
func (p *Purger) anotherEnded() bool {
	const lookRounds = 10
	if p.lookIn--; p.lookIn > 0 {
		return false
	}
	f := p.eng.Frontier()
	ends := f.Retirements.Len()
	for origin := range f.Lives {
		if f.HasEnded(origin) {
			ends++
		}
	}
	changed := ends != p.ends
	p.ends, p.lookIn = ends, lookRounds
	return changed
}

func (p *Purger) due() bool {
	since := time.Since(p.state.Ended)
	return since >= p.eng.Options().Month() || p.state.Cut && since >= dictionary.PassRest(p.eng, p.state.Streak)
}

// A stableWait tells when all the edits that a replica had at some moment have become stable. By then it also has
// every edit that any member had made before it heard of those, unless that member has expired.
type stableWait struct{ mark causal.Clock }

// over takes the moment at its first call, and again at the call after it has reported true.
func (w *stableWait) over(eng *engine.Engine) bool {
	if w.mark == nil {
		w.mark = eng.Clock()
	}
	if len(eng.Origins().With(eng.Watermark()).Lacking(w.mark)) > 0 {
		return false
	}
	w.mark = nil
	return true
}
