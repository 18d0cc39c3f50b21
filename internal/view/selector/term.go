package selector

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// A Term is a string, a number or a boolean, encoded so that the order of the bytes is the order of the values.
// Equal numbers have one term however they are spelled, and no digit is rounded away.
type Term string

// A term's first byte is its kind. The kinds are in order: booleans, numbers, strings, and then the same again for elements.
const (
	kindFalse    = 0x10
	kindTrue     = 0x11
	kindNegative = 0x20
	kindZero     = 0x21
	kindPositive = 0x22
	kindString   = 0x30
	// kindElement is added to the kind of an array's element, or of a name in a set.
	kindElement = 0x40
	// typeBits are those that the kinds of one JSON type share.
	typeBits, typeStep = 0xf0, 0x10
)

// None stands for a field that has no term: it is missing, or is an array or a set with no string, number or boolean in it.
const None Term = "\x02"

var everyTerm = Interval{None, Term([]byte{kindString + kindElement + typeStep})}

// Terms returns all by which a field matches, in order and with none twice. It leaves out None.
func Terms(f document.Field) (terms []Term) {
	var room [64]byte
	add := func(term []byte, kind byte) {
		if len(term) > 0 {
			term[0] += kind
			terms = append(terms, Term(term))
		}
	}
	addName := func(name string) { add(append(append(room[:0], kindString), name...), kindElement) }
	for _, value := range f.Values {
		if value[0] != '[' && value[0] != '{' {
			add(appendTerm(room[:0], value), 0)
			continue
		}
		for name, member := range document.Members(value) {
			if value[0] == '{' {
				addName(name)
			} else {
				add(appendTerm(room[:0], member), kindElement)
			}
		}
	}
	for _, name := range f.Names {
		addName(name)
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// IsValue reports whether t is a field's own value, and not an element of it.
func (t Term) IsValue() bool { return t[0] >= kindFalse && t[0] < kindElement }

// appendTerm appends the term of a well-formed JSON value. A null, an array and an object have none.
func appendTerm(b, value []byte) []byte {
	switch value[0] {
	case 'n', '[', '{':
		return b
	case 'f':
		return append(b, kindFalse)
	case 't':
		return append(b, kindTrue)
	case '"':
		b, _ = jsontext.AppendUnquote(append(b, kindString), value) // it is well formed
		return b
	}
	return appendNumber(b, value)
}

// A number is 0.DIGITS times ten to an exponent, with no zero at either end of the digits. Its term has the exponent,
// and then two digits to a byte. A negative number has all that inverted, and then negativeEnd.
const (
	// pairBias keeps the digits clear of the bytes that an index must escape.
	pairBias = 2
	// negativeEnd is above every inverted pair, so that -1.2 comes after -1.23.
	negativeEnd = 0xfe
)

func appendNumber(b, text []byte) []byte {
	text, negative := bytes.CutPrefix(text, []byte("-"))
	var exponent []byte
	if e := bytes.IndexAny(text, "eE"); e >= 0 {
		text, exponent = text[:e], text[e+1:]
	}
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	all := append(append(make([]byte, 0, 32), whole...), fraction...)
	digits := bytes.TrimLeft(all, "0")
	shift := int64(len(digits) - len(fraction))
	if digits = bytes.TrimRight(digits, "0"); len(digits) == 0 {
		return append(b, kindZero)
	}
	start := len(b)
	b = appendExponent(append(b, kindPositive), exponent, shift)
	for digits = append(digits, '0'); len(digits) > 1; digits = digits[2:] {
		b = append(b, pairBias+10*(digits[0]-'0')+digits[1]-'0')
	}
	if negative {
		b[start] = kindNegative
		invert(b[start+1:])
		b = append(b, negativeEnd)
	}
	return b
}

func invert(b []byte) {
	for i := range b {
		b[i] = ^b[i]
	}
}

// JSON returns the value of a term for which IsValue holds.
func (t Term) JSON() []byte {
	switch t[0] {
	case kindFalse, kindTrue:
		return strconv.AppendBool(nil, t[0] == kindTrue)
	case kindZero:
		return []byte("0")
	case kindPositive:
		return []byte(spellMagnitude([]byte(t[1:])))
	case kindNegative:
		magnitude := []byte(t[1 : len(t)-1])
		invert(magnitude)
		return []byte("-" + spellMagnitude(magnitude))
	}
	quoted, _ := jsontext.AppendQuote(nil, t[1:]) // it came from JSON
	return quoted
}

// spellMagnitude writes a number in full, unless that takes more than zerosMax zeros.
func spellMagnitude(encoded []byte) string {
	const zerosMax = 20
	spelled, pairs := cutExponent(encoded)
	exponent, _ := strconv.ParseInt(string(spelled), 10, 32) // one that is out of range comes back as the nearest
	var all []byte
	for _, pair := range pairs {
		all = append(all, '0'+(pair-pairBias)/10, '0'+(pair-pairBias)%10)
	}
	digits := strings.TrimRight(string(all), "0")
	switch zeros := exponent - int64(len(digits)); {
	case zeros > zerosMax || exponent < -zerosMax:
		return strings.TrimSuffix(digits[:1]+"."+digits[1:], ".") + "e" + string(addDecimal(spelled, -1))
	case zeros >= 0:
		return digits + strings.Repeat("0", int(zeros))
	case exponent > 0:
		return digits[:exponent] + "." + digits[exponent:]
	}
	return "0." + strings.Repeat("0", int(-exponent)) + digits
}
