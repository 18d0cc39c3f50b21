package bulk

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

// The cluster cannot tell a deleted record from one that it lost or never had, so an import does not choose.
var (
	errMissing    = errors.New("an earlier run saved it, and it has since been deleted, or lost with a disk or in a restore")
	errUnanswered = errors.New("an earlier run sent it and had no answer, so it was never saved, or has since been deleted")
)

// identify gives lines their IDs, before a plan changes their values.
func (im *importer) identify(chunk []line) {
	for i := range chunk {
		if chunk[i].id = idOf(chunk[i]); !im.opts.RestoreDeleted {
			chunk[i].history = im.opts.Progress.historyOf(chunk[i].id)
		}
	}
}

func repeatsAny(chunk []line) bool {
	return slices.ContainsFunc(chunk, func(l line) bool { return l.history != neverSaved })
}

// splitDeleted takes out of some lines those of each absent key of which an earlier run saved a line, or may have.
// They take the surest history that their key has.
func splitDeleted(lines []line, absent func(key string) bool) (rest, deleted []line) {
	gone := map[string]history{}
	for _, l := range lines {
		if l.history != neverSaved && absent(l.key) && gone[l.key] != wasSaved {
			gone[l.key] = l.history
		}
	}
	if len(gone) == 0 {
		return lines, nil
	}
	for _, l := range lines {
		if gone[l.key] != neverSaved {
			l.history = gone[l.key]
			deleted = append(deleted, l)
		} else {
			rest = append(rest, l)
		}
	}
	return rest, deleted
}

// leaveDeleted leaves such lines out, and reports each, unless it was surely saved and the caller calls that deleted.
func (im *importer) leaveDeleted(lines []line) error {
	for _, l := range lines {
		why := errUnanswered
		if l.history == wasSaved && im.opts.SkipDeleted {
			im.add(Tally{Skipped: 1, Deleted: 1})
			continue
		} else if l.history == wasSaved {
			why = errMissing
		}
		im.add(Tally{InDoubt: 1})
		if err := im.rejectRefused(l, why); err != nil {
			return err
		}
	}
	return nil
}

// noteFound records that the replica has some lines already.
func (im *importer) noteFound(lines []line) error {
	if im.opts.DryRun {
		return nil
	}
	return im.opts.Progress.note(idsOf(lines))
}

func idsOf(lines []line) []lineID {
	ids := make([]lineID, len(lines))
	for i, l := range lines {
		ids[i] = l.id
	}
	return ids
}

// sendBatch sends the operations of some lines, and records them as saved if they are.
func (im *importer) sendBatch(ctx context.Context, batch []line, ops []client.Op, opts ...client.WriteOption) error {
	f := flightOf(batch)
	name, err := im.opts.Progress.depart(f)
	if err != nil {
		return err
	}
	if _, err = im.depot.Batch(ctx, ops, opts...); errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	} else if failed := im.opts.Progress.arrive(name, f, err == nil); failed != nil {
		return failed
	}
	return err
}

func flightOf(batch []line) flight {
	f, fields := flight{Lines: idsOf(batch)}, map[string]bool{}
	var decoder jsontext.Decoder
	for _, l := range batch {
		if l.makesKey && l.isDoc {
			f.Docs = append(f.Docs, l.key)
			addFields(fields, &decoder, l.value)
		} else if l.makesKey {
			f.Values = append(f.Values, l.key)
		}
	}
	f.Fields = slices.Collect(maps.Keys(fields))
	return f
}

// addFields adds to a set the top-level names of an object that has been checked.
func addFields(names map[string]bool, decoder *jsontext.Decoder, object []byte) {
	decoder.Reset(bytes.NewBuffer(object), jsontext.AllowDuplicateNames(true))
	for _, err := decoder.ReadToken(); err == nil && decoder.PeekKind() == '"'; err = decoder.SkipValue() {
		if name, err := decoder.ReadToken(); err == nil {
			names[name.String()] = true
		}
	}
}

// mayHaveLanded reports whether the cluster has a trace of a batch of an earlier run. A batch is atomic, so one that
// landed left a value at each key that it made, and its fields in each document. A trace proves nothing, since a crew
// or another file may have left it. A batch that made no key cannot be checked.
func (im *importer) mayHaveLanded(ctx context.Context, f flight) (trace bool, err error) {
	linesOf := func(keys []string) (lines []line) {
		for _, key := range keys {
			lines = append(lines, line{key: key})
		}
		return lines
	}
	if len(f.Values) > 0 {
		err = im.lookUpValues(ctx, linesOf(f.Values), func(item client.Item) { trace = trace || len(item.Siblings) > 0 })
		return trace, err
	} else if len(f.Docs) == 0 {
		return true, nil
	}
	var decoder jsontext.Decoder
	err = im.lookUpDocuments(ctx, linesOf(f.Docs), func(doc client.Document) {
		if trace || !doc.Exists() {
			return
		}
		has := map[string]bool{}
		addFields(has, &decoder, doc.Doc)
		hidesFields := doc.Partial || len(doc.Conflicts) > 0
		trace = len(f.Fields) == 0 || hidesFields || slices.ContainsFunc(f.Fields, func(name string) bool { return has[name] })
	})
	return trace, err
}
