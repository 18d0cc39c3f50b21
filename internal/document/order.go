package document

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// The functions here take the text of JSON values that have been checked.

func isString(text []byte) bool { return text[0] == '"' }

func isNumber(text []byte) bool { return text[0] == '-' || '0' <= text[0] && text[0] <= '9' }

// sameType reports whether two values are both numbers or both strings.
func sameType(a, b []byte) bool { return isString(a) && isString(b) || isNumber(a) && isNumber(b) }

// compareValues orders two numbers by their exact values, or two strings by their bytes in UTF-8.
func compareValues(a, b []byte) int {
	if isNumber(a) {
		return parseDecimal(a).compare(parseDecimal(b))
	}
	a, _ = jsontext.AppendUnquote(nil, a)
	b, _ = jsontext.AppendUnquote(nil, b)
	return bytes.Compare(a, b)
}

// A decimal is the number sign × 0.digits × 10^(point+exponent).
type decimal struct {
	sign   int
	digits []byte // with no zero at either end
	point  int64
	// exponent is as it was written, but stops at 48 bits. A decimal with a larger one still compares rightly with an exact one.
	exponent int64
}

func parseDecimal(text []byte) decimal {
	d := decimal{sign: 1}
	if text[0] == '-' {
		d.sign, text = -1, text[1:]
	}
	if e := bytes.IndexAny(text, "eE"); e >= 0 {
		d.exponent, _ = strconv.ParseInt(string(text[e+1:]), 10, 48)
		text = text[:e]
	}
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	digits := bytes.TrimLeft(slices.Concat(whole, fraction), "0")
	d.point, d.digits = int64(len(digits)-len(fraction)), bytes.TrimRight(digits, "0")
	if len(d.digits) == 0 {
		d.sign = 0
	}
	return d
}

func (d decimal) exact() bool { return -1e9 < d.exponent && d.exponent < 1e9 }

func (d decimal) compare(other decimal) int {
	if d.sign != other.sign {
		return cmp.Compare(d.sign, other.sign)
	}
	return d.sign * cmp.Or(cmp.Compare(d.point+d.exponent, other.point+other.exponent), bytes.Compare(d.digits, other.digits))
}
