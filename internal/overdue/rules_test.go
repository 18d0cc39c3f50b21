package overdue

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/system/declared"
)

var noon = time.Date(2027, time.March, 1, 12, 0, 0, 0, time.UTC)

func TestOnlyADocumentWhoseEveryValueIsAnEarlierTimeIsOverdue(t *testing.T) {
	const old = `{"a":{"at":"2027-03-01T11:59:59.999Z"}}`
	for _, c := range []struct {
		concurrent []string
		want       verdict
	}{
		{nil, absent},
		{[]string{old}, overdue},
		{[]string{`{"a":{"at":"2027-03-01T12:00:00Z"}}`}, current},
		{[]string{`{"a":{"at":"2027-03-01T12:30:00+01:00"}}`}, overdue},
		{[]string{`{"a":{"at":"2027-03-01T11:30:00-01:00"}}`}, current},
		{[]string{`{"a":{"at":"\u0032020-01-01T00:00:00Z"}}`}, overdue},
		{[]string{`{"a":{"at":"2020-01-01T00:00:00"}}`}, undated},
		{[]string{`{"a":{"at":"2020-01-01"}}`}, undated},
		{[]string{`{"a":{"at":"0001-01-01T00:00:00Z"}}`}, undated},
		{[]string{`{"a":{"at":"1970-01-01T00:00:00Z"}}`}, undated},
		{[]string{`{"a":{"at":1600000000}}`}, undated},
		{[]string{`{"a":{"at":""}}`}, undated},
		{[]string{`{"a":{"at":["2020-01-01T00:00:00Z"]}}`}, undated},
		{[]string{`{"at":"2020-01-01T00:00:00Z"}`}, undated},
		{[]string{old, `{"a":{"at":"2020-01-01T00:00:00Z"}}`}, overdue},
		{[]string{old, `{"a":{"at":"2028-01-01T00:00:00Z"}}`}, current},
		{[]string{old, `{"a":{"at":{"$max":"2028-01-01T00:00:00Z"}}}`}, current},
		{[]string{old, `{"a":{"at":"never"}}`}, undated},
		{[]string{old, `{"a":{"at":{}}}`}, undated},
		{[]string{old, `{"a":"kept"}`}, undated},
		{[]string{old, `{"b":1}`, `{"b":2}`}, overdue},
	} {
		var record causal.Record
		for i, patch := range c.concurrent {
			dot := causal.Dot{Origin: causal.NewOrigin(causal.MemberID(i+1), 1), Counter: 1}
			record.Versions = append(record.Versions, causal.Version{Dot: dot, Value: []byte(patch)})
		}
		doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
		if err != nil {
			t.Fatal(err)
		} else if got := judge(doc, "/a/at", noon); got != c.want {
			t.Errorf("%s has the verdict %d, want %d", c.concurrent, got, c.want)
		}
	}
}

func TestACutoffGoesByTheEarliestOfThreeTimes(t *testing.T) {
	const year = 365 * 24 * 60
	at := func(minutes int) time.Time { return noon.Add(time.Duration(minutes) * time.Minute) }
	for _, c := range []struct {
		own           int
		clocks        []int // in minutes after the time that was counted
		members, want int
		late          bool
	}{
		{0, []int{0}, 1, 0, false},
		{30, []int{30, 0}, 2, 0, false},
		{30, []int{30, 0, 1}, 3, 1, false},
		{30, []int{30, 30, 0}, 5, 0, false}, // the fast two are most of those in reach, and not most of the members
		{0, []int{0, year, -year}, 3, 0, false},
		{-year, []int{-year, 0, 0}, 3, -year, true},
		{60, []int{60, 60, 60}, 3, 60, false},
		{61, []int{61, 61, 61}, 3, 0, true},
		{0, []int{0, -year, -year}, 3, -year, true},
	} {
		var clocks []time.Time
		for _, minutes := range c.clocks {
			clocks = append(clocks, at(minutes))
		}
		p, err := reckon(at(c.own), clocks, c.members, noon)
		if got := p.cutoff(&rule{grace: time.Hour}); err != nil || !got.Equal(at(c.want-60)) || (p.lateness() != "") != c.late {
			t.Errorf("%+v gives %v, %q: %v", c, got, p.lateness(), err)
		}
	}
	if _, err := reckon(noon, []time.Time{noon, noon}, 4, noon); !errors.Is(err, errNoMajority) {
		t.Errorf("half of the members agree on a time: %v", err)
	}
}

func TestARollNeedsEveryMembersEditsAndBeginsAgainIfOneLeavesUnheard(t *testing.T) {
	r, origin := roll{}, causal.NewOrigin(2, 1)
	step := func(delivered uint64, awaited []causal.MemberID, want ...causal.MemberID) {
		t.Helper()
		if got := r.review(awaited, causal.Cover{Clock: causal.Clock{origin: delivered}}); !slices.Equal(got, want) {
			t.Fatalf("it waits for %v, want %v", got, want)
		}
	}
	owes := func(member causal.MemberID, edits uint64) {
		r.hear([]reply{{member: member, answer: answer{Beyond: causal.Clock{origin: edits}}}}, noon, time.Second)
	}
	all := []causal.MemberID{1, 2, 3, 4}
	step(1, all, all...)
	owes(1, 1)
	owes(2, 5)
	owes(3, 9)
	r.hear([]reply{{member: 4, err: errOutOfReach}}, noon, time.Second)
	step(1, all, 2, 3, 4)
	if asked := r.toAsk(noon.Add(retryRounds * time.Second)); !slices.Equal(asked, all[3:]) {
		t.Fatalf("it asks %v again", asked)
	}
	owes(2, 100) // under load
	owes(3, 5)   // after a lost disk
	step(5, all, 4)
	step(5, all[1:], 4) // one that has confirmed may leave
	step(5, all[:3], 1, 2, 3)
}

func TestOfConcurrentGracesTheLongestIsKept(t *testing.T) {
	var e declared.Entry
	for _, value := range []string{`{"grace":"90h"}`, `{"grace":"365d"}`, `7`, `{"grace":"7d"}`} {
		e.Values = append(e.Values, json.RawMessage(value))
	}
	if got := longestGrace(e); got != "365d" {
		t.Errorf("it keeps %q", got)
	}
}
