package declared

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

const (
	// Prefix starts the key of each declaration in a Store. The kind, a slash and the name follow.
	Prefix = roster.PolicyPrefix

	// CountMax and BytesMax bound one kind, which every member and edge holds in memory.
	// Members that declare at once may pass them together, and all of those declarations hold.
	CountMax = 10_000
	BytesMax = 1 << 20
)

// Why a change is refused.
var (
	ErrNotDeclared = errors.New("nothing of that name is declared")
	ErrTooMany     = fmt.Errorf("a cluster may have at most %d declarations of one kind, of %d bytes in all; delete one first", CountMax, BytesMax)
)

// A Store reads and writes a replica's declarations of every Kind. It is safe for concurrent use.
type Store struct {
	eng      *engine.Engine
	db       *kv.DB
	loading  signal.Mutex
	changing signal.Mutex
	last     atomic.Pointer[loaded] // nil before the first load
}

// loaded is what a load found, and the engine's PolicyChanges from before it began.
type loaded struct {
	snapshot *Snapshot
	damage   error // if the records could not be read; the snapshot is then an earlier one
	changes  uint64
}

// NewStore reads nothing yet.
func NewStore(eng *engine.Engine, db *kv.DB) *Store {
	return &Store{eng: eng, db: db, loading: signal.NewMutex(), changing: signal.NewMutex()}
}

// Last returns the snapshot that was last read, or None, without waiting.
func (s *Store) Last() *Snapshot {
	if last := s.last.Load(); last != nil {
		return last.snapshot
	}
	return None
}

// Current returns a snapshot with every change that the replica has applied, whether by an edit, a state delta or a repair.
// It returns the same pointer until a declaration changes. With an error it returns Last.
func (s *Store) Current(ctx context.Context) (*Snapshot, error) {
	wanted := s.eng.PolicyChanges()
	if last := s.last.Load(); last != nil && last.changes >= wanted {
		return last.snapshot, last.damage
	}
	if err := s.loading.LockContext(ctx); err != nil {
		return s.Last(), s.eng.Explain(err)
	}
	defer s.loading.Unlock()
	if last := s.last.Load(); last != nil && last.changes >= wanted {
		return last.snapshot, last.damage
	}
	next := &loaded{snapshot: s.Last(), changes: s.eng.PolicyChanges()}
	switch fresh, err := s.load(ctx); {
	case errors.Is(err, engine.ErrDamaged): // which lasts until a repair, and that raises PolicyChanges
		if next.damage = err; s.last.Load() == nil {
			next.snapshot = s.snapshotOfCopy()
		}
	case err != nil:
		return next.snapshot, err
	case fresh.digest != next.snapshot.digest || s.last.Load() == nil:
		next.snapshot = fresh
		s.copySchemas(fresh)
	}
	s.last.Store(next)
	return next.snapshot, next.damage
}

// load reads the records, and waits until no crash can take them back.
func (s *Store) load(ctx context.Context) (*Snapshot, error) {
	now, err := s.db.Moment(ctx, false)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	written := causal.Clock{}
	all, err := readWithDeleted(now, Prefix, written)
	if err != nil {
		return nil, s.eng.Explain(err)
	}
	var edited uint64
	entries := map[Kind][]Entry{}
	for _, e := range all {
		edited = max(edited, s.eng.EditedAt(Prefix+e.Name))
		kind, name := SplitKey(Prefix + e.Name)
		if e.Name = name; len(e.Values) > 0 {
			entries[kind] = append(entries[kind], e)
		}
	}
	if _, err := s.eng.View(ctx, func() (uint64, error) { return min(edited, now.Position), nil }); err != nil {
		return nil, err
	}
	return newSnapshot(contents{entries, written})
}

// A Change replaces every version of a name that the replica has.
type Change struct {
	Kind   Kind
	Name   string
	Value  []byte // a JSON object, or nil to delete
	Author string
}

// Change durably makes one.
func (s *Store) Change(ctx context.Context, c Change) (engine.Session, error) {
	if err := CheckName(c.Name); err != nil {
		return engine.Session{}, err
	} else if err := s.changing.LockContext(ctx); err != nil {
		return engine.Session{}, s.eng.Explain(err)
	}
	defer s.changing.Unlock()
	item, _, err := s.db.Get(ctx, c.Kind.Keys().From+c.Name)
	if err != nil {
		return engine.Session{}, err
	}
	item.Close()
	now, err := s.Current(ctx)
	if err == nil {
		err = now.admit(c)
	}
	if err != nil {
		return engine.Session{}, err
	}
	op := kv.Op{Key: item.Key, Context: item.Context, Value: c.Value}
	if c.Value == nil {
		op.Value = []byte(Deletion)
	}
	_, at, err := s.db.Write(ctx, kv.Request{Ops: []kv.Op{op}, Author: c.Author})
	return at, err
}

// admit passes a change that has something to delete, or that leaves its kind within the limits.
// A change that does not grow its entry always passes, so that a role can always be narrowed.
func (s *Snapshot) admit(c Change) error {
	old, found := s.Named(c.Kind, c.Name)
	if c.Value == nil && !found {
		return ErrNotDeclared
	} else if found && len(c.Value) <= len(old.Latest()) {
		return nil
	}
	count, bytes := 1, len(c.Value)
	for _, e := range s.All(c.Kind) {
		if e.Name != c.Name {
			count, bytes = count+1, bytes+len(e.Latest())
		}
	}
	if count > CountMax && !found || bytes > BytesMax {
		return ErrTooMany
	}
	return nil
}
