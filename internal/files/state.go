package files

import (
	"sync"
	"time"

	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/signal"
)

const stateFile = "state.json"

// state is what a site remembers about all its files together. If that is lost, deleted files only stay longer.
type state struct {
	saving signal.Mutex

	mu    sync.Mutex
	saved savedState // but for the time since began
	began time.Time
}

type savedState struct {
	// Ran is how long the site has run, by timers that no change of the wall clock can move.
	Ran time.Duration `json:"ran"`
	// WentBackAt is what Ran was when the records last went back in time.
	WentBackAt time.Duration `json:"went_back_at"`
	// ScrubNext is the shard that the routine scrub reads next.
	ScrubNext int `json:"scrub_next"`
}

// NoteRestore begins the wait of every deleted file again, in a store that no Site is using. If the disk refuses that,
// the Site notes it too, for as long as its Ledger says that it has gone back.
func NoteRestore(store *shelf.Store) {
	var saved savedState
	if store.Used() && store.LoadState(stateFile, &saved) == nil {
		saved.WentBackAt = saved.Ran
		_ = store.SaveState(stateFile, saved)
	}
}

func (st *state) load(s *Site) {
	st.saving, st.began = signal.NewMutex(), time.Now()
	if s.Store.Used() && s.Store.LoadState(stateFile, &st.saved) != nil {
		st.saved = savedState{}
	}
}

// save is tried again by the collector's next look.
func (st *state) save(s *Site) {
	if !s.Store.Used() {
		return
	}
	st.saving.Lock()
	defer st.saving.Unlock()
	if err := s.Store.SaveState(stateFile, st.now()); err != nil {
		s.Logger.Debug("cannot save how long this site has run", "error", err)
	}
}

func (st *state) now() savedState {
	st.mu.Lock()
	defer st.mu.Unlock()
	now := st.saved
	now.Ran += time.Since(st.began)
	return now
}

func (st *state) ran() time.Duration        { return st.now().Ran }
func (st *state) wentBackAt() time.Duration { return st.now().WentBackAt }

func (st *state) wentBack() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.saved.WentBackAt = st.saved.Ran + time.Since(st.began)
}

func (st *state) setScrubNext(shard int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.saved.ScrubNext = shard
}
