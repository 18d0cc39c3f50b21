package edges_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

const wagon, stock = "wagon/7", "stock/pads"

var held = []string{"stock/", "wagon/"}

// A yard is three members and an edge, quarry, whose parents are a and then b.
type yard struct {
	*edges.World
	a, b, c *sim.Member
	quarry  *edges.Edge
}

func story(t *testing.T, tell func(yard)) {
	t.Helper()
	storyWithIDs(t, 0, tell)
}

// storyWithAnyIDs tells a story for each value of the IDs' two highest bits, which release 1.x drew at random for an added member.
func storyWithAnyIDs(t *testing.T, tell func(yard)) {
	t.Helper()
	t.Parallel()
	for bits := range causal.MemberID(4) {
		t.Run(fmt.Sprintf("%02b", bits), func(t *testing.T) { storyWithIDs(t, bits<<22, tell) })
	}
}

func storyWithIDs(t *testing.T, after causal.MemberID, tell func(yard)) {
	t.Helper()
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, IDsAfter: after, KeepChanges: 10 * time.Minute}, func(w *edges.World) {
		y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
		w.Converge()
		y.quarry = w.AddEdge("quarry", held, y.a, y.b)
		tell(y)
	})
}

// settle waits until every running site has every write.
func (y yard) settle() {
	y.T.Helper()
	for _, e := range y.Edges {
		if e.Up() {
			e.Settle()
		}
	}
	y.Converge()
	y.Rounds(2)
}

// A crew is a client whose calls must succeed.
type crew struct {
	*client.Client
	t   *testing.T
	ctx context.Context
}

func (y yard) crew(c *client.Client) crew { return crew{c, y.T, y.T.Context()} }
func (y yard) at(m *sim.Member) crew      { return y.crew(y.Client(m)) }
func (y yard) atQuarry() crew             { return y.crew(y.quarry.Client()) }

func (c crew) must(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c crew) get(key string) client.Item {
	c.t.Helper()
	item, err := c.Get(c.ctx, key)
	c.must(err)
	return item
}

func (c crew) doc(key string) client.Document {
	c.t.Helper()
	doc, err := c.GetDoc(c.ctx, key)
	c.must(err)
	return doc
}

func (c crew) put(key, value string, seen client.Context) client.Context {
	c.t.Helper()
	result, err := c.Put(c.ctx, key, []byte(value), seen)
	c.must(err)
	return result.Context
}

func (c crew) replace(key, value string) { c.t.Helper(); c.put(key, value, c.get(key).Context) }

func (c crew) patch(key, patch string, seen client.Context) client.Context {
	c.t.Helper()
	result, err := c.Patch(c.ctx, key, json.RawMessage(patch), seen)
	c.must(err)
	return result.Context
}

func (c crew) add(n int) { c.t.Helper(); c.patch(stock, fmt.Sprintf(`{"n":{"$inc":%d}}`, n), "") }

func valuesOf(item client.Item) (values []string) {
	for _, s := range item.Siblings {
		values = append(values, string(s.Value))
	}
	slices.Sort(values)
	return values
}

func (c crew) want(key string, values ...string) {
	c.t.Helper()
	if got := valuesOf(c.get(key)); !slices.Equal(got, values) {
		c.t.Fatalf("%s has %q, want %q", key, got, values)
	}
}

// describe gives a document's text, and then each conflict as its path and its sorted values.
func describe(doc client.Document) string {
	text := string(doc.Doc)
	for _, conflict := range doc.Conflicts {
		var values []string
		for _, v := range conflict.Values {
			values = append(values, string(v.Value))
		}
		slices.Sort(values)
		text += " " + conflict.Path + "=" + strings.Join(values, "|")
	}
	return text
}

func (c crew) wantDoc(key, want string) {
	c.t.Helper()
	if got := describe(c.doc(key)); got != want {
		c.t.Fatalf("%s is %s, want %s", key, got, want)
	}
}

func (c crew) wantCount(n int) { c.t.Helper(); c.wantDoc(stock, fmt.Sprintf(`{"n":%d}`, n)) }

// refused returns a check of a call's results.
func (c crew) refused(code error) func(any, error) {
	return func(_ any, err error) {
		if c.t.Helper(); !errors.Is(err, code) {
			c.t.Fatalf("got the error %v, want %v", err, code)
		}
	}
}

// contents describes the values and documents under some prefixes.
func (c crew) contents(prefixes ...string) (lines []string) {
	c.t.Helper()
	for _, prefix := range prefixes {
		for item, err := range c.Scan(c.ctx, client.Query{Prefix: prefix}) {
			c.must(err)
			lines = append(lines, fmt.Sprintf("%s %q", item.Key, valuesOf(item)))
		}
		for doc, err := range c.ScanDocs(c.ctx, client.Query{Prefix: prefix}) {
			c.must(err)
			lines = append(lines, doc.Key+" "+describe(doc))
		}
	}
	return lines
}

func (c crew) wantSameAs(other crew, prefixes ...string) {
	c.t.Helper()
	got, want := c.contents(prefixes...), other.contents(prefixes...)
	for i := range max(len(got), len(want)) {
		if i >= len(got) || i >= len(want) || got[i] != want[i] {
			c.t.Fatalf("%d and %d records, which differ from\n%.300q\n%.300q", len(got), len(want), got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
}

// valueBytes is the size of what fill writes. It is hexadecimal, so half of it is left after compression.
const valueBytes = 128

func numbered(i int) string { return fmt.Sprintf("wagon/n%06d", i) }

// fill gives new values to n records, starting at first.
func (c crew) fill(first, n int) {
	c.t.Helper()
	for ; n > 0; first, n = first+100, n-100 {
		var keys client.Keys
		for i := range min(n, 100) {
			keys.Values = append(keys.Values, numbered(first+i))
		}
		read, err := c.Read(c.ctx, keys)
		c.must(err)
		var ops []client.Op
		for _, item := range read.Values {
			var value []byte
			for len(value) < valueBytes {
				value = fmt.Appendf(value, "%016x", rand.Uint64())
			}
			ops = append(ops, client.Op{Key: item.Key, Value: value, Context: item.Context})
		}
		_, err = c.Batch(c.ctx, ops)
		c.must(err)
	}
}

// watch follows the values under a prefix. The function that it returns gives the events since its last call.
func (c crew) watch(prefix string) (events func() []string) {
	var mu sync.Mutex
	var seen []string
	go func() {
		for event, err := range c.Fork().Watch(c.ctx, prefix) {
			mu.Lock()
			switch {
			case err != nil:
				seen = append(seen, err.Error())
			case event.Kind == client.Change:
				seen = append(seen, event.Item.Key+"="+strings.Join(valuesOf(event.Item), ","))
			case event.Kind == client.Reset:
				seen = append(seen, "reset")
			}
			mu.Unlock()
		}
	}()
	time.Sleep(time.Second)
	return func() (events []string) {
		time.Sleep(5 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		events, seen = seen, nil
		return events
	}
}
