package edges_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
)

func TestAWriteIsShownAtOnceAndReachesEverySiteUnderItsEdgesName(t *testing.T) {
	story(t, func(y yard) {
		siding, q := y.AddEdge("siding", held, y.c), y.atQuarry()
		y.at(y.b).put(wagon, "worn", "")
		y.settle()
		y.quarry.Reach()
		q.replace(wagon, "new")
		q.want(wagon, "new")
		pending := q.get(wagon)
		y.quarry.Reach(y.a)
		y.settle()
		for _, reader := range []crew{q, y.at(y.c), y.crew(siding.Client())} {
			if s := reader.get(wagon).Siblings; len(s) != 1 || string(s[0].Value) != "new" || s[0].Member != "quarry" || s[0].Author != "crew" {
				y.T.Errorf("a reader is shown %+v", s)
			}
		}
		if made := q.get(wagon); made.ETag != pending.ETag || made.Siblings[0].Dot != pending.Siblings[0].Dot {
			y.T.Errorf("being made changed %+v to %+v", pending, made)
		}
		q.put(wagon, "newer", pending.Context)
		y.settle()
		y.at(y.c).want(wagon, "newer")
	})
}

func TestAnOfflineWriteConflictsWithWhatItHadNotSeen(t *testing.T) {
	story(t, func(y yard) {
		q, b := y.atQuarry(), y.at(y.b)
		b.patch(stock, `{"n":10,"state":"fit","bin":1}`, "")
		y.settle()
		y.quarry.Reach()
		b.patch(stock, `{"n":{"$inc":5},"state":"stopped"}`, b.doc(stock).Context)
		q.add(-4)
		q.patch(stock, `{"n":100,"state":"scrap","bin":null}`, q.doc(stock).Context)
		q.wantDoc(stock, `{"n":100,"state":"scrap"}`)
		y.quarry.Reach(y.a)
		y.settle()
		b.wantDoc(stock, `{"n":105} /state="scrap"|"stopped"`)
		q.wantSameAs(b, held...)
		page, err := q.ScanDocsPage(q.ctx, client.Query{ConflictsOnly: true})
		if err != nil || len(page.Items) != 1 || y.quarry.Status().Conflicts != 1 {
			y.T.Errorf("the edge lists %d conflicts and counts %d: %v", len(page.Items), y.quarry.Status().Conflicts, err)
		}
	})
}

// One client does the same at a member and at an edge, with contexts and tags of any age. The edge's link comes and goes.
func TestAnEdgeAnswersAsAMemberDoes(t *testing.T) {
	for seed := range seeds(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(y yard) {
				dice := rand.New(rand.NewPCG(seed, 1))
				member, atEdge := &twin{crew: y.at(y.c), prefix: "other/"}, &twin{crew: y.atQuarry(), prefix: "wagon/"}
				oneStream := seed%2 == 0 // the edge neither moves nor restarts
				for step := range 400 {
					switch dice.IntN(60) {
					case 0:
						y.quarry.Reach()
					case 1:
						y.quarry.MoveTo(y.Members[dice.IntN(2)*int(seed%2)])
					case 2:
						if !oneStream {
							y.quarry.Restart()
						}
					case 3, 4:
						y.Rounds(dice.IntN(5))
					}
					draw := dice.Uint64()
					want := member.step(draw)
					// With several streams, an increment may be alone in its sum at the edge, which then has no need to refuse its context.
					if !oneStream && strings.HasSuffix(want, mixedSum) {
						continue
					}
					got := atEdge.step(draw)
					if y.Note("%s", want); got != want {
						y.T.Fatalf("step %d: the edge answers\n%s\nand the member\n%s", step, got, want)
					}
				}
				y.quarry.Reach(y.a, y.b)
				y.settle()
				made := &twin{crew: y.at(y.c), prefix: "wagon/"}
				if want := member.all(); atEdge.all() != want || made.all() != want {
					y.T.Errorf("the member's own writes left\n%s\nthe edge's left\n%s\nand the edge shows\n%s", want, made.all(), atEdge.all())
				}
			})
		})
	}
}

// A twin has two values and two documents under its prefix.
type twin struct {
	crew
	prefix   string
	contexts [4][]client.Context
	tags     [4]string
	ofAbsent [4][]int // the places in contexts of those that read no record
}

// mixedSum is part of the refusal of a context whose increment cannot be told from others.
const mixedSum = "went into one sum"

var twinPatches = []string{
	`{"a":%d}`, `{"b":{"x":%d}}`, `{"b":{"y":%d},"a":null}`, `{"b":%d}`, `{"n":%d}`, `{"n":{"$inc":%d}}`, `{"n":{"$inc":1},"a":"%d"}`,
	`{"b":{"x":{"$inc":%d}}}`, `{"a":{"$inc":%d}}`, `{"b":null,"n":null,"c":[%d]}`, `{"b":{},"c":%d}`, `{"km":{"$max":%d}}`, `{"km":%d}`,
}

