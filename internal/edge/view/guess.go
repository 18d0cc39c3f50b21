package view

import (
	"errors"
	"net/http"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/wire"
)

// guessesMax is how often a parent may guess before the edge sends every hash. The second fetches what the first has
// missed.
const guessesMax = 2

// A wrongGuess says that the parent skipped records which the edge lacks. Nothing has been installed, and what was
// staged stays.
type wrongGuess struct {
	next *wire.Guess // asks for those records; nil if the sketch could not name them
}

func (wrongGuess) Error() string { return "the parent guessed wrongly what this edge holds" }

// count returns how many records would be hashed.
func (c *comparison) count() (held int, _ error) {
	both := c.records()
	defer both.close()
	err := c.eachRecord(&both, func(_ string, _ causal.Record, hashed bool) error {
		if hashed {
			held++
		}
		return nil
	})
	return held, err
}

// eachUnsent visits the records that this answer has not sent. The hash is zero for one that cannot be kept.
func (c *comparison) eachUnsent(visit func(key string, hash uint64) error) error {
	both := c.records()
	defer both.close()
	return c.eachRecord(&both, func(key string, r causal.Record, hashed bool) error {
		switch {
		case both.above != nil && slices.Equal(both.above[:attemptBytes], c.attempt):
			return nil
		case !hashed:
			return visit(key, 0)
		}
		return visit(key, wire.Hash(key, r))
	})
}

// checkGuess stages the deletion of each record that the parent has neither sent nor skipped.
// It returns a wrongGuess unless the edge holds every record that was skipped.
func (c *comparison) checkGuess(skipped wire.Skipped) error {
	c.hashed.close()
	unhashed := false
	err := c.eachUnsent(func(_ string, hash uint64) error {
		skipped.Sketch.Toggle(hash)
		unhashed = unhashed || hash == 0
		return nil
	})
	if err != nil {
		return err
	}
	differing, ok := skipped.Sketch.Recover()
	if !ok {
		return wrongGuess{}
	} else if len(differing) == 0 && !unhashed {
		return nil
	}
	held := make([]bool, len(differing))
	err = c.eachUnsent(func(key string, hash uint64) error {
		if i, differs := slices.BinarySearch(differing, hash); differs {
			held[i] = true
		} else if hash != 0 {
			return nil
		}
		return c.put(key, causal.Record{})
	})
	var lacking []uint64
	for i, hash := range differing {
		if !held[i] {
			lacking = append(lacking, hash)
		}
	}
	if err == nil && len(lacking) > 0 {
		return wrongGuess{&wire.Guess{Since: skipped.Clock, Wanted: lacking}}
	}
	return err
}

// compare has the parent guess what has changed if the view was once level with it, and otherwise sends every hash.
func (p *pull) compare(wasLevel bool) (err error) {
	var guess *wire.Guess
	if wasLevel {
		err = p.Store.Update(p.ctx, func() error {
			guess = &wire.Guess{Since: p.Store.Clock()}
			return nil
		})
	}
	for guesses := 1; err == nil; guesses++ {
		err = p.compareOnce(guess)
		if wrong, ok := errors.AsType[wrongGuess](err); ok && guess != nil {
			if guess, err = wrong.next, nil; guesses == guessesMax {
				guess = nil
			}
		}
	}
	return err
}

func (p *pull) compareOnce(guess *wire.Guess) (err error) {
	if p.comparison, err = beginComparison(p.ctx, p.Store, p.grant.Prefixes); err != nil {
		return err
	}
	c := p.comparison
	defer c.close()
	if err := c.checkRoom(); err != nil {
		return err
	}
	if guess != nil {
		if guess.Held, err = c.count(); err != nil {
			return err
		}
		// A first guess fetches again what a cut comparison has staged. Once that outweighs the hashes, those are sent
		// instead.
		if len(guess.Wanted) > 0 || c.staged.Size() <= 8*int64(guess.Held) {
			return p.request(wire.Pull{Guess: guess})
		}
	}
	hashes, err := c.hashes()
	if err != nil {
		return err
	}
	for { // a proxy may take less than a member does
		if err := p.request(wire.Pull{Hashes: hashes}); link.RefusalOf(err).Status != http.StatusRequestEntityTooLarge || len(hashes) == 0 {
			return err
		}
		c.hashesMax = len(hashes) * 3 / 4
		hashes = hashes[:c.hashesMax]
	}
}
