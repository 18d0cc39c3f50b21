package salvage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/view/index"
)

// A salvage never allows more than the cluster did, since a later change to a role, an issuer, a block or a schema
// may have been lost for good. So it writes a folder's version of one beside the cluster's, and replaces nothing:
// concurrent versions allow only what each of them does.

// isSalvaged reports whether a key is a client's, or a declaration's.
func isSalvaged(key string) bool {
	return !roster.Reserved(key) || strings.HasPrefix(key, declared.Prefix) || strings.HasPrefix(key, index.DeclarationPrefix)
}

// enterDeclarations goes through those that the replica or any folder has. One that only the replica has may have been deleted in a folder.
func (r *run) enterDeclarations() error {
	if err := r.enterUnder(declared.Prefix, (*record).declarationEdits); err != nil {
		return err
	}
	return r.enterUnder(index.DeclarationPrefix, (*record).indexEdits)
}

// A drafter returns the edits of one reserved key.
type drafter func(*record, *held) ([]causal.Edit, error)

func (r *run) enterUnder(prefix string, draft drafter) (err error) {
	readers, err := newReaders(r.folders, prefix)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, readers.close()) }()
	for from := prefix; ; {
		var next []string
		err := r.Replica.Records(from, func(records *store.Records, _ *causal.Frontier) error {
			if records.Valid() {
				next = append(next, strings.Clone(records.Key()))
			}
			return records.Err()
		})
		if err != nil {
			return err
		}
		for _, rd := range readers {
			next = rd.appendKeys(next)
		}
		if len(next) == 0 || !strings.HasPrefix(slices.Min(next), prefix) {
			return nil
		}
		key := slices.Min(next)
		from = key + "\x00"
		if err := errors.Join(r.enterDeclaration(key, readers, draft), r.pause()); err != nil {
			return fmt.Errorf("salvage %s: %w", key[len(prefix):], err)
		}
	}
}

func (r *run) enterDeclaration(key string, readers readers, draft drafter) error {
	k := &record{run: r, key: key}
	defer k.close()
	var edits []causal.Edit
	err := r.Replica.Records(key, func(records *store.Records, at *causal.Frontier) error {
		var stored store.Record
		if records.Valid() && records.Key() == key {
			stored = records.Peek()
		}
		mine, err := k.read(readers, stored, at)
		if err == nil {
			edits, err = draft(k, mine)
		}
		return err
	})
	if err != nil || len(edits) == 0 {
		return err
	} else if r.report.Written++; r.DryRun {
		return nil
	}
	return r.Replica.Amend(r.ctx, edits, r.checkClaims)
}

// declarationEdits returns those that write the versions which the replica lacks, unless they could grant something.
// It tells the operator what is left to settle.
func (k *record) declarationEdits(mine *held) ([]causal.Edit, error) {
	edits, err := k.lackedDeclarations(mine)
	if err != nil || len(edits) == 0 {
		return nil, err
	}
	kind, name := declared.SplitKey(k.key)
	switch live := slices.IndexFunc(edits, func(e causal.Edit) bool { return string(e.Value) != declared.Deletion }); {
	case len(mine.Siblings()) > 0 && kind == declared.Blocks: // whose name is a hash
		block, err := k.load(mine.Siblings()[0], mine.stored)
		if err != nil {
			return nil, err
		} else if live >= 0 {
			block = edits[live].Value
		}
		k.warn("the folders and the cluster disagree about the block %s, so it holds: lift it again if it should not", block)
	case len(mine.Siblings()) > 0:
		k.warn("%s/%s is different in the folders, so it allows only what every version does: check it, and declare it again", kind, name)
	case live < 0:
		return nil, nil
	case kind.Grants() || edits[live].Bans == nil && k.givenUp(): // the cluster has had that version, and may have deleted it since
		k.warn("%s/%s is only in the folders, and was left out: declare it again if it should hold: %.2000s", kind, name, edits[live].Value)
		return nil, nil
	}
	return edits, k.finish(edits[0], nil, mine, func(first causal.Edit) error {
		edits[0] = first
		return nil
	})
}

// givenUp reports whether the cluster has given the key up since some folder was in use.
func (k *record) givenUp() bool {
	return slices.ContainsFunc(k.copies, func(c *copyOf) bool { return within(c.folder.emptied, k.key) })
}

// lackedDeclarations returns an edit for each of the folders' live versions that the replica lacks.
// The edit bans the version's old dot, if that is new to the replica, so that a later run knows it.
func (k *record) lackedDeclarations(mine *held) (edits []causal.Edit, _ error) {
	var values []string
	for _, v := range mine.Siblings() {
		value, err := k.load(v, mine.stored)
		if err != nil {
			return nil, err
		}
		values = append(values, string(value))
	}
	for _, c := range k.copies {
		for _, v := range c.Versions {
			left, unsure, err := k.unsure(c, v, mine)
			if err != nil {
				return nil, err
			}
			isNew := k.isNew(v.Dot, mine)
			declaredSince := !isNew && !k.suspects.Has(v.Dot) && len(mine.Siblings()) > 0 // the range was given up
			if !unsure || declaredSince || mine.Bans.At(causal.Everything).Has(&v) || slices.Contains(values, string(left.value)) {
				continue
			}
			e := causal.Edit{Key: k.key, Value: slices.Clone(left.value), Author: strings.Clone(causal.ParseByline(v.Author).Name)}
			if isNew {
				e.Bans = causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: causal.NewDotSet(causal.Only(v.Dot))}}}
			}
			edits, values = append(edits, e), append(values, string(left.value))
		}
	}
	return edits, nil
}
