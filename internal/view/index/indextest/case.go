package indextest

import (
	"fmt"
	"maps"
	"math/big"
	"reflect"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

// A Case is a query, with its selector as a client spells it.
type Case struct {
	Query index.Query
	Where string
}

// A Tally is a whole answer: how often it gives each key, or the count of each group, or its one count.
type Tally map[string]int64

// Pages returns every page of the answer.
func (c Case) Pages(ask func(index.Query) (index.Answer, error)) (pages []index.Answer, err error) {
	q := c.Query
	if q.Where, err = selector.Parse([]byte(c.Where)); err != nil {
		return nil, err
	}
	for {
		page, err := ask(q)
		if pages = append(pages, page); err != nil || page.Next == nil {
			return pages, err
		}
		q.After = page.Next
	}
}

// TallyOf adds up an answer's pages.
func TallyOf(pages []index.Answer) Tally {
	tally := Tally{}
	for _, page := range pages {
		for _, item := range page.Items {
			tally[item.Key]++
		}
		for _, g := range page.Groups {
			tally[Label(Decode(g.Value.JSON()))] += g.Count
		}
		if page.Count > 0 {
			tally["count"] += page.Count
		}
	}
	return tally
}

// sums has, by the labels of a Tally, each sum and how many documents it has skipped.
type sums map[string][2]*big.Rat

func (s sums) add(label string, number *big.Rat, skipped int64) {
	if s[label][0] == nil {
		s[label] = [2]*big.Rat{new(big.Rat), new(big.Rat)}
	}
	s[label][0].Add(s[label][0], number)
	s[label][1].Add(s[label][1], big.NewRat(skipped, 1))
}

func sumsOf(pages []index.Answer) sums {
	all := sums{}
	add := func(label string, t index.Total) { all.add(label, fraction(Decode(t.Sum.Append(nil))), t.Skipped) }
	for _, page := range pages {
		for _, g := range page.Groups {
			add(Label(Decode(g.Value.JSON())), g.Total)
		}
		if page.Count > 0 || page.Skipped > 0 {
			add("count", page.Total)
		}
	}
	return all
}

// Check compares an answer with a filter of the documents that a scan of the query's prefix has given.
func (c Case) Check(pages []index.Answer, scanned []kv.Item) error {
	want, where := Tally{}, Decode([]byte(c.Where)).(map[string]any)
	views := map[string]document.View{}
	wantSums := sums{}
	count := func(label string, v document.View) {
		if want[label]++; c.Query.Sum == "" {
			return
		} else if number := Summand(v, where, c.Query.Sum); number != nil {
			wantSums.add(label, number, 0)
		} else {
			wantSums.add(label, new(big.Rat), 1)
		}
	}
	for _, item := range scanned {
		switch views[item.Key] = item.Document; {
		case !Matches(item.Document, where):
		case c.Query.Group != "":
			for _, label := range Groups(item.Document, where, c.Query.Group) {
				count(label, item.Document)
			}
		case c.Query.Count || c.Query.Sum != "":
			count("count", item.Document)
		default:
			want[item.Key]++
		}
	}
	if got := TallyOf(pages); !maps.Equal(got, want) {
		return fmt.Errorf("the query %+v, by the index %q, gives\n%#v, and a scan gives\n%#v", c, pages[0].Index, got, want)
	} else if got := sumsOf(pages); c.Query.Sum != "" && fmt.Sprint(got) != fmt.Sprint(wantSums) {
		return fmt.Errorf("the query %+v, by the index %q, sums to\n%v, and a scan to\n%v", c, pages[0].Index, got, wantSums)
	}
	for _, page := range pages {
		for _, item := range page.Items {
			if got, want := item.Document, views[item.Key]; string(got.JSON) != string(want.JSON) || !reflect.DeepEqual(got.Conflicts, want.Conflicts) {
				return fmt.Errorf("the query %+v shows %q as %s %v, and a scan as %s %v", c, item.Key, got.JSON, got.Conflicts, want.JSON, want.Conflicts)
			}
		}
	}
	return nil
}
