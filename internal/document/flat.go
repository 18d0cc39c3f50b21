package document

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// flatFieldsMax bounds the table in which a repeated name is looked for.
const flatFieldsMax = 64

// parseFlat checks and parses the commonest kind of patch in one pass, which takes a third of the time of parse's two.
// That is an object of strings, numbers, booleans and nulls, with no white space, escape or operator, and nothing after it.
// For any other text, well formed or not, it returns false, and its fields must be thrown away.
func (p *patchParser) parseFlat(text []byte) bool {
	root := field{kind: kindMarker}
	flat := walkFlat(text, func(name []byte, start, end int) {
		f := field{path: p.pathOf("", name), kind: kindNull}
		if text[start] != 'n' {
			f.kind, f.text, root.kind = kindValue, text[start:end], kindObject
		}
		p.fields = append(p.fields, f)
	})
	p.fields = append(p.fields, root)
	return flat
}

// walkFlat reports whether a text is a flat patch. As it goes it gives visit, unless that is nil, each name and the place of its value.
func walkFlat(text []byte, visit func(name []byte, start, end int)) bool {
	if len(text) == 0 || text[0] != '{' {
		return false
	}
	var names nameSet
	for at := 1; names.count < flatFieldsMax; {
		colon := plainStringEnd(text, at)
		if colon-at <= len(`""`) || text[colon] != ':' || text[at+1] == '$' {
			return false
		}
		name, end := text[at+1:colon-1], scalarEnd(text, colon+1)
		if end == 0 || 1+2*len(name) > PathBytesMax || !names.add(name) { // each byte may be escaped in the path
			return false
		} else if visit != nil {
			visit(name, colon+1, end)
		}
		if at = end + 1; text[end] != ',' {
			return text[end] == '}' && at == len(text)
		}
	}
	return false
}

// A nameSet holds the hashes of up to flatFieldsMax names. The rare text in which two hash alike is left to the other parser.
type nameSet struct {
	count int
	slots [2 * flatFieldsMax]uint32 // zero for none
}

// add reports whether a name is certainly new.
func (s *nameSet) add(name []byte) bool {
	hash := xxhash.Sum64(name)
	mark := uint32(hash>>32) | 1
	for at := hash; ; at++ {
		switch slot := &s.slots[at%uint64(len(s.slots))]; *slot {
		case mark:
			return false
		case 0:
			*slot, s.count = mark, s.count+1
			return true
		}
	}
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
