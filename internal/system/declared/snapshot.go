package declared

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A Kind is one sort of declaration that a Store keeps. It is spelled as in the API's paths.
type Kind string

// The kinds.
const (
	Roles   Kind = "roles"
	Issuers Kind = "issuers"
	Schemas Kind = "schemas"
	Blocks  Kind = "blocks"
	// Archives may be declared only at level 4.
	Archives Kind = "archives"
	Keepers  Kind = "keepers"
	Expiries Kind = "expiries"
)

// Grants reports whether a declaration of the kind allows something. The others only forbid, or keep something.
func (k Kind) Grants() bool { return k != Schemas && k != Blocks && k != Archives }

// Keys returns the range of the kind's records.
func (k Kind) Keys() store.Range {
	return store.Range{From: Prefix + string(k) + "/", To: Prefix + string(k) + "/\xff"}
}

// SplitKey returns what a declaration's key names.
func SplitKey(key string) (_ Kind, name string) {
	kind, name, _ := strings.Cut(strings.TrimPrefix(key, Prefix), "/")
	return Kind(kind), name
}

// A Snapshot is the declarations of every Kind at one moment. It never changes, and nor may anything that it returns.
type Snapshot struct {
	contents contents
	encoded  []byte
	digest   string
}

type contents struct {
	Entries map[Kind][]Entry `json:"entries,omitempty"`
	Written causal.Clock     `json:"written,omitempty"`
}

// None is the snapshot of a cluster that has declared nothing.
var None, _ = newSnapshot(contents{})

// Unknown is empty too. It comes with the error of a member that can read neither its schemas nor their copy.
var Unknown, _ = newSnapshot(contents{})

func newSnapshot(c contents) (*Snapshot, error) {
	encoded, err := json.Marshal(c)
	sum := sha256.Sum256(encoded)
	return &Snapshot{c, encoded, hex.EncodeToString(sum[:12])}, err
}

// Written covers the edits that made the snapshot what it is. A replica that has those has this snapshot or a later one.
func (s *Snapshot) Written() causal.Clock { return s.contents.Written }

// All returns a kind's entries, in the order of their names.
func (s *Snapshot) All(kind Kind) []Entry { return s.contents.Entries[kind] }

// Named returns one entry.
func (s *Snapshot) Named(kind Kind, name string) (_ Entry, found bool) {
	i, found := slices.BinarySearchFunc(s.All(kind), name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
	if !found {
		return Entry{}, false
	}
	return s.All(kind)[i], true
}

// Digest is the same for two snapshots only if they are equal.
func (s *Snapshot) Digest() string { return s.digest }

// MarshalJSON gives the form in which a snapshot reaches an edge, and is kept there.
func (s *Snapshot) MarshalJSON() ([]byte, error) { return s.encoded, nil }

// UnmarshalJSON fills a new snapshot.
func (s *Snapshot) UnmarshalJSON(text []byte) error {
	var c contents
	if err := json.Unmarshal(text, &c); err != nil {
		return err
	}
	parsed, err := newSnapshot(c)
	*s = *parsed
	return err
}

// A View is something that is compiled from one kind's entries, and again only when those change. It is safe for concurrent use.
type View[T any] struct {
	kind      Kind
	compile   func([]Entry) T
	compiling sync.Mutex
	last      atomic.Pointer[compiled[T]]
}

type compiled[T any] struct {
	from  *Snapshot
	value T
}

// NewView returns a view that has compiled nothing yet.
func NewView[T any](kind Kind, compile func([]Entry) T) *View[T] {
	return &View[T]{kind: kind, compile: compile}
}

// Of returns the view of a snapshot. For the same snapshot as last time it costs one atomic load.
func (v *View[T]) Of(s *Snapshot) T {
	if last := v.last.Load(); last != nil && last.from == s {
		return last.value
	}
	v.compiling.Lock()
	defer v.compiling.Unlock()
	next := &compiled[T]{from: s}
	if last := v.last.Load(); last != nil && reflect.DeepEqual(last.from.All(v.kind), s.All(v.kind)) {
		next.value = last.value
	} else {
		next.value = v.compile(s.All(v.kind))
	}
	v.last.Store(next)
	return next.value
}
