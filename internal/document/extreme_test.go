package document_test

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

// writeKm gives the field km each value in turn, with no context.
func (d *depot) writeKm(values ...string) (written causal.Context) {
	for _, value := range values {
		written = d.write(`{"km":`+value+`}`, causal.Context{})
	}
	return written
}

func TestAnExtremeKeepsTheBetterValueWhetherOrNotItIsConcurrent(t *testing.T) {
	for _, c := range [][3]string{
		{`{"$max":130}`, `{"$max":99}`, `130`},
		{`{"$min":130}`, `{"$min":99}`, `99`},
		{`100`, `{"$max":130}`, `130`},
		{`100`, `{"$max":9e1}`, `100`},
		{`100`, `{"$min":100.0}`, `100`},
		{`{"$max":9007199254740992}`, `{"$max":9007199254740993}`, `9007199254740993`},
		{`{"$min":0.1}`, `{"$min":0.09999999999999999999999}`, `0.09999999999999999999999`},
		{`{"$max":1e400}`, `{"$max":2e400}`, `2e400`},
		{`1e99999999999999999999`, `{"$max":9e999999999}`, `1e99999999999999999999`},
		{`1e-99999999999999999999`, `{"$max":0}`, `1e-99999999999999999999`},
		{`"2027-01-08"`, `{"$max":"2027-01-09"}`, `"2027-01-09"`},
		{`{"$max":"\u007a"}`, `{"$max":"a"}`, `"\u007a"`},
		{`{"$max":"\uffff"}`, `{"$max":"😀"}`, `"😀"`}, // UTF-16 has them the other way round
		{`{"$min":"a!"}`, `{"$min":"a"}`, `"a"`},
	} {
		york, leeds, hull := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		york.writeKm(c[0])
		leeds.writeKm(c[1])
		york.take(leeds)
		york.shows(`{"km":` + c[2] + `}`)
		hull.writeKm(c[0], c[1])
		hull.shows(`{"km":` + c[2] + `}`)
	}
}

func TestExtremesCompareNumbersAsFractionsDo(t *testing.T) {
	numbers := rapid.StringMatching(`-?(0|[1-3][0-2]{0,3})(\.[0-2]{1,3})?([eE][+-]?0?[0-4])?`)
	rapid.Check(t, func(t *rapid.T) {
		a, b, d := numbers.Draw(t, "a"), numbers.Draw(t, "b"), newDepot(t, 1)
		d.writeKm(a, `{"$max":`+b+`}`)
		x, _ := new(big.Rat).SetString(a)
		if y, _ := new(big.Rat).SetString(b); y.Cmp(x) > 0 {
			a = b
		}
		d.shows(`{"km":` + a + `}`)
	})
}

func TestAnExtremeBesideAnotherKindIsRefusedAtOneDepotAndIsAConflictBetweenTwo(t *testing.T) {
	for _, c := range []struct {
		first, second string
		refusal       error
		facts         string
	}{
		{`{"$max":130}`, `{"$min":50}`, document.ErrNotComparable, `[ {} /km 130 /km 50]`},
		{`{"$max":130}`, `{"$max":"a"}`, document.ErrNotComparable, `[ {} /km "a" /km 130]`},
		{`true`, `{"$max":1}`, document.ErrNotComparable, `[ {} /km 1 /km true]`},
		{`[1]`, `{"$min":1}`, document.ErrNotComparable, `[ {} /km 1 /km [1]]`},
		{`{}`, `{"$max":1}`, document.ErrNotComparable, `[ {} /km 1 /km {}]`},
		{`{"$inc":2}`, `{"$max":1}`, document.ErrNotComparable, `[ {} /km 1 /km 2]`},
		{`{"$max":1}`, `{"$inc":2}`, document.ErrNotACounter, `[ {} /km 1 /km 2]`},
		{`{"$max":1}`, `"a"`, document.ErrContextRequired, `[ {} /km "a" /km 1]`},
	} {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		york.writeKm(c.first)
		if _, _, err := york.try(`{"km":`+c.second+`}`, causal.Context{}); !errors.Is(err, c.refusal) {
			t.Errorf("%s after %s: %v, want %v", c.second, c.first, err, c.refusal)
		}
		leeds.writeKm(c.second)
		york.take(leeds)
		if facts := fmt.Sprint(documenttest.Facts(york.merge().View())); facts != c.facts {
			t.Errorf("%s beside %s shows %s, want %s", c.second, c.first, facts, c.facts)
		}
		if strings.Contains(c.second, "$m") {
			york.writeKm(c.second) // the conflict does not stop a sensor
		}
		york.write(`{"km":7}`, york.read())
		york.writeKm(`{"$min":3}`)
		york.shows(`{"km":3}`)
	}
}

