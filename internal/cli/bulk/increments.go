package bulk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"depotledger.example/depot/client"
)

// scanWithIncrements does without them at a site of release 2.0, which cannot name them.
func scanWithIncrements(ctx context.Context, depot *client.Client, q client.Query) iter.Seq2[client.Document, error] {
	return func(yield func(client.Document, error) bool) {
		named, first := q, true
		named.Increments = true
		for doc, err := range depot.ScanDocs(ctx, named) {
			if first && errors.Is(err, client.ErrBadRequest) {
				depot.ScanDocs(ctx, q)(yield)
				return
			} else if first = false; !yield(doc, err) {
				return
			}
		}
	}
}

// awaitIncrements returns once the site has every increment that went into the chunk's counts.
// Any that came after the import would be added to a total that has it already.
func (im *importer) awaitIncrements(ctx context.Context, chunk []line) error {
	if im.opts.DryRun || im.opts.AllowBehind {
		return nil
	}
	counted := slices.DeleteFunc(slices.Clone(chunk), func(l line) bool { return l.increments == "" })
	for giveUp := time.Now().Add(im.opts.BehindFor); len(counted) > 0; time.Sleep(behindPoll) {
		lacking, err := im.lackingIncrements(ctx, counted)
		if err != nil || len(lacking) == 0 {
			return err
		} else if !time.Now().Before(giveUp) {
			return fmt.Errorf("the counts of %s have increments that have not come here: %w", lacking[0], ErrBehind)
		}
	}
	return nil
}

// lackingIncrements halves a read that is too large.
func (im *importer) lackingIncrements(ctx context.Context, lines []line) (keys []string, _ error) {
	var asked client.Keys
	for _, l := range lines {
		asked.Docs, asked.Increments = append(asked.Docs, l.key), append(asked.Increments, l.increments)
	}
	records, err := im.depot.Read(ctx, asked)
	if half := len(lines) / 2; half > 0 && errors.Is(err, client.ErrTooLarge) {
		if keys, err := im.lackingIncrements(ctx, lines[:half]); err != nil || len(keys) > 0 {
			return keys, err
		}
		return im.lackingIncrements(ctx, lines[half:])
	} else if errors.Is(err, client.ErrBadRequest) { // release 2.0 says only whether it is behind
		return nil, nil
	}
	return records.Lacking, err
}