func (w *twin) read(slot int) string {
	key := fmt.Sprint(w.prefix, slot)
	if slot < 2 {
		item := w.get(key)
		w.keep(slot, item.Context, item.ETag)
		return fmt.Sprint(slot, valuesOf(item))
	}
	doc := w.doc(key)
	w.keep(slot, doc.Context, doc.ETag)
	return fmt.Sprint(slot, describe(doc))
}

func (w *twin) keep(slot int, seen client.Context, tag string) {
	if w.contexts[slot], w.tags[slot] = append(w.contexts[slot], seen), tag; tag == "" {
		w.ofAbsent[slot] = append(w.ofAbsent[slot], len(w.contexts[slot])-1)
	}
}

func (w *twin) all() string { return w.read(0) + w.read(1) + w.read(2) + w.read(3) }

// step makes the call that a draw chooses, and describes its answer.
func (w *twin) step(draw uint64) string {
	dice := rand.New(rand.NewPCG(draw, 0))
	if dice.IntN(3) == 0 {
		return w.read(dice.IntN(4))
	}
	var ops []client.Op
	slots, text := dice.Perm(4)[:1+dice.IntN(2)], ""
	for _, slot := range slots {
		op := client.Op{Key: fmt.Sprint(w.prefix, slot), Doc: slot >= 2, Delete: dice.IntN(8) == 0}
		age := dice.IntN(4) * dice.IntN(2)
		if age < len(w.contexts[slot]) && dice.IntN(5) > 0 {
			op.Context = w.contexts[slot][len(w.contexts[slot])-1-age]
			text += fmt.Sprintf("(age %d)", age)
		}
		if op.Doc && !op.Delete {
			op.Value = fmt.Appendf(nil, twinPatches[dice.IntN(len(twinPatches))], dice.IntN(1000))
		} else if !op.Delete {
			op.Value = fmt.Append(nil, dice.IntN(1000))
		}
		if chance := dice.IntN(10); chance == 0 {
			op, text = op.IfAbsent(), text+"(if absent)"
		} else if chance == 1 && w.tags[slot] != "" {
			op, text = op.IfMatch(w.tags[slot]), text+"(if match)"
			// The tag stands in for an empty context. That of an absent key is always empty at an edge, and at a member only if it never had a value.
			if slices.Contains(w.ofAbsent[slot], len(w.contexts[slot])-1-age) {
				op.Context = ""
			}
		}
		ops, text = append(ops, op), text+fmt.Sprintf("%d:%s ", slot, op.Value)
	}
	results, err := w.Batch(w.ctx, ops)
	if refusal, ok := err.(*client.Error); ok && strings.Contains(refusal.Detail, mixedSum) {
		return text + string(refusal.Code) + mixedSum
	} else if ok {
		return text + string(refusal.Code)
	}
	w.must(err)
	for i, slot := range slots {
		text += fmt.Sprint(results[i].Siblings)
		w.contexts[slot] = append(w.contexts[slot], results[i].Context)
	}
	return text
}

func TestAnEdgeRefusesWhatItDoesNotHoldOrOffer(t *testing.T) {
	story(t, func(y yard) {
		q, a := y.atQuarry(), y.at(y.a)
		a.put("payroll/1", "secret", "")
		a.put(wagon, "worn", "")
		y.settle()
		notHeld, memberOnly := q.refused(client.ErrNotHeld), q.refused(client.ErrMemberOnly)
		notHeld(q.Get(q.ctx, "payroll/1"))
		notHeld(q.Read(q.ctx, client.Keys{Values: []string{wagon}, Docs: []string{"wagon"}}))
		notHeld(q.ScanPage(q.ctx, client.Query{Prefix: "pay"}))
		notHeld(q.Batch(q.ctx, []client.Op{{Key: "wagon/8", Value: []byte("x")}, {Key: "payroll/1", Value: []byte("x")}}))
		for event, err := range q.Watch(q.ctx, "payroll/") {
			notHeld(event, err)
		}
		memberOnly(q.Changes(q.ctx, "", "", 10))
		memberOnly(q.Digest(q.ctx, "", "", 10))
		memberOnly(q.Revocations(q.ctx))
		memberOnly(q.Backup(q.ctx, t.Output()))
		memberOnly(q.Put(q.ctx, "wagon/8", []byte("x"), "", client.Copies(2, new(int))))
		q.refused(client.ErrBadContext)(q.Put(q.ctx, wagon, []byte("x"), a.get(wagon).Context))
		q.refused(client.ErrBadContext)(a.Put(q.ctx, wagon, []byte("x"), q.get(wagon).Context))
		if all := q.contents(""); !slices.Equal(all, []string{`wagon/7 ["worn"]`}) || y.quarry.Status().Edge.Outbox != 0 {
			y.T.Errorf("the edge shows %q, with %+v", all, y.quarry.Status().Edge)
		}
	})
}

