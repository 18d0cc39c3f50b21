package index

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/view/selector"
)

const (
	// CountMax bounds what every edit can cost. Members that declare at once may pass it together, and all of those are built.
	CountMax = 16
	// FieldsMax bounds the length of an entry.
	FieldsMax = 4

	// DeclarationPrefix starts the reserved key of each index's declaration.
	DeclarationPrefix = roster.Prefix + "~index/"
)

// Why a declaration, or its removal, is refused.
var (
	ErrBadDeclaration = errors.New("bad index")
	ErrNameTaken      = errors.New("an index of that name has another prefix or other fields; delete it first")
	ErrTooMany        = fmt.Errorf("a cluster may have at most %d indexes; delete one first", CountMax)
	ErrNoSuchIndex    = errors.New("there is no such index")
)

// A Declaration is all that the members share of an index.
type Declaration struct {
	Name   string   `json:"name"`
	Prefix string   `json:"prefix"` // of the documents' keys, as clients spell them
	Fields []string `json:"fields"` // JSON Pointers
}

func (d Declaration) check() error {
	if err := declared.CheckName(d.Name); err != nil {
		return fmt.Errorf("%w: %w", ErrBadDeclaration, err)
	} else if len(d.Fields) == 0 || len(d.Fields) > FieldsMax {
		return fmt.Errorf("%w: it must have 1 to %d fields", ErrBadDeclaration, FieldsMax)
	}
	for i, path := range d.Fields {
		if err := selector.CheckPath(path); err != nil {
			return fmt.Errorf("%w: %w", ErrBadDeclaration, err)
		} else if slices.Contains(d.Fields[:i], path) {
			return fmt.Errorf("%w: it has the field %q twice", ErrBadDeclaration, path)
		}
	}
	return nil
}

func (d Declaration) equal(other Declaration) bool {
	return d.Name == other.Name && d.Prefix == other.Prefix && slices.Equal(d.Fields, other.Fields)
}

func (d Declaration) encode() []byte {
	value, _ := json.Marshal(d) // it has only strings
	return value
}

// folder names the index's storage, which no other declaration can then mistake for its own.
func (d Declaration) folder() string {
	sum := sha256.Sum256(d.encode())
	return d.Name + "-" + hex.EncodeToString(sum[:8])
}

// keysWith returns the stored keys of the documents that have a prefix. No key holds the byte 0xff.
func keysWith(prefix string) store.Range {
	return store.Range{From: document.Prefix + prefix, To: document.Prefix + prefix + "\xff"}
}

// readDeclarations returns them in the order of their names. Where members have declared one name
// concurrently, the latest by its writer's clock holds, so all that have the same edits agree.
func readDeclarations(m *kv.Moment) (all []Declaration, _ error) {
	entries, err := declared.Read(m, DeclarationPrefix)
	for _, e := range entries {
		var d Declaration
		if json.Unmarshal(e.Latest(), &d) == nil && d.check() == nil && d.Name == e.Name {
			all = append(all, d)
		}
	}
	return all, err
}

// Declare adds an index to the cluster. One that it has already is written again, so that it survives a concurrent Drop, but is not built again.
func (s *Set) Declare(ctx context.Context, d Declaration) error {
	if err := d.check(); err != nil {
		return err
	}
	return s.redeclare(ctx, d.Name, func(old *index, count int) (*kv.Op, error) {
		switch {
		case old != nil && !old.equal(d):
			return nil, ErrNameTaken
		case old == nil && count >= CountMax:
			return nil, ErrTooMany
		}
		return &kv.Op{Value: d.encode()}, nil
	})
}

// Drop removes an index from the cluster. A concurrent declaration of its name survives that.
func (s *Set) Drop(ctx context.Context, name string) error {
	return s.redeclare(ctx, name, func(old *index, _ int) (*kv.Op, error) {
		if old == nil {
			return nil, ErrNoSuchIndex
		}
		return &kv.Op{Delete: true}, nil
	})
}

// redeclare replaces a name's declarations with the op that decide returns. decide is given the index of that name or nil, and how many there are.
func (s *Set) redeclare(ctx context.Context, name string, decide func(old *index, count int) (*kv.Op, error)) error {
	if err := s.declaring.LockContext(ctx); err != nil {
		return s.eng.Explain(err)
	}
	defer s.declaring.Unlock()
	item, _, err := s.db.Get(ctx, DeclarationPrefix+name) // first, so that it replaces none that decide has not been shown
	if err != nil {
		return err
	}
	item.Close()
	indexes, err := s.declared(ctx)
	if err != nil {
		return err
	}
	op, err := decide(named(indexes, name), len(indexes))
	if err != nil {
		return err
	}
	op.Key, op.Context = item.Key, item.Context
	if _, _, err = s.db.Write(ctx, kv.Request{Ops: []kv.Op{*op}}); err == nil {
		_, _ = s.declared(ctx) // or the next round takes the change in
	}
	return err
}

func named(indexes []*index, name string) *index {
	if i := slices.IndexFunc(indexes, func(ix *index) bool { return ix.Name == name }); i >= 0 {
		return indexes[i]
	}
	return nil
}

var notInNames = regexp.MustCompile(`[^a-zA-Z0-9_]+`)

// nameFor suggests a name that none of some indexes has.
func nameFor(fields []string, indexes []*index) string {
	stem := strings.TrimRight(notInNames.ReplaceAllString("by"+strings.Join(fields, ""), "-"), "-")
	stem = stem[:min(len(stem), declared.NameBytesMax-4)]
	name := stem
	for n := 2; named(indexes, name) != nil; n++ {
		name = fmt.Sprint(stem, "-", n)
	}
	return name
}
