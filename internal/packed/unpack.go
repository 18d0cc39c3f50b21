package packed

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// Origin returns that of a packed batch, or zero if it is malformed. It is all that a reader by origin looks at.
func (c *Codebook) Origin(packed []byte) causal.Origin {
	if len(packed) >= 2 { // with no branch on the number's length, which would often be guessed wrong
		second := uint(packed[1]) * uint(packed[0]>>7)
		if i := uint(packed[0]&0x7f) + second<<7 - 1; second < 0x80 && i < uint(len(c.origins)) {
			return c.origins[i].Origin
		}
	}
	first, _, _ := c.Span(packed)
	return first.Origin
}

// Span returns the first dot of a packed batch and its number of edits, as causal.BatchSpan does.
func (c *Codebook) Span(packed []byte) (first causal.Dot, edits int, err error) {
	r := codec.NewReader(packed)
	if first, _, edits = c.readSpan(r); r.Failed() {
		return causal.Dot{}, 0, codec.ErrMalformed
	}
	return first, edits, nil
}

func (c *Codebook) readSpan(r *codec.Reader) (first causal.Dot, flags uint64, edits int) {
	first, flags, edits = c.readDot(r, r.Uint()), r.Uint(), 1
	if flags&batchSeveral != 0 {
		edits = r.Count(1)
	}
	if edits == 0 || !first.Valid() {
		r.Fail()
	}
	return first, flags, edits
}

// readDot reads what follows an origin's number.
func (c *Codebook) readDot(r *codec.Reader, number uint64) (d causal.Dot) {
	if number == 0 {
		d.Origin = readSpelt(r)
	} else {
		d = listed(r, c.origins, number)
	}
	d.Counter += uint64(r.Int())
	return d
}

// listed returns the item that has a number, or the zero item for 0.
func listed[T any](r *codec.Reader, items []T, number uint64) (item T) {
	if number-1 < uint64(len(items)) {
		return items[number-1]
	} else if number != 0 {
		r.Fail()
	}
	return item
}

// Unpack appends to b the plain batch that was packed with c, given the hash that it follows.
// It checks only the packing, so a batch from elsewhere must still be parsed.
func (c *Codebook) Unpack(b, packed []byte, follows causal.Hash) ([]byte, error) {
	r, start := codec.NewReader(packed), len(b)
	first, flags, edits := c.readSpan(r)
	if flags&batchVerbatim != 0 {
		if dot, n, err := causal.BatchSpan(r.Rest()); err != nil || dot != first || n != edits {
			return b, codec.ErrMalformed
		}
		return append(b, r.Rest()...), nil
	}
	b = follows.Append(codec.AppendUint(first.Append(b), c.time+r.Int()))
	author := listed(r, c.authors, flags>>authorShift)
	var speltAuthor []byte
	if flags>>authorShift == 0 {
		speltAuthor = r.Bytes()
	}
	b = appendListed(b, r, c.needs, flags>>needsShift&fewMax)
	b = codec.AppendUint(appendJoined(b, author, speltAuthor), edits)
	var value []byte
	for ; edits > 0 && !r.Failed() && len(b)-start <= BytesMax; edits-- {
		b, value = c.unpackEdit(b, r, value, edits == 1)
	}
	if r.Failed() || len(b)-start > BytesMax {
		return b[:start], codec.ErrMalformed
	}
	return b, nil
}

// appendListed appends the text that has a number, or for 0 the bytes that follow.
func appendListed(b []byte, r *codec.Reader, texts []string, number uint64) []byte {
	if number == 0 {
		return append(b, r.Bytes()...)
	}
	return append(b, listed(r, texts, number)...)
}

// appendJoined is codec.AppendBytes for bytes that are in two parts.
func appendJoined(b []byte, start string, rest []byte) []byte {
	return append(append(codec.AppendUint(b, len(start)+len(rest)), start...), rest...)
}

var emptyPattern pattern

// unpackEdit is given the value of the edit before, and returns this one's.
func (c *Codebook) unpackEdit(b []byte, r *codec.Reader, before []byte, last bool) (_, value []byte) {
	flags, keyFlags, p := r.Uint(), r.Uint(), &emptyPattern
	if number := keyFlags >> 1; number-1 < uint64(len(c.patterns)) {
		p = &c.patterns[number-1]
	} else if number != 0 {
		r.Fail()
	}
	digits := r.Take(p.digitBytes())
	var keyRest []byte
	if keyFlags&1 != 0 {
		keyRest = r.Bytes()
	}
	awaited := r.Fitting(flags>>awaitsShift, 2)
	b = codec.AppendUint(b, awaited)
	for range awaited {
		n := r.Uint()
		effect := causal.Effect(n & (1<<causal.EffectBits - 1))
		b = append(c.readDot(r, n>>causal.EffectBits).Append(b), byte(effect))
		b = append(b, readDetail(r, effect)...)
	}
	b = appendListed(b, r, c.extras, flags&fewMax)
	if r.Failed() {
		return b, nil
	}
	b = append(p.appendKey(codec.AppendUint(b, len(p.text)+len(keyRest)), digits), keyRest...)
	prefix := listed(r, c.prefixes, flags>>prefixShift&fewMax)
	rest := before
	if last {
		rest = r.Rest()
	} else if n := r.Uint(); n > 0 {
		rest = r.Take(n - 1)
	} else if prefix != "" || len(before) > repeatBytesMax {
		r.Fail()
	}
	b = appendJoined(b, prefix, rest)
	return b, b[len(b)-len(prefix)-len(rest):]
}

// readDetail returns the encoding of an awaited version's cut or stamp, which is the same in both forms.
func readDetail(r *codec.Reader, effect causal.Effect) []byte {
	rest := r.Rest()
	if effect == causal.Cuts {
		r.Bytes()
	} else if effect >= causal.Drops {
		r.Uint()
	}
	return rest[:len(rest)-len(r.Rest())]
}
