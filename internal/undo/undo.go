// Package undo takes back one author's edits by ordinary writes, and leaves everybody else's.
//
// An archive plans each record from its chronicle: which values it would have without the chosen edits (target.go), and
// which write gets it there (patch.go). The member that was asked makes that write only if its own record is still the
// one that was planned from (apply.go). Nothing records an undo. Its writes are later edits like any other, so to run
// it again finishes it, and otherwise writes nothing. archive/README.md has the rules, U1 to U3.
package undo

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/kv"
)

const (
	// A page ends once its plans take pageBytesMax, or have taken pageTimeMax, well within an asker's patience.
	pageBytesMax, pageTimeMax = 4 << 20, 3 * time.Second
	// planBytesMax bounds one plan, since a page crosses to the member that was asked in one answer.
	planBytesMax = 16 << 20
	// Every page sorts the chosen edits that are only in memory, so the first flushes them if there may be many.
	flushBytesMin = 4 << 20
)

// A Query chooses the edits to undo, and a page of their records.
type Query struct {
	// Edits must have an author. Its After is a page's Next, with any time.
	Edits history.Query
	// Only, unless it is nil, has the stored keys to plan, in order. They take the place of a page.
	Only []string
}

func (q *Query) chooses(row *table.Row, author string) bool {
	return q.Edits.Since <= row.Time && row.Time <= q.Edits.Until && causal.ParseByline(author).Name == *q.Edits.Author
}

// A Plan is what an undo does to one record.
type Plan struct {
	Key   string // as it is stored
	Edits int    // that were chosen
	// Write is nil if there is nothing to write.
	Write *Write `json:",omitempty"`
	Left  []Left `json:",omitempty"`
}

// A Write is a put, a patch or a delete.
type Write struct {
	Delete bool   `json:",omitempty"`
	Value  []byte `json:",omitempty"`
	// If holds only of the record that it was planned from.
	If   kv.Precondition
	Diff []history.Difference
}

// A Left is a field that an undo leaves for a person. Before has its values now, and After those that it once had.
type Left struct {
	history.Difference
	Reason Reason
	Detail string `json:",omitempty"`
}

// A Reason says why a field is left. It is one of these, or the code of the error that has refused the write.
type Reason string

// The reasons.
const (
	// Overwritten says that somebody else has set or removed the field since.
	Overwritten Reason = "overwritten"
	// OrderUnknown says that somebody else has, and nothing shows whether that was before or after.
	OrderUnknown Reason = "order_unknown"
	// WasConflict says that the field would have several values, which no write can give it.
	WasConflict Reason = "was_conflict"
	// TooLarge says that the record, or its chronicle, is too large to be planned.
	TooLarge Reason = "too_large"
	// Changing says that the member's record was never the one that the archive had planned from.
	Changing Reason = "changing"
)

// Sentence says what one of those reasons means.
func (r Reason) Sentence() string {
	return map[Reason]string{
		Overwritten:  "somebody else has written it since",
		OrderUnknown: "somebody else has written it, and the history does not show whether before or after",
		WasConflict:  "it would have several values, and a person must choose one",
		TooLarge:     "the record is too large, or has had too many edits, for an archive to work out",
		Changing:     "the record here kept differing from the archive's; run the undo again",
	}[r]
}

// Bytes returns about how much memory the plan takes.
func (p *Plan) Bytes() int {
	const planBytes = 200
	bytes := planBytes + len(p.Key)
	if p.Write != nil {
		bytes += len(p.Write.Value)
		for i := range p.Write.Diff {
			bytes += p.Write.Diff[i].Bytes()
		}
	}
	for i := range p.Left {
		bytes += len(p.Key) + p.Left[i].Bytes() + len(p.Left[i].Detail)
	}
	return bytes
}

// A Page has plans in the order of their stored keys.
type Page struct {
	Plans []Plan
	// Next is the stored key at which the next page begins, or empty at the end.
	Next string
	// Limits name every gap that may affect a plan.
	history.Limits
}

// PlanPage answers a query from an archive's folder. It asks for the present after it has taken each view.
func PlanPage(ctx context.Context, f *folder.Folder, present func() history.Present, q Query) (page Page, err error) {
	keys := q.Only
	if keys == nil {
		if bytes, _, _ := f.Unflushed(); q.Edits.After.Key == "" && bytes >= flushBytesMin {
			f.Freeze()
			_ = f.Flush(ctx) // the pages are only slower without
		}
		if keys, page.Next, err = chooseKeys(f, present, q); err != nil {
			return page, err
		}
	}
	view := f.View(func(key string) bool {
		if len(keys) == 0 || key < keys[0] || key > keys[len(keys)-1] {
			return false
		}
		_, found := slices.BinarySearch(keys, key)
		return found
	})
	defer view.Close()
	chronicler, err := history.NewChronicler(view, present(), q.Edits)
	if err != nil {
		return page, err
	}
	began, bytes := time.Now(), 0
	for i, key := range keys {
		if i > 0 && (bytes >= pageBytesMax || time.Since(began) >= pageTimeMax) {
			page.Next = key
			break
		} else if !chronicler.Keeps(key) {
			page.Plans = append(page.Plans, Plan{Key: key})
			continue
		}
		plan, err := planKey(ctx, chronicler, key, &q)
		if err != nil {
			return page, err
		}
		page.Plans, bytes = append(page.Plans, plan), bytes+plan.Bytes()
	}
	page.Limits = chronicler.Limits()
	return page, nil
}

// chooseKeys returns the keys of a page of the chosen edits, and the key at which the next page begins.
func chooseKeys(f *folder.Folder, present func() history.Present, q Query) (keys []string, next string, _ error) {
	list := q.Edits
	list.After.Time = table.Never
	view := f.ViewRows(func(row *table.Row) bool {
		return row.Key >= list.After.Key && list.Since <= row.Time && row.Time <= list.Until && list.Chooses(row.Key)
	})
	defer view.Close()
	page, err := history.List(view, present(), list)
	for _, e := range page.Edits {
		keys = append(keys, e.Key)
	}
	if next = page.Next.Key; next != "" && page.Next.Time != table.Never { // the list has stopped within that key
		keys, next = append(keys, next), next+"\x00"
	}
	return slices.Compact(keys), next, err
}

func planKey(ctx context.Context, chronicler *history.Chronicler, key string, q *Query) (plan Plan, _ error) {
	chronicle, err := chronicler.Read(key)
	if err == nil {
		plan, err = planChronicle(ctx, chronicle, q.chooses)
	}
	if errors.Is(err, history.ErrTooLarge) || plan.Bytes() > planBytesMax {
		return Plan{Key: key, Left: []Left{{Reason: TooLarge}}}, ctx.Err()
	}
	return plan, errors.Join(err, ctx.Err())
}
