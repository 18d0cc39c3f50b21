package document_test

import (
	"errors"
	"fmt"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

const key = document.Prefix + "wagon/7"

// A depot holds one document, whose values are stored as they are.
type depot struct {
	*causaltest.Depot
	t fataler
}

func newDepot(t fataler, member causal.MemberID) *depot {
	d := &depot{causaltest.NewDepot(member), t}
	d.Wall = 1.8e12
	return d
}

func (d *depot) merge() *document.Document { return documenttest.Merge(d.Record(key)) }

func (d *depot) read() causal.Context { return causaltest.Carried(d.merge().Context(d.Frontier())) }

// try makes a patch, or a delete if that is empty.
func (d *depot) try(patch string, ctx causal.Context) (b causal.Batch, written causal.Context, err error) {
	e, answer, err := documenttest.Documents{}.Draft(d.Depot, causaltest.Op{Key: key, Text: patch, Context: ctx, Blind: ctx.Empty()})
	if err != nil {
		return b, written, err
	}
	b = d.Make(e)
	return b, document.Bounded(causaltest.Answered(answer(b.First), ctx)), nil
}

func (d *depot) take(others ...*depot) {
	for _, other := range others {
		d.Join(other.Depot)
	}
}

// stabilize takes all that d has as stable, as if the others had expired.
func (d *depot) stabilize() {
	d.Watermark.Join(d.Clock)
	d.Compact(key)
}

func (d *depot) collapse() {
	d.Rewrite(key, documenttest.Documents{}.Collapse(d.Record(key), d.Frontier()))
}

func (d *depot) storedBytes() int { return len(d.Record(key).Change().Append(nil)) }

// hearFrom gives d a patch from each of so many runs long ago, none of which has heard of another.
func (d *depot) hearFrom(runs int, patch string) {
	b, _, err := newDepot(d.t, 700).try(patch, causal.Context{})
	if err != nil {
		d.t.Fatalf("%.100s: %v", patch, err)
	}
	batches := make([]causal.Batch, runs)
	for i := range batches {
		run := len(d.Clock) + 1 + i
		b.First.Origin, b.Time = causal.NewOrigin(700, uint64(run)), int64(run)
		batches[i] = b
	}
	d.ApplyAll(key, batches)
}

// write makes a patch that must be accepted, and returns the writer's context.
func (d *depot) write(patch string, ctx causal.Context) causal.Context {
	_, written, err := d.try(patch, ctx)
	if err != nil {
		d.t.Fatalf("%.100s: %v", patch, err)
	}
	return written
}

func (d *depot) shows(want string) {
	if v := d.merge().View(); string(v.JSON) != want || len(v.Conflicts) > 0 {
		d.t.Fatalf("the document is %.300s with %d conflicts, want %s", v.JSON, len(v.Conflicts), want)
	}
}

// getsNoConflictFrom has another depot make a patch, which d delivers unless it must wait.
func (d *depot) getsNoConflictFrom(other *depot, patch string, ctx causal.Context) {
	ctx, _ = causal.ParseContext(ctx.Append(nil))
	b, _, err := other.try(patch, ctx)
	if err == nil && d.Readiness(b) == causal.Ready {
		d.Apply(b)
	}
	if v := d.merge().View(); err != nil || len(v.Conflicts) > 0 {
		d.t.Fatalf("it shows %q (%v)", documenttest.Facts(v), err)
	}
}

func (d *depot) mustReadAgain(patch string, ctx causal.Context) {
	if _, _, err := d.try(patch, ctx); !errors.Is(err, document.ErrReadAgain) {
		d.t.Fatalf("%.100s was not told to read again: %v", patch, err)
	}
}

// field returns one of the document's own fields, which must have no conflict.
func (d *depot) field(name string) string {
	v := d.merge().View()
	if len(v.Conflicts) > 0 || v.Partial {
		d.t.Fatalf("it has %d conflicts, and partial=%v", len(v.Conflicts), v.Partial)
	}
	return fmt.Sprint(decoded(d.t, v.JSON).(map[string]any)[name])
}

func (d *depot) wantField(name, want string) {
	if got := d.field(name); got != want {
		d.t.Fatalf("%s is %s, want %s", name, got, want)
	}
}

func (d *depot) readShort() causal.Context {
	ctx := d.read()
	if size := len(ctx.Append(nil)); size > 550<<10 {
		d.t.Fatalf("a context has %d bytes", size)
	}
	return ctx
}

func partName(i int) string { return fmt.Sprintf("brake-pad-%04d", i) }

// eachPart returns a patch that gives one value to so many fields.
func eachPart(parts int, value string) string {
	var fields []string
	for i := range parts {
		fields = append(fields, fmt.Sprintf(`"%s":%s`, partName(i), value))
	}
	return "{" + strings.Join(fields, ",") + "}"
}
