package packed

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
)

const (
	// usesMin is how often an item must be used to repay its place in a codebook, which a log writes several times.
	usesMin = 4
	// missesMax bounds the unlisted items of one kind that are counted. Most of those never come again.
	missesMax = 8 << 10
	// speltOriginBytes is about what listing an origin saves at each use.
	speltOriginBytes = 6
)

// A list is one of a codebook's, with how often its items have been used, and others have been missed.
type list[T cmp.Ordered] struct {
	itemsMax int
	items    []T
	numbers  map[T]int32
	uses     []int
	last     int // the number of the last hit
	misses   map[T]int
	// wasted counts the bytes spent on items that have been missed often enough to be listed, while there is room.
	wasted int
}

func (l *list[T]) hit(number int) { l.uses[number-1]++ }

func (l *list[T]) miss(item T, bytes int) {
	if l.itemsMax == 0 {
		return
	} else if len(l.misses) >= missesMax {
		clear(l.misses)
	}
	if l.misses[item]++; l.misses[item] >= usesMin && len(l.items) < l.itemsMax {
		l.wasted += bytes
	}
}

// numberOfText returns a text's number, or 0, and counts that use.
func numberOfText(l *list[string], text []byte) int {
	if l.last == 0 || l.items[l.last-1] != string(text) {
		number := l.numbers[string(text)]
		if number == 0 {
			l.miss(string(text), (len(text)+1)/2)
			return 0
		}
		l.last = int(number)
	}
	l.hit(l.last)
	return l.last
}

// chosen returns what is worth listing, the most used first. With keep set, that includes all that is listed now.
func (l *list[T]) chosen(keep bool) (items []T) {
	type counted struct {
		item T
		uses int
	}
	var all []counted
	for i, item := range l.items {
		if keep || l.uses[i] >= usesMin {
			all = append(all, counted{item, l.uses[i]})
		}
	}
	for item, misses := range l.misses {
		if misses >= usesMin {
			all = append(all, counted{item, misses})
		}
	}
	slices.SortFunc(all, func(a, b counted) int { return cmp.Or(b.uses-a.uses, cmp.Compare(a.item, b.item)) })
	for _, c := range all[:min(len(all), l.itemsMax)] {
		items = append(items, c.item)
	}
	return items
}

// set begins a list of some items. With keep set, their counts go on.
func (l *list[T]) set(items []T, keep bool) {
	next := list[T]{itemsMax: l.itemsMax, items: items, uses: make([]int, len(items)), misses: map[T]int{}}
	next.numbers = make(map[T]int32, len(items))
	for i, item := range items {
		next.numbers[item] = int32(i + 1)
		if number := l.numbers[item]; keep && number > 0 {
			next.uses[i] = l.uses[number-1]
		} else if keep {
			next.uses[i] = l.misses[item]
		}
	}
	if keep {
		for _, item := range items {
			delete(l.misses, item)
		}
		next.misses = l.misses
	}
	*l = next
}

func (p *Packer) missOrigin(d causal.Dot) {
	if p.origins.miss(d.Origin, speltOriginBytes); len(p.missed) > 2*missesMax {
		clear(p.missed)
	}
	p.missed[d.Origin] = max(p.missed[d.Origin], d.Counter)
}

// Wasted returns about how many bytes would have been saved since the last revision, had Extend been called sooner.
func (p *Packer) Wasted() int {
	few := p.needs.wasted + p.extras.wasted + p.prefixes.wasted
	return few + p.origins.wasted + p.authors.wasted + p.patterns.wasted
}

// Extend moves on to a codebook that also lists what has often been missed.
func (p *Packer) Extend() { p.revise(true) }

// Renew moves on to a codebook of only what has been used or missed often since the last renewal.
// It is for a holder that must store the codebook again in any case, as a log does in each file.
func (p *Packer) Renew() { p.revise(false) }

// Adopt moves on to another's codebook. With keep set the counts of uses go on, as they do after Extend.
func (p *Packer) Adopt(book *Codebook, keep bool) { p.use(book, keep) }

func (p *Packer) revise(keep bool) {
	book := &Codebook{authors: p.authors.chosen(keep), needs: p.needs.chosen(keep)}
	book.extras, book.prefixes = p.extras.chosen(keep), p.prefixes.chosen(keep)
	for _, origin := range p.origins.chosen(keep) {
		d := causal.Dot{Origin: origin, Counter: p.missed[origin]}
		if number := p.origins.numbers[origin]; number > 0 {
			d.Counter = p.latest[number-1]
		}
		book.origins = append(book.origins, d)
	}
	for _, text := range p.patterns.chosen(keep) {
		book.patterns = append(book.patterns, newPattern(text))
	}
	if !book.Empty() {
		book.time = p.time
	}
	p.use(book, keep)
}

// use begins to pack with a codebook. With keep set, the counts of uses go on.
func (p *Packer) use(book *Codebook, keep bool) {
	origins, patterns := make([]causal.Origin, len(book.origins)), make([]string, len(book.patterns))
	p.book, p.latest, p.missed = book, make([]uint64, len(origins)), map[causal.Origin]uint64{}
	for i, d := range book.origins {
		origins[i], p.latest[i] = d.Origin, d.Counter
	}
	for i := range book.patterns {
		patterns[i] = book.patterns[i].text
	}
	p.origins.set(origins, keep)
	p.authors.set(book.authors, keep)
	p.needs.set(book.needs, keep)
	p.extras.set(book.extras, keep)
	p.prefixes.set(book.prefixes, keep)
	p.patterns.set(patterns, keep)
}
