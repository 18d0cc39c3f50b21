package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"time"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
)

const (
	historyPath = "/v1/history"
	// atParameter makes a read of one key a read of its past.
	atParameter = "at"
	// askersMax bounds the calls that are waiting for an archive. They hold no place of the other reads, since that
	// may take seconds.
	askersMax = 16
)

var historyTerms = terms{keyParameter, "prefix", "author", "since", "until", "after", "limit", "include"}

// moment returns the time in a parameter, and whether there is one.
func (q *query) moment(name string) (_ time.Time, given bool) {
	if !q.values.Has(name) {
		return time.Time{}, false
	}
	t, err := time.Parse(time.RFC3339, q.values.Get(name))
	if err != nil {
		q.fail(badRequest.with("%s must be a time such as 2027-01-05T12:00:00Z; in a query, spell a + as %%2B", name))
	}
	return t, true
}

// askArchive calls ask, unless too many calls are doing so.
func (c *call) askArchive(ask func(context.Context, *archive.Service) (archive.Answer, error)) (archive.Answer, error) {
	after, err := c.session()
	if err != nil {
		return archive.Answer{}, err
	}
	archives, err := c.node.Archives(after)
	if err != nil {
		return archive.Answer{}, err
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), nodePatience)
	defer cancel()
	if c.askers.Acquire(ctx, 1) != nil {
		return archive.Answer{}, errTooManyReads
	}
	defer c.askers.Release(1)
	var answer archive.Answer
	c.pace.Wait(func() { answer, err = ask(ctx, archives) })
	if errors.Is(err, archive.ErrUnreachable) || errors.Is(err, history.ErrNoBaseYet) {
		return answer, archiveUnreachable.with("%v", err) // which says why for each archive, and names no file
	} else if err == nil {
		c.setPresentSession() // by which a client knows a member's answer from a proxy's
	}
	return answer, err
}

func (c *call) history() error {
	q := c.query()
	want := history.Query{Until: table.Never, Limit: q.limit(scanLimitDefault, scanLimitMax),
		Diffs: q.values.Has("include")}
	var outside error
	if want.Exact = q.values.Has(keyParameter); want.Exact && q.values.Has("prefix") {
		return badRequest.with("give a key or a prefix, and not both")
	} else if want.Exact {
		want.Keys = keyset.Set{q.values.Get(keyParameter)}
		outside = c.checkKey(want.Keys[0], token.Read)
	} else {
		var stem string
		if stem, want.Keys, outside = c.narrow(q.key("prefix")); want.Keys == nil {
			want.Keys = keyset.Set{stem}
		}
	}
	if want.Diffs && q.values.Get("include") != "diff" {
		q.fail(badRequest.with(`include must be "diff"`))
	}
	if q.values.Has("author") {
		want.Author = new(q.key("author"))
	}
	if since, given := q.moment("since"); given {
		want.Since = table.StartOf(since)
	}
	if until, given := q.moment("until"); given {
		want.Until = table.EndOf(until)
	}
	if want.Since > want.Until {
		q.fail(badRequest.with("since is later than until"))
	}
	var from causal.MemberID
	if text := q.values.Get("after"); text != "" {
		from, want.After = parseHistoryCursor(q, text)
	}
	if err := cmp.Or(q.err, outside); err != nil {
		return err
	}
	answer, err := c.askArchive(func(ctx context.Context, s *archive.Service) (archive.Answer, error) {
		return s.List(ctx, want, from)
	})
	if err != nil {
		return err
	} else if err := c.holdPage(answer.Page.Memory()); err != nil {
		return err
	}
	a, edits := c.begin(http.StatusOK, jsonType), answer.Page.Edits
	a.raw(`{"changes":`).list(len(edits), func(i int) { a.pastChange(&edits[i]) })
	if answer.Page.Next.Key != "" {
		a.raw(`,"next":`).quote(historyCursor(answer.Archive, answer.Page.Next))
	}
	a.limits(&answer, c.node)
	a.raw("}\n").end()
	return nil
}

// historyCursor needs no signature, since it grants nothing.
func historyCursor(from causal.MemberID, p table.Position) string {
	b := codec.AppendUint(codec.AppendBytes(codec.AppendUint(nil, from), p.Key), p.Time)
	return base64.RawURLEncoding.EncodeToString(p.Dot.AppendOptional(b))
}

func parseHistoryCursor(q *query, text string) (from causal.MemberID, p table.Position) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := codec.NewReader(b)
	from = causal.ReadMember(r)
	p = table.Position{Key: string(r.Bytes()), Time: table.Time(r.Uint()), Dot: causal.ReadOptionalDot(r)}
	if err != nil || r.Done() != nil {
		q.fail(badRequest.with("after must be the next of an earlier answer"))
	}
	return from, p
}

func (a *answer) time(name string, t time.Time) {
	a.buf = append(appendTime(a.raw(`,"`).raw(name).raw(`":"`).buf, t), '"')
}

