package files

import (
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

func TestNoStandingDropsACopyThatOthersCountOnOrKeepsOneThatNobodyHasVouchedFor(t *testing.T) {
	for _, on := range shelf.All {
		for bits := range 16 {
			st := standing{shown: bits&1 != 0, keeper: bits&2 != 0, pinned: bits&4 != 0, owed: bits&8 != 0}
			to := st.belongs(on)
			counted := func(s shelf.Shelf) bool { return s == shelf.Kept || s == shelf.Unsent || s == shelf.Deleted }
			switch {
			case counted(on) && !counted(to),
				on == shelf.Partial && to != on && to != shelf.Nowhere,
				st.shown && to == shelf.Deleted,
				to == shelf.Kept && !(st.shown && st.keeper),
				to != shelf.Nowhere && st.belongs(to) != to:
				t.Errorf("%+v moves a copy from %q to %q", st, on, to)
			}
		}
	}
}

func TestOnlyATimerThatBeganAfterTheLastRestoreRemovesACopy(t *testing.T) {
	for d, want := range map[deletedCopy]verdict{
		{now: 100}:                                awaitStability,
		{now: 100, stable: true}:                  startTimer,
		{now: 100, stable: true, orphan: true}:    stay,
		{now: 100, stableAt: 50, keepDeleted: 51}: stay,
		{now: 100, stableAt: 50, keepDeleted: 50}: remove,
		{now: 100, stableAt: 50, orphan: true}:    stopTimer,
		{now: 100, stableAt: 50, wentBackAt: 50}:  stopTimer,
		{now: 100, stableAt: 101, stable: true}:   stopTimer,
		{now: 100, stableAt: 50, wentBackAt: 49}:  remove,
	} {
		if got := d.verdict(); got != want {
			t.Errorf("%+v: %d, want %d", d, got, want)
		}
	}
}

func FuzzMessages(f *testing.F) {
	label := shelf.Label{Key: "wagon/7", Ref: fileref.Ref{Size: 3 << 20, Type: "a/b"}}
	f.Add(get{Label: label, first: 1, end: 3, tree: true}.encode()[1:])
	f.Add(offer{label, []causal.MemberID{1, 300}}.encode()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if g, err := parseGet(body); err == nil {
			if again, _ := parseGet(g.encode()[1:]); again != g || g.first < 0 || g.first > g.end || g.end > g.Pieces() {
				t.Errorf("%+v is read back as %+v", g, again)
			}
		}
		if o, err := parseOffer(body); err == nil {
			if again, _ := parseOffer(o.encode()[1:]); !reflect.DeepEqual(again, o) {
				t.Errorf("%+v is read back as %+v", o, again)
			}
		}
	})
}