func TestAnExtremeIsReplacedOnlyByAWriteThatHasSeenIt(t *testing.T) {
	for _, reset := range []string{`{"km":0}`, `{"km":null}`, ``} {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		york.writeKm(`{"$max":130}`)
		york.write(`{"km":{"$max":1}}`, york.read()) // a context gives it no more power
		york.shows(`{"km":130}`)
		leeds.take(york)
		york.write(reset, york.read())
		leeds.writeKm(`{"$max":5}`, `{"$max":7}`, `{"$max":6}`, `{"$max":4}`)
		york.take(leeds)
		leeds.take(york)
		york.shows(`{"km":7}`)
		leeds.shows(`{"km":7}`)
	}
}

func TestBadExtremesAreRefused(t *testing.T) {
	for patch, want := range map[string]string{
		`{"km":{"$max":null}}`:         "must be a number or a string",
		`{"km":{"$min":[1]}}`:          "must be a number or a string",
		`{"km":{"$max":{"$max":1}}}`:   "must be a number or a string",
		`{"km":{"$max":1,"$min":2}}`:   "alone",
		`{"km":{"a":1,"$min":2}}`:      "alone",
		`{"$max":1}`:                   "alone in a field's object",
		`{"km":{"$max":1e1000000000}}`: "exponent",
		`{"km":{"$max":"` + strings.Repeat("x", document.OperandBytesMax) + `"}}`: "over 1024 bytes",
	} {
		if _, err := document.CheckPatch([]byte(patch)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.50s: %v, want %q", patch, err, want)
		}
	}
	d := newDepot(t, 1)
	d.writeKm(`[{"$max":1}]`) // in an array it is data, as it was in release 1.1
	d.shows(`{"km":[{"$max":1}]}`)
}

func TestExtremesDoNotPileUp(t *testing.T) {
	depots := []*depot{newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)}
	for i := range 900 {
		d := depots[i%3]
		d.write(fmt.Sprintf(`{"last":{"$max":%d},"first":{"$min":%d},"same":{"$max":1},"any":{"$max":%d}}`, i, i, i*7919%1000), causal.Context{})
		if i%4 == 0 {
			d.take(depots...)
		}
		if stored := d.storedBytes(); stored > 1500 {
			t.Fatalf("after %d patches it takes %d bytes", i, stored)
		}
	}
	depots[0].take(depots...)
	depots[0].shows(`{"any":999,"first":0,"last":899,"same":1}`)
	t.Logf("it takes %d bytes", depots[0].storedBytes())
}

func TestTheContextOfAnExtremeDoesNotSayWhetherItWon(t *testing.T) {
	lost, won := newDepot(t, 1).writeKm(`{"$max":5}`, `{"$max":4}`), newDepot(t, 1).writeKm(`{"$max":5}`, `{"$max":6}`)
	if string(lost.Append(nil)) != string(won.Append(nil)) {
		t.Errorf("the loser gets %+v, and the winner %+v", lost, won)
	}
}

func TestASalvageKeepsTheOperatorOfAnExtreme(t *testing.T) {
	const patch = `{"a":{"at":{"$min":"x"}},"km":{"$max":130}}`
	d := newDepot(t, 1)
	d.write(patch, causal.Context{})
	left, _, err := document.Remainder(d.Record(key).Versions[0], nil)
	listed := d.merge().Patches(func(string, causal.Dot) bool { return true })
	if err != nil || string(left) != patch || fmt.Sprintf("%s", listed) != `[{"a":{"at":"x"},"km":130}]` {
		t.Errorf("it writes %s again (%v), and lists %s", left, err, listed)
	}
}

func TestAnEdgesExtremesDoNotPileUpAtTheirHome(t *testing.T) {
	var record causal.Record
	at := causaltest.NewDepot(9)
	for i := range 300 {
		patch := fmt.Appendf(nil, `{"last":{"$max":%d},"first":{"$min":%d},"any":{"$max":%d}}`, i, i, i*7919%300)
		relayed, err := document.Relay(patch)
		if err != nil {
			t.Fatal(err)
		}
		drafted, err := documenttest.Merge(record).Prepare(document.Write{Patch: patch, Blind: true, Origin: at.Origin, Frontier: at.Frontier()})
		if err != nil {
			t.Fatal(err)
		}
		for _, thin := range drafted.Thinned {
			j := slices.IndexFunc(record.Versions, func(v causal.Version) bool { return v.Dot == thin.Dot })
			cut, _ := relayed.Cut(record.Versions[j], nil, false, thin.Cut)
			record.Versions[j].Apply(cut)
		}
		record.Versions = append(record.Siblings(), causal.Version{Dot: causal.Dot{Origin: 1, Counter: uint64(i + 1)}, Value: patch})
		if len(record.Versions) > 5 {
			t.Fatalf("after %d patches it has %d versions", i+1, len(record.Versions))
		}
	}
	if got := documenttest.Merge(record).View().JSON; string(got) != `{"any":299,"first":0,"last":299}` {
		t.Errorf("it shows %s", got)
	}
}
