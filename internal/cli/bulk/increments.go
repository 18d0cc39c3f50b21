package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

// ErrLacksIncrements refuses to import a count at a site that has yet to get an increment which went into it.
var ErrLacksIncrements = errors.New("the site lacks increments that the file's count includes, and would count them again if they came")

// awaitIncrements returns once the site has every increment that went into the chunk's counts.
// Any that came after the import would be added to a total that has it already.
// For a number that names none, as in a CSV, the site must have what most members have.
func (im *importer) awaitIncrements(ctx context.Context, chunk []line) error {
	if im.opts.AllowBehind {
		return nil
	} else if !im.confirmed.Load() && slices.ContainsFunc(chunk, line.hasBareNumber) {
		if err := im.awaitInTouch(ctx); err != nil {
			return err
		}
	}
	counted := slices.DeleteFunc(slices.Clone(chunk), func(l line) bool { return l.increments == "" })
	for giveUp := time.Now().Add(im.opts.BehindFor); len(counted) > 0; time.Sleep(behindPoll) {
		lacking, err := im.lackingIncrements(ctx, counted)
		if err != nil || len(lacking) == 0 {
			return err
		} else if !time.Now().Before(giveUp) {
			return fmt.Errorf("%s: %w", lacking[0], ErrLacksIncrements)
		}
	}
	return nil
}

// hasBareNumber reports whether a document has a number, which may be a count, and names no increments.
func (l line) hasBareNumber() bool {
	if !l.isDoc || l.increments != "" {
		return false
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(l.value)); ; {
		if token, err := decoder.ReadToken(); err != nil || token.Kind() == '0' {
			return err != io.EOF
		}
	}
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
	}
	return records.Lacking, err
}
