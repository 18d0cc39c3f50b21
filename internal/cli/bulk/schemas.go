package bulk

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"depotledger.example/depot/client"
)

// overlay returns a document with the fields of a line in place of its own. The document may be nil.
func overlay(doc, fields json.RawMessage) json.RawMessage {
	var under, over map[string]json.RawMessage
	if json.Unmarshal(doc, &under) != nil || json.Unmarshal(fields, &over) != nil || under == nil {
		return fields
	}
	for name, value := range over {
		under[name] = overlay(under[name], value)
	}
	return spell(under)
}

// asJudged returns a document as a schema sees it, with the newest value of each field that is in conflict.
func asJudged(doc client.Document) json.RawMessage {
	judged := doc.Doc
	for _, c := range doc.Conflicts {
		newest := c.Values[0]
		for _, v := range c.Values {
			if v.Time.After(newest.Time) {
				newest = v
			}
		}
		judged = overlay(judged, spell(c.Patch(newest.Value)))
	}
	return judged
}

// validate returns why the replica's schemas would refuse each of some whole documents, or nil for one that they allow.
func (im *importer) validate(ctx context.Context, docs []client.Candidate) (refusals []error, _ error) {
	if len(docs) == 0 {
		return nil, nil
	}
	findings, err := im.depot.Validate(ctx, docs...)
	if half := len(docs) / 2; errors.Is(err, client.ErrTooLarge) && half == 0 {
		return []error{err}, nil
	} else if errors.Is(err, client.ErrTooLarge) {
		first, err := im.validate(ctx, docs[:half])
		second, secondErr := im.validate(ctx, docs[half:])
		return append(first, second...), cmp.Or(err, secondErr)
	}
	refusals = make([]error, len(docs))
	for _, f := range findings {
		refusals[f.Index] = &client.Error{Code: client.ErrInvalid, Detail: f.Detail}
	}
	return refusals, err
}

// screen rejects the lines of a batch that would leave their documents invalid, and returns the others.
func (p *patcher) screen(ctx context.Context, batch []line) (valid []line, err error) {
	var docs []client.Candidate
	bytes, refused := 0, map[string]error{}
	flush := func() {
		refusals, failure := p.im.validate(ctx, docs)
		for i, why := range refusals {
			refused[docs[i].Key] = why
		}
		docs, bytes, err = nil, 0, cmp.Or(err, failure)
	}
	add := func(l line, held json.RawMessage) {
		doc := overlay(held, overlay(p.of(l.key).tried, l.value))
		if bytes+l.bytes()+len(doc) > client.MaxBatchBytes { // a short line may be for a large document
			flush()
		}
		docs, bytes = append(docs, client.Candidate{Key: l.key, Doc: doc}), bytes+l.bytes()+len(doc)
	}
	var held []line
	byKey := map[string]line{}
	for _, l := range batch {
		if p.of(l.key).etag == "" {
			add(l, nil)
		} else {
			held, byKey[l.key] = append(held, l), l
		}
	}
	if held != nil {
		if err := p.im.lookUpDocuments(ctx, held, func(doc client.Document) { add(byKey[doc.Key], asJudged(doc)) }); err != nil {
			return nil, err
		}
	}
	if flush(); err != nil {
		return nil, err
	}
	for _, l := range batch {
		if refused[l.key] == nil {
			valid = append(valid, l)
		} else if err := p.im.rejectRefused(l, refused[l.key]); err != nil {
			return nil, err
		}
	}
	return valid, nil
}

// writeValid deals with a batch that has been refused as invalid. One call finds all its bad lines, where halving it would take ten for each.
func (p *patcher) writeValid(ctx context.Context, batch []line, refusal error) error {
	valid, err := p.screen(ctx, batch)
	if err != nil || len(valid) == len(batch) {
		return cmp.Or(err, refusal)
	}
	return cmp.Or(p.writeLines(ctx, valid), errCounted)
}

// rehearse rejects the lines that a schema would refuse, and writes nothing. It returns the others, and the seeds that they need.
func (p *patcher) rehearse(ctx context.Context, lacking []line) (passed, seeds []line, err error) {
	if lacking, seeds, err = p.chooseSeeds(ctx, lacking); err != nil {
		return nil, nil, err
	}
	for _, seed := range seeds {
		p.of(seed.key).tried = seed.value
	}
	for _, batch := range batches(lacking) {
		valid, err := p.screen(ctx, batch)
		if err != nil {
			return nil, nil, err
		}
		for _, l := range valid {
			p.of(l.key).tried = overlay(p.of(l.key).tried, l.value)
		}
		passed = append(passed, valid...)
	}
	for _, l := range lacking {
		p.of(l.key).tried = nil
	}
	return passed, seeds, nil
}

// chooseSeeds returns a valid first patch for each new document that has several lines, and rejects the lines of one that has none.
// An export gives each value of a conflict its own line, so if that field is required, only the lines together are valid.
func (p *patcher) chooseSeeds(ctx context.Context, lacking []line) (rest, seeds []line, _ error) {
	byKey := map[string][]line{}
	for _, l := range lacking {
		byKey[l.key] = append(byKey[l.key], l)
	}
	keys := slices.DeleteFunc(keysOf(lacking), func(key string) bool { return len(byKey[key]) == 1 || len(p.of(key).facts) > 0 })
	var choices []client.Candidate // for each key: each line alone, and then all together
	for _, key := range keys {
		var together json.RawMessage
		for _, l := range byKey[key] {
			together, choices = overlay(together, l.value), append(choices, client.Candidate{Key: key, Doc: json.RawMessage(l.value)})
		}
		choices = append(choices, client.Candidate{Key: key, Doc: together})
	}
	refusals, err := p.im.validate(ctx, choices)
	if err != nil {
		return nil, nil, err
	}
	for _, key := range keys {
		n := 1 + len(byKey[key])
		if i := slices.Index(refusals[:n], nil); i >= 0 && i < len(byKey[key]) {
			seeds = append(seeds, byKey[key][i])
		} else if i >= 0 {
			seeds = append(seeds, line{key: key, value: choices[i].Doc.(json.RawMessage), isDoc: true, id: byKey[key][0].id})
		} else {
			for i, l := range byKey[key] {
				err = cmp.Or(err, p.im.rejectRefused(l, refusals[i]))
			}
			delete(byKey, key)
		}
		choices, refusals = choices[n:], refusals[n:]
	}
	return slices.DeleteFunc(slices.Clone(lacking), func(l line) bool { return byKey[l.key] == nil }), seeds, err
}

// writeSeeds leaves alone a document that a crew has made meanwhile. The review of its lines then plans them again.
// A line that is too large is left to be refused as any other is.
func (p *patcher) writeSeeds(ctx context.Context, seeds []line) error {
	for i := range seeds {
		seeds[i].ifAbsent, seeds[i].makesKey = true, true
	}
	switch err := p.im.sendBatch(ctx, seeds, puts(seeds)); {
	case err == nil:
		for _, seed := range seeds {
			p.of(seed.key).facts.merge(factsIn(seed.value))
			p.of(seed.key).seed = seed.value
		}
	case !unmet(err) && (!errors.Is(err, client.ErrTooLarge) || errors.Is(err, client.ErrOutcomeUnknown)):
		return err
	case len(seeds) > 1:
		return cmp.Or(p.writeSeeds(ctx, seeds[:len(seeds)/2]), p.writeSeeds(ctx, seeds[len(seeds)/2:]))
	}
	return nil
}
