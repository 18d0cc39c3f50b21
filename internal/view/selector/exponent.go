package selector

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// An exponent is encoded in one of three ways, and the order of the bytes is that of the exponents:
//   - one of up to shortExponentMax either way takes one byte;
//   - any other that fits 64 bits takes a marker and eight bytes;
//   - any other takes a marker, its number of digits in four bytes, and those digits. If it is negative, both are inverted.
const (
	shortExponentMax, exponentBias    = 100, 128
	lowExponent, highExponent         = 0x02, 0xfd
	longLowExponent, longHighExponent = 0x01, 0xfe
)

// appendExponent appends an exponent as JSON spells it, plus a shift that the length of a document bounds.
func appendExponent(b, spelled []byte, shift int64) []byte {
	exponent := shift
	if len(spelled) > 0 {
		spelled = addDecimal(spelled, shift)
		var err error
		if exponent, err = strconv.ParseInt(string(spelled), 10, 64); err != nil {
			return appendLongExponent(b, spelled)
		}
	}
	switch {
	case exponent < -shortExponentMax:
		return binary.BigEndian.AppendUint64(append(b, lowExponent), uint64(exponent))
	case exponent > shortExponentMax:
		return binary.BigEndian.AppendUint64(append(b, highExponent), uint64(exponent))
	}
	return append(b, byte(exponent+exponentBias))
}

func appendLongExponent(b, spelled []byte) []byte {
	digits, negative := bytes.CutPrefix(spelled, []byte("-"))
	start := len(b)
	b = append(binary.BigEndian.AppendUint32(append(b, longHighExponent), uint32(len(digits))), digits...)
	if negative {
		invert(b[start:]) // which makes the marker longLowExponent
	}
	return b
}

// cutExponent returns in decimal the exponent that begins some bytes, which it may change, and the bytes after it.
func cutExponent(encoded []byte) (spelled, rest []byte) {
	switch encoded[0] {
	case lowExponent, highExponent:
		return strconv.AppendInt(nil, int64(binary.BigEndian.Uint64(encoded[1:])), 10), encoded[9:]
	case longHighExponent:
		end := 5 + binary.BigEndian.Uint32(encoded[1:])
		return encoded[5:end], encoded[end:]
	case longLowExponent:
		invert(encoded)
		spelled, rest = cutExponent(encoded)
		invert(rest)
		return append([]byte("-"), spelled...), rest
	}
	return strconv.AppendInt(nil, int64(encoded[0])-exponentBias, 10), encoded[1:]
}

// addDecimal adds a small number to an integer of any length. Unlike math/big, it takes linear time to read a million digits.
func addDecimal(spelled []byte, n int64) []byte {
	if short, err := strconv.ParseInt(string(spelled), 10, 62); err == nil {
		return strconv.AppendInt(nil, short+n, 10)
	}
	var sign []byte
	if spelled[0] == '-' {
		sign, n = []byte("-"), -n
	}
	sum := append([]byte("0"), bytes.TrimLeft(spelled, "+-")...)
	for i := len(sum) - 1; n != 0; i-- {
		n += int64(sum[i] - '0')
		digit := (n%10 + 10) % 10
		sum[i], n = '0'+byte(digit), (n-digit)/10
	}
	return append(sign, bytes.TrimLeft(sum, "0")...)
}