func TestATokenWorksOnlyWhereItWasMadeForAndUntilItIsRevoked(t *testing.T) {
	story(t, func(y yard) {
		a := y.at(y.a)
		with := func(site string) (*client.Client, string) {
			text, id := y.Token(token.Grant{Rights: []token.Right{token.Read}, Edge: site})
			return y.quarry.ClientWith(client.Options{Token: text}), id
		}
		for _, site := range []string{"", "siding"} {
			stranger, _ := with(site)
			a.refused(client.ErrUnauthenticated)(stranger.Get(a.ctx, wagon))
		}
		own, id := with("quarry")
		y.crew(own).want(wagon)
		a.must(y.at(y.c).RevokeToken(a.ctx, id))
		y.Rounds(10)
		y.quarry.Reach()
		y.quarry.Restart()
		a.refused(client.ErrUnauthenticated)(own.Get(a.ctx, wagon))
	})
}

func TestScansJoinTheViewAndTheOutboxPageByPage(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		y.at(y.a).fill(0, 30)
		y.settle()
		y.quarry.Reach()
		want := []string{"stock/1"}
		q.put("stock/1", "", "")
		for i := range 40 {
			if i%3 == 0 {
				_, err := q.Delete(q.ctx, numbered(i), q.get(numbered(i)).Context)
				q.must(err)
			} else if want = append(want, numbered(i)); i >= 25 {
				q.put(numbered(i), "x", "")
			}
		}
		for i, limit := range []int{1, 1, 7, 7, 100, 100} {
			var got []string
			query := client.Query{PageSize: limit, Reverse: i%2 == 1}
			for item, err := range q.Scan(q.ctx, query) {
				q.must(err)
				got = append(got, item.Key)
			}
			if !slices.Equal(got, want) {
				y.T.Errorf("%+v gives %q, want %q", query, got, want)
			}
			slices.Reverse(want)
		}
	})
}

func TestAPartialReadsContextLeavesTheOtherSiblings(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Options.MaxSiblings = 3
		y.quarry.Restart()
		q := y.atQuarry()
		for _, value := range []string{"1", "2", "3"} {
			q.put(wagon, value, "")
		}
		q.refused(client.ErrTooManySiblings)(q.Put(q.ctx, wagon, []byte("4"), ""))
		first, err := q.GetFirst(q.ctx, wagon, 2)
		q.must(err)
		q.put(wagon, "1+2", first.Context)
		y.settle()
		y.at(y.b).want(wagon, "1+2", "3")
	})
}

func TestAWatchSeesEachChangeOnceThroughRestartsAndMoves(t *testing.T) {
	story(t, func(y yard) {
		q, c := y.atQuarry(), y.at(y.c)
		events := q.watch("wagon/")
		want := func(want ...string) {
			t.Helper()
			if got := events(); !slices.Equal(got, want) {
				y.T.Fatalf("the watch saw %q, want %q", got, want)
			}
		}
		q.put(wagon, "own", "")
		q.put("stock/1", "unwatched", "")
		y.settle()
		want("wagon/7=own")
		y.quarry.Restart()
		c.replace(wagon, "theirs")
		y.settle()
		want("wagon/7=theirs")
		y.quarry.Reach()
		_, err := c.Delete(c.ctx, wagon, c.get(wagon).Context)
		c.must(err)
		y.quarry.MoveTo(y.b)
		want("wagon/7=")
		y.quarry.Reach()
		c.fill(0, 1100)
		y.quarry.MoveTo(y.a)
		want("reset")
	})
}

func TestARetryGetsTheFirstAnswerAfterAPowerCutAndANarrowing(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		take := func(n int) (client.Result, error) {
			return q.Patch(q.ctx, stock, json.RawMessage(fmt.Sprintf(`{"n":{"$inc":%d}}`, n)), "", client.IdempotencyKey("job-1"))
		}
		first, err := take(3)
		q.must(err)
		y.quarry.Restart()
		y.quarry.SetPrefixes("wagon/")
		y.Rounds(590)
		if again, err := take(3); err != nil || again != first {
			y.T.Errorf("the retry got %+v, %v; want %+v", again, err, first)
		}
		q.refused(client.ErrIdempotencyMismatch)(take(4))
		y.at(y.b).wantCount(3)
	})
}
