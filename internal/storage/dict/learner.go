package dict

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	// roundCodes is how much is read between drafts: about half a megabyte of records.
	roundCodes = 128 << 10
	// A draft's phrases are at most twice as long as the last one's. The first drafts
	// are made as soon as can be, and nothing is written with them.
	earlyRounds = 8
	// After those, passedPerCode bytes go by for each code that is read, so learning
	// costs a few percent of encoding.
	passedPerCode = 1024
	// usesMin in a round tells a pair of phrases from chance.
	usesMin = 3
	// A draft must save gainPercent to replace the best, since each book in use takes memory.
	gainPercent = 3
)

// A Learner drafts books for the texts that it is shown, and keeps the best. Each
// draft has those of the last one's phrases, and of their pairs, that covered the most
// bytes. The zero value is ready, and it is safe for concurrent use.
type Learner struct {
	mu          sync.Mutex
	best, draft *Encoder
	rounds      int
	toPass      int // bytes
	parser      parser

	// These are for its choosers.
	wary int // trials to come
	dice rand.PCG

	// These count what this round's texts took.
	uses                  map[[2]match]int32 // of phrases that followed each other
	draftCodes, bestCodes int
}

// Best returns the encoder to use from now on, or nil if there is none yet.
func (l *Learner) Best() *Encoder {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.best
}

// Show offers a text to learn from. Most are passed over.
func (l *Learner) Show(text []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.toPass -= len(text); l.toPass > 0 {
		return
	}
	if l.draft == nil {
		l.draft, l.uses = newEncoder(nil), map[[2]match]int32{}
	}
	if l.toPass = 0; l.best != nil {
		taken := len(l.parser.parse(l.best, text))
		l.bestCodes, l.toPass = l.bestCodes+taken, taken*passedPerCode
	}
	found := l.parser.parse(l.draft, text)
	for i := 1; i < len(found); i++ {
		l.uses[[2]match(found[i-1:])]++
	}
	if l.draftCodes += len(found); l.draftCodes >= roundCodes {
		l.endRound()
	}
}

// endRound judges the draft by texts that it was not made from, and makes the next.
func (l *Learner) endRound() {
	if l.rounds++; l.rounds == earlyRounds || l.draftCodes*100 < l.bestCodes*(100-gainPercent) {
		l.best = l.draft
	}
	l.draft, l.draftCodes, l.bestCodes = newEncoder(l.wanted()), 0, 0
	clear(l.uses)
}

// wanted returns the phrases for the next draft, the most useful first.
func (l *Learner) wanted() []phrase {
	type candidate struct {
		phrase  phrase
		covered int
	}
	var candidates []candidate
	var alone [codes]int
	for pair, uses := range l.uses {
		alone[pair[0].code()] += int(uses)
		if uses >= usesMin && pair[0].length() < lengthMax {
			both := make([]byte, 0, 2*lengthMax)
			both = append(append(both, l.draft.phrases[pair[0].code()].bytes()...), l.draft.phrases[pair[1].code()].bytes()...)
			p := phraseOf(both)
			candidates = append(candidates, candidate{p, int(uses) * p.length()})
		}
	}
	for code := singles; code < codes; code++ {
		if p := &l.draft.phrases[code]; alone[code] > 0 {
			candidates = append(candidates, candidate{*p, alone[code] * p.length()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.covered, a.covered) })
	wanted := make([]phrase, len(candidates))
	for i, c := range candidates {
		wanted[i] = c.phrase
	}
	return wanted
}
