package kv

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/system/dictionary"
)

// A patch's text says little of what it costs: it names an object once, and a draft spells out the whole path of each field inside.
const (
	// draftedBytesMax keeps a batch, with any plain values, within what a link carries.
	draftedBytesMax = 16 << 20
	// lockedWorkMax is some tens of milliseconds of drafting, for which every other key waits.
	lockedWorkMax = 8 << 20
)

// errLongDraft says that a request must begin again, and draft its patches before it takes the write lock.
var errLongDraft = errors.New("its patches take too long to draft")

// A prepared write is an op's edit as far as that can be made without its counter, or why it is refused.
type prepared struct {
	edit     causal.Edit // without its key and value
	thinned  []causal.VersionCut
	answer   func(causal.Dot) causal.Answer
	origin   causal.Origin // that it must be made under
	siblings int           // as in a Result
	cost     draftCost
	refusal  error
}

// A draftCost is about how many bytes some edits take, and how much memory drafting them went through.
type draftCost struct{ bytes, work int }

func (c *draftCost) add(bytes int) error {
	if c.bytes += bytes; c.bytes > draftedBytesMax {
		return fmt.Errorf("%w: with their whole paths, and all that they replace, these writes are over %d bytes; "+
			"send fewer at once, or remove a document's counters a few at a time", document.ErrTooLarge, draftedBytesMax)
	}
	return nil
}

// draft makes a request's encoded batch this origin's next edits, and returns their answers. It is an engine.Write's Draft.
func (db *DB) draft(b *causal.Batch, req Request, held lookahead[shape], frontier *causal.Frontier) ([]answer, error) {
	members := db.members.Roster()
	if err := checkRevoked(members, req.Ops); err != nil {
		return nil, err
	}
	answers := make([]answer, len(req.Ops))
	var cost draftCost
	for i, op := range req.Ops {
		p, err := db.prepare(op, held.records[i], frontier, b.First.Origin, &cost)
		if err != nil {
			return nil, err
		} else if p.refusal == nil && p.origin != b.First.Origin {
			return nil, errRecordChanged
		} else if err := errors.Join(p.refusal, cost.add(p.cost.bytes)); err != nil {
			return nil, fmt.Errorf("%q: %w", ClientKey(op.Key), err)
		}
		p.edit.Key, p.edit.Value = op.Key, b.Edits[i].Value
		p.edit.Contested = p.edit.Contested || req.Behind
		b.Edits[i], answers[i] = p.edit, answer{p.answer(b.Dot(i)), p.siblings}
		if held.records[i].prepared != nil { // such a draft outlives a peer's edit of its record
			db.sealTermsAsOf(&b.Edits[i], held.at, frontier)
		} else {
			db.sealTerms(&b.Edits[i], frontier)
		}
		if e := &b.Edits[i]; !e.Versionless { // a draft knows what the version inherits, and not who writes it
			e.Cite(causal.Byline{Name: req.Author}, req.cited[i].With(causal.CitationsIn([]byte(e.Author))))
		}
		if op.implied { // a retry will not have that context
			answers[i].Answer = causal.Answer{Context: answers[i].To(op.Context), Whole: true}
		}
		answers[i].Epoch, answers[i].Witnesses = members.Epoch(), db.eng.Witnesses()
		written := causal.Context{Seen: answers[i].Seen, Needs: answers[i].Needs, Mark: causal.Head{Dot: b.Last()}}
		if !answers[i].Whole {
			written.Seen = written.Seen.Union(op.Context.Seen)
		}
		for _, cited := range causal.CitationsIn([]byte(b.Edits[i].Author)) { // the answer still covers what those name
			written.Branches = append(written.Branches, cited.Head)
		}
		written.Branches = append(written.Branches, answers[i].Branches...)
		answers[i].Provenance = db.eng.Provenance(&written, op.Context.Branches)
		if i > 0 { // the retry's record has it once, in the first answer
			answers[i].Began = 0
		}
	}
	return answers, nil
}

// prepare drafts an op with the write lock, unless that has been done without.
func (db *DB) prepare(op Op, held shape, f *causal.Frontier, origin causal.Origin, cost *draftCost) (p *prepared, err error) {
	switch {
	case held.prepared != nil:
		return held.prepared, nil
	case held.ahead != nil && held.ahead.origin == origin:
		return held.ahead, nil
	case !document.IsKey(op.Key):
		if held, err = db.shapes.regain(op.Key, held); err != nil {
			return nil, err
		}
		return db.prepareValue(op, &held.heads.Header, held.versions, f, origin), nil
	case cost.work > lockedWorkMax:
		return nil, errLongDraft
	}
	if p, err = db.documents.prepareSmall(op, held.document, f, origin); err == nil {
		cost.work += p.cost.work
	}
	return p, err
}

// prepareValue drafts a put or a delete of a plain value, whose record has these versions, each with its length.
func (db *DB) prepareValue(op Op, h *causal.Header, versions iter.Seq2[*causal.Version, int], f *causal.Frontier, origin causal.Origin) *prepared {
	p := &prepared{origin: origin, edit: causal.Edit{Tombstone: op.Delete}}
	draft, err := causal.NewDraft(op.Context, h, f, origin)
	if p.refusal = err; err != nil {
		return p
	}
	var kept, replaced share
	for v, length := range versions {
		switch dropped := draft.Replace(v); {
		case v.Tombstone:
		case dropped:
			replaced.add(v.Dot, length, db.self)
		default:
			kept.add(v.Dot, length, db.self)
		}
	}
	if p.refusal = draft.Err(); p.refusal != nil {
		return p
	}
	written := draft.FinishValue(&p.edit)
	p.answer = func(dot causal.Dot) causal.Answer { return written.At(dot, true, causal.Tally{}) }
	p.edit.Contested = kept.all.siblings > 0 || replaced.all.siblings > 1
	if p.cost.bytes = causal.AwaitedBytes * len(p.edit.Awaits); len(p.edit.Bans) > 0 {
		p.cost.bytes += len(p.edit.Bans.Append(nil))
	}
	if !op.Delete {
		if p.siblings = int(kept.all.siblings) + 1; db.overfills(len(op.Value), kept, replaced) {
			p.refusal = ErrTooManySiblings
			if seal.IsKey(op.Key) {
				p.refusal = errTooManySeals
			}
		}
	}
	return p
}

// encode returns a request's batch, as far as that can be made without the write lock.
func encode(e *dictionary.Encoder, req Request, pace *budget.Pace) (causal.Batch, error) {
	if len(req.Author) > causal.AuthorBytesMax {
		return causal.Batch{}, fmt.Errorf("an author's name may have %d bytes at most", causal.AuthorBytesMax)
	}
	b := causal.Batch{Needs: e.Needs, Author: []byte(req.Author), Edits: make([]causal.Edit, len(req.Ops))}
	var scratch []byte // several times as long as an envelope
	for i, op := range req.Ops {
		if i > 0 {
			pace.Yield()
		}
		switch b.Edits[i] = (causal.Edit{Key: op.Key, Tombstone: op.Delete}); {
		case op.Delete:
		case roster.Reserved(op.Key): // text, which must be readable before any dictionary is
			b.Edits[i].Value = op.Value
		case i == len(req.Ops)-1:
			b.Edits[i].Value = e.Append(scratch[:0], op.Value)
		default:
			scratch = e.Append(scratch[:0], op.Value)
			b.Edits[i].Value = bytes.Clone(scratch)
		}
	}
	return b, nil
}
