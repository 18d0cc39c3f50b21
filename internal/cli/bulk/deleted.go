package bulk

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/client"
)

var errDeletedSince = errors.New("an earlier import of this file saved it, and it has been deleted since. " +
	"Give --skip-existing to leave such records deleted, or --restore-deleted to bring them back")

// identify gives lines their IDs, before a plan changes their values.
func (im *importer) identify(chunk []line) {
	for i := range chunk {
		chunk[i].id = idOf(chunk[i])
		chunk[i].repeats = !im.opts.RestoreDeleted && im.opts.Progress.had(chunk[i].id)
	}
}

func repeatsAny(chunk []line) bool {
	return slices.ContainsFunc(chunk, func(l line) bool { return l.repeats })
}

// splitDeleted takes out of some lines those whose keys have been deleted since an earlier run saved one of them.
func splitDeleted(lines []line, absent func(key string) bool) (rest, deleted []line) {
	gone := map[string]bool{}
	for _, l := range lines {
		if l.repeats && absent(l.key) {
			gone[l.key] = true
		}
	}
	if len(gone) == 0 {
		return lines, nil
	}
	for _, l := range lines {
		if gone[l.key] {
			deleted = append(deleted, l)
		} else {
			rest = append(rest, l)
		}
	}
	return rest, deleted
}

// leaveDeleted deals with such lines. The caller may have meant them to come back, unless it respects crews' edits.
func (im *importer) leaveDeleted(lines []line) error {
	if im.opts.SkipExisting {
		im.add(Tally{Skipped: int64(len(lines)), Deleted: int64(len(lines))})
		return nil
	}
	for _, l := range lines {
		if err := im.rejectRefused(l, errDeletedSince); err != nil {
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
	return im.opts.Progress.note(flightOf(lines).Lines)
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

func flightOf(batch []line) (f flight) {
	for _, l := range batch {
		f.Lines = append(f.Lines, l.id)
		if l.makesKey && l.isDoc {
			f.Docs = append(f.Docs, l.key)
		} else if l.makesKey {
			f.Values = append(f.Values, l.key)
		}
	}
	return f
}

// landed reports whether a batch of an earlier run was saved.
func (im *importer) landed(ctx context.Context, f flight) (found bool, err error) {
	linesOf := func(keys []string) (lines []line) {
		for _, key := range keys {
			lines = append(lines, line{key: key})
		}
		return lines
	}
	if len(f.Docs) > 0 {
		err = im.lookUpDocuments(ctx, linesOf(f.Docs), func(doc client.Document) { found = found || doc.Exists() })
	} else if len(f.Values) > 0 {
		err = im.lookUpValues(ctx, linesOf(f.Values), func(item client.Item) { found = found || len(item.Siblings) > 0 })
	}
	return found, err
}
