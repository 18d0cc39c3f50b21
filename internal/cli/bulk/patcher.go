package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/client"
)

// triesMax is how often a line is sent, or planned, before its document is taken to be too busy to import into.
const triesMax = 20

var errBusy = fmt.Errorf("the document kept changing while it was imported: %w", client.ErrPreconditionFailed)

// A patcher carries out one plan for some lines of documents. Each patch is conditional on a read which showed
// what the plan assumed. So a crew's edit since the lookup is never missed: its lines are planned again.
type patcher struct {
	im        *importer
	contested map[string]bool // the keys that have been counted as conflicts
	earlier   int             // plans that these lines have had
	expected  map[string]*expectation
	contexts  map[string]client.Context // of the empty patches
}

// An expectation is what a plan assumes of one document.
type expectation struct {
	refusal  error  // that any patch of it would get
	facts    facts  // those that were looked up, and those that have been written since
	etag     string // from the last read
	outdated bool   // it may have been written since
	tried    []byte // the fields that a rehearsal would have written so far
	seed     []byte // the patch that began it, until a line has been counted for that
}

func (im *importer) newPatcher(contested map[string]bool, earlier int) *patcher {
	return &patcher{im, contested, earlier, map[string]*expectation{}, map[string]client.Context{}}
}

func (p *patcher) expect(doc client.Document, held facts) {
	p.expected[doc.Key] = &expectation{facts: maps.Clone(held), etag: doc.ETag}
	if doc.Sealed {
		p.expected[doc.Key].refusal = errSealed
	}
}

func (p *patcher) of(key string) *expectation {
	if p.expected[key] == nil {
		p.expected[key] = &expectation{facts: facts{}}
	}
	return p.expected[key]
}

// write writes the empty patches, and then each lacking line, with the context of its key's empty patch if it has one.
// An empty patch would outlive a line that is refused, so the lines are screened first.
func (p *patcher) write(ctx context.Context, lacking, empty []line) error {
	lacking, err := p.rejectRefused(lacking)
	if err != nil {
		return err
	} else if len(empty) == 0 && !p.im.opts.DryRun {
		return p.writeLines(ctx, lacking)
	}
	lacking, seeds, err := p.rehearse(ctx, lacking)
	if err != nil {
		return err
	}
	for _, l := range lacking {
		if l.contests && !p.contested[l.key] {
			p.contested[l.key] = true
			p.im.add(Tally{Conflicts: 1})
		}
	}
	if p.im.opts.DryRun {
		p.im.add(Tally{Imported: int64(len(lacking))})
		return nil
	}
	keys := keysOf(lacking)
	rejected := func(l line) bool { _, kept := slices.BinarySearch(keys, l.key); return !kept }
	for _, batch := range batches(slices.DeleteFunc(seeds, rejected)) {
		if err := p.writeSeeds(ctx, batch); err != nil {
			return err
		}
	}
	lacking = slices.DeleteFunc(lacking, p.wasSeed)
	for _, batch := range batches(slices.DeleteFunc(empty, rejected)) {
		if err := p.writeEmpty(ctx, batch); err != nil {
			return err
		}
	}
	if lacking, err = p.rejectRefused(lacking); err != nil {
		return err
	}
	return p.writeLines(ctx, lacking)
}

var errSealed = &client.Error{Code: client.ErrSealed, Detail: "the document is sealed"}

// rejectRefused rejects the lines of sealed and overdue documents, and returns the others.
func (p *patcher) rejectRefused(lines []line) (others []line, err error) {
	for _, l := range lines {
		if refusal := p.of(l.key).refusal; refusal != nil {
			err = cmp.Or(err, p.im.rejectRefused(l, refusal))
		} else {
			others = append(others, l)
		}
	}
	return others, err
}

// wasSeed reports whether a line has been written as its document's first patch, and if so counts it.
func (p *patcher) wasSeed(l line) bool {
	e := p.of(l.key)
	if !bytes.Equal(e.seed, l.value) {
		return false
	}
	e.seed = nil
	p.im.add(Tally{Imported: 1})
	return true
}

// writeEmpty makes no document, since the import may stop there. The lines of one that has been deleted or sealed meanwhile are planned again.
func (p *patcher) writeEmpty(ctx context.Context, batch []line) error {
	ops := puts(batch)
	for i := range ops {
		ops[i], p.of(ops[i].Key).outdated = ops[i].IfMatch("*"), true
	}
	results, err := p.im.depot.Batch(ctx, ops)
	for i, result := range results {
		p.contexts[batch[i].key] = result.Context
	}
	if half := len(batch) / 2; !unmet(err) && !sealed(err) && !overdue(err) {
		return err
	} else if half > 0 {
		return cmp.Or(p.writeEmpty(ctx, batch[:half]), p.writeEmpty(ctx, batch[half:]))
	} else if overdue(err) {
		p.of(batch[0].key).refusal = err
	}
	return nil
}