// pastChange writes a change as the feed does, with what only an archive knows.
func (a *answer) pastChange(e *history.Edit) {
	fed := replica.FeedEdit{Key: e.Key, Version: e.Version, Batch: e.Batch}
	a.changeMembers(&fed)
	if e.Stamp != e.Time {
		a.time("stamp", table.OfStamp(e.Stamp).UTC())
	}
	if dot := e.Dot.String(); dot != string(fed.AppendID(nil)) {
		a.raw(`,"entered_as":`).quote(dot)
	}
	a.raw(`,"replaces":`).list(len(e.Replaces), func(i int) { a.quote(e.Replaces[i].String()) })
	if e.Lost {
		a.raw(`,"lost":true`)
	}
	if e.Diff != nil {
		a.diff(e.Diff)
	}
	a.raw("}")
}

func (a *answer) diff(diff []history.Difference) {
	a.raw(`,"diff":`).list(len(diff), func(i int) {
		a.raw(`{"path":`).quote(diff[i].Path).jsonList("before", diff[i].Before).jsonList("after", diff[i].After).raw("}")
	})
}

// jsonList writes some values as one more member of an object.
func (a *answer) jsonList(name string, values [][]byte) *answer {
	a.raw(`,"`).raw(name).raw(`":`).list(len(values), func(i int) { a.json(values[i]) })
	return a
}

// limits writes the members that say what an archive's answer may lack.
func (a *answer) limits(from *archive.Answer, n Node) {
	l := from.Limits()
	a.raw(`,"archive":`).quote(n.MemberName(from.Archive)).time("begins", l.Begins.UTC())
	if l.Prefixes != nil {
		a.raw(`,"prefixes":`).list(len(l.Prefixes), func(i int) { a.quote(l.Prefixes[i]) })
	}
	a.raw(`,"gaps":`).list(len(l.Gaps), func(i int) {
		gap := &l.Gaps[i]
		a.raw(`{"member":`).quote(n.MemberName(gap.Origin.Member()))
		a.buf = strconv.AppendUint(a.raw(`,"edits":`).buf, gap.Through-gap.After, 10)
		a.raw(`,"first":`).quote(causal.Dot{Origin: gap.Origin, Counter: gap.After + 1}.String())
		if gap.Since > 0 {
			a.time("since", gap.Since.UTC())
		}
		if gap.Until != table.Never {
			a.time("until", gap.Until.UTC())
		}
		a.raw("}")
	})
	if l.MoreGaps > 0 {
		a.raw(`,"more_gaps":`).raw(strconv.Itoa(l.MoreGaps))
	}
	a.raw(`,"awaited":`).list(len(from.Awaited), func(i int) { a.quote(n.MemberName(from.Awaited[i])) })
	if from.Behind {
		a.raw(`,"behind":true`)
	}
}

// getPast is get for a key as it was at some time. What it shows cannot be written over, so it has no context or tag.
func (c *call) getPast() error {
	q, key := c.query(), c.space.stored(c.subject)
	at, _ := q.moment(atParameter)
	most, sources := q.limit(0, siblingLimitMax), q.flag("sources")
	if c.node == nil {
		return needsMember("a read of the past")
	} else if err := cmp.Or(c.checkKey(c.subject, token.Read), q.err); err != nil {
		return err
	}
	answer, err := c.askArchive(func(ctx context.Context, s *archive.Service) (archive.Answer, error) {
		return s.At(ctx, key, at)
	})
	if err != nil {
		return err
	}
	item, err := c.pastItem(key, answer.Past.Record, sources)
	if err != nil {
		return err
	} else if err := c.holdAnswer(len(answer.Past.Record) + item.Memory()); err != nil {
		return err
	}
	status := http.StatusOK
	if !item.Exists() {
		status = http.StatusNotFound
	}
	a := c.begin(status, jsonType)
	if a.raw(`{"key":`).quote(c.subject); document.IsKey(key) {
		a.document(item.Document)
	} else {
		shown := item.Siblings[:min(len(item.Siblings), cmp.Or(most, len(item.Siblings)))]
		a.raw(`,"siblings":`).list(len(shown), func(i int) { a.sibling(key, &shown[i]) })
		if len(shown) < len(item.Siblings) {
			a.raw(`,"partial":true`)
		}
	}
	a.limits(&answer, c.node)
	a.raw("}\n").end()
	return nil
}

func (c *call) pastItem(key string, encoded []byte, sources bool) (replica.Item, error) {
	var record causal.Change
	if err := record.Parse(encoded); err != nil {
		return replica.Item{}, err
	} else if !c.reads.Enter(c.r.Context(), 1) {
		return replica.Item{}, errTooManyReads
	}
	defer c.reads.Leave(1)
	ctx := c.r.Context()
	if sources {
		ctx = document.WithSources(ctx)
	}
	return kv.DetachedItem(ctx, key, record.Record())
}
