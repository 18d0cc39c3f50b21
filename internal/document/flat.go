package document

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// flatFieldsMax keeps the search for a repeated name short.
const flatFieldsMax = 64

// parseFlat checks and parses the commonest kind of patch in one pass, which takes a third of the time of parse's two.
// That is an object of strings, numbers, booleans and nulls, with no white space, escape or operator, and nothing after it.
// For any other text, well formed or not, it returns false, and its fields must be thrown away.
func (p *patchParser) parseFlat(text []byte) bool {
	if len(text) == 0 || text[0] != '{' {
		return false
	}
	root := field{kind: kindMarker}
	var seen uint64 // a Bloom filter of the names
	for at := 1; len(p.fields) < flatFieldsMax; {
		colon := plainStringEnd(text, at)
		if colon-at <= len(`""`) || text[colon] != ':' || text[at+1] == '$' {
			return false
		}
		name, end := text[at+1:colon-1], scalarEnd(text, colon+1)
		f := field{path: p.pathOf("", name), kind: kindNull}
		bit := uint64(1) << ((5*uint(len(name)) + 3*uint(name[0]) + uint(name[len(name)-1])) % 64)
		if end == 0 || len(f.path) > PathBytesMax || seen&bit != 0 && slices.ContainsFunc(p.fields, func(g field) bool { return g.path == f.path }) {
			return false
		}
		if seen |= bit; text[colon+1] != 'n' {
			f.kind, f.text, f.end, root.kind = kindValue, text[colon+1:end], end, kindObject
		}
		if p.fields, at = append(p.fields, f), end+1; text[end] != ',' {
			p.fields = append(p.fields, root)
			return text[end] == '}' && at == len(text)
		}
	}
	return false
}

// scalarEnd returns where the value that begins at an offset ends. It returns zero if that is not well formed,
// is an object, an array or a string with an escape, or has nothing after it.
func scalarEnd(text []byte, at int) int {
	if at < len(text) && text[at] == '"' {
		return plainStringEnd(text, at)
	}
	for _, literal := range [...]string{"true", "false", "null"} {
		if end := at + len(literal); end < len(text) && string(text[at:end]) == literal {
			return end
		}
	}
	return decimalEnd(text, at)
}

// decimalEnd is scalarEnd for a number. It stops before an exponent.
func decimalEnd(text []byte, at int) int {
	digitsEnd := func(at int) int {
		for at < len(text) && text[at]-'0' < 10 {
			at++
		}
		return at
	}
	if at < len(text) && text[at] == '-' {
		at++
	}
	end := digitsEnd(at)
	if end == at || end == len(text) || text[at] == '0' && end > at+1 {
		return 0
	} else if text[end] != '.' {
		return end
	}
	if fractionEnd := digitsEnd(end + 1); fractionEnd > end+1 && fractionEnd < len(text) {
		return fractionEnd
	}
	return 0
}

// plainStringEnd is scalarEnd for a string. It looks at eight bytes at a time.
func plainStringEnd(text []byte, at int) int {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	if at >= len(text) || text[at] != '"' {
		return 0
	}
	for at++; at+1 < len(text); {
		if at+8 < len(text) {
			// The lowest top bit is that of the first quote, backslash, control character or byte beyond ASCII.
			word := binary.LittleEndian.Uint64(text[at:])
			special := (word | (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) & tops
			if special == 0 {
				at += 8
				continue
			}
			at += bits.TrailingZeros64(special) / 8
		}
		switch c := text[at]; {
		case c == '"':
			return at + 1
		case c < ' ' || c == '\\':
			return 0
		case c < utf8.RuneSelf:
			at++
		default:
			_, size := utf8.DecodeRune(text[at:])
			if at += size; size == 1 {
				return 0
			}
		}
	}
	return 0
}