func (p *patcher) writeLines(ctx context.Context, lines []line) error {
	return p.im.writeAll(batches(lines), func(batch []line) error { return p.writeBatch(ctx, batch) })
}

// writeBatch gives up soon on a batch of several lines, which is then halved, so that a busy document holds up no other.
func (p *patcher) writeBatch(ctx context.Context, batch []line) error {
	for try := 0; try < 2 || try < triesMax && len(batch) == 1; try++ {
		sound, upset, err := p.review(ctx, batch)
		switch {
		case err != nil:
			return err
		case len(upset) > 0 && p.earlier == triesMax:
			return errBusy
		case len(upset) > 0:
			if err := p.writeLines(ctx, sound); err != nil {
				return err
			}
			return cmp.Or(p.im.newPatcher(p.contested, p.earlier+1).merge(ctx, upset), errCounted)
		}
		if err = p.send(ctx, batch); invalid(err) && len(batch) > 1 {
			return p.writeValid(ctx, batch, err)
		} else if !unmet(err) {
			return err
		}
	}
	return errBusy
}

// unmet reports whether a write is known not to have been made, because of a condition.
func unmet(err error) bool {
	return errors.Is(err, client.ErrPreconditionFailed) && !errors.Is(err, client.ErrOutcomeUnknown)
}

// invalid reports whether a write is known not to have been made, because of a schema.
func invalid(err error) bool {
	return errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrOutcomeUnknown)
}

// sealed is the same for a seal.
func sealed(err error) bool {
	return errors.Is(err, client.ErrSealed) && !errors.Is(err, client.ErrOutcomeUnknown)
}

// overdue is the same for an expiry.
func overdue(err error) bool {
	return errors.Is(err, client.ErrOverdue) && !errors.Is(err, client.ErrOutcomeUnknown)
}

func (p *patcher) send(ctx context.Context, batch []line) error {
	ops := puts(batch)
	for i, op := range ops {
		op.Context = p.contexts[op.Key]
		if e := p.of(op.Key); op.Context != "" {
			ops[i] = op.IfMatch(e.etag)
		} else { // a tag with no context would replace what it matched
			ops[i], batch[i].makesKey = op.IfAbsent(), true
		}
	}
	err := p.im.sendBatch(ctx, batch, ops)
	for _, l := range batch {
		e := p.of(l.key)
		if e.outdated = !invalid(err); err == nil {
			e.facts.merge(l.fields)
		}
	}
	return err
}

// review reads the outdated documents again, and parts the lines whose plan still holds from the others.
func (p *patcher) review(ctx context.Context, batch []line) (sound, upset []line, err error) {
	outdated := slices.DeleteFunc(slices.Clone(batch), func(l line) bool { return !p.of(l.key).outdated })
	lines, isUpset := map[string]line{}, map[string]bool{}
	for _, l := range outdated {
		lines[l.key] = l
	}
	if len(outdated) == 0 {
		return batch, nil, nil
	}
	err = p.im.lookUpDocuments(ctx, outdated, func(doc client.Document) {
		isUpset[doc.Key] = !p.holds(lines[doc.Key], doc)
		p.of(doc.Key).etag, p.of(doc.Key).outdated = doc.ETag, isUpset[doc.Key]
	})
	for _, l := range batch {
		if isUpset[l.key] {
			upset = append(upset, l)
		} else {
			sound = append(sound, l)
		}
	}
	return sound, upset, err
}

// holds reports whether the plan for a line suits its document as that is now.
// Only the line's own fields matter, unless any edit is a reason to skip it.
func (p *patcher) holds(l line, doc client.Document) bool {
	if p.contexts[l.key] == "" {
		return !doc.Exists() && len(p.of(l.key).facts) == 0
	} else if !doc.Exists() {
		return false
	}
	now, assumed := factsOf(doc), p.of(l.key).facts
	if !p.im.opts.SkipExisting {
		now, assumed = now.only(l.fields), assumed.only(l.fields)
	}
	return now.has(assumed) && assumed.has(now)
}

// only returns f's values for the fields that other has.
func (f facts) only(other facts) facts {
	some := facts{}
	for field := range other {
		some[field] = f[field]
	}
	return some
}
