package selector

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

// SumDigitsMax bounds the numbers that a Sum takes, as they would be written with no exponent: 1e999999 must not take a megabyte.
const SumDigitsMax = 38

// A Sum adds numbers' terms exactly. Its zero value is zero, and a copy is independent of its original.
//
// Its value is small / 10^scale + rest / 10^SumDigitsMax. Usual sums stay in small, and so allocate nothing.
type Sum struct {
	small int64
	scale int
	rest  *big.Int // nil for zero. It is replaced, and never changed
}

// Add adds a term, and reports whether that is a number of at most SumDigitsMax digits. Any other is left out.
func (s *Sum) Add(t Term) bool { return s.add(t, false) }

// Subtract undoes Add.
func (s *Sum) Subtract(t Term) bool { return s.add(t, true) }

func (s *Sum) add(t Term, negative bool) bool {
	const int64Pairs = 9 // so many pairs of digits always fit
	var inverted byte
	switch t[0] {
	case kindZero:
		return true
	case kindNegative:
		t, inverted, negative = t[:len(t)-1], 0xff, !negative
	case kindPositive:
	default:
		return false
	}
	// The number is 0.PAIRS times ten to the exponent. The marker of a longer exponent reads as one that is out of bounds.
	exponent, pairs := int(t[1]^inverted)-exponentBias, t[2:]
	pair := func(i int) int64 { return int64(pairs[i] ^ inverted - pairBias) }
	digits := 2 * len(pairs)
	padded := pair(len(pairs)-1)%10 == 0
	if padded {
		digits--
	}
	if max(exponent, digits, digits-exponent) > SumDigitsMax {
		return false
	}
	// The number is high * 10^18 + low at a scale, where only an unusual one has a high part.
	var high *big.Int
	var low int64
	for i := range len(pairs) {
		if i < len(pairs)-int64Pairs {
			high = new(big.Int).Add(shifted(high, 2), big.NewInt(pair(i)))
		} else {
			low = 100*low + pair(i)
		}
	}
	lowDigits := 2 * int64Pairs
	if padded {
		low, lowDigits = low/10, lowDigits-1
	}
	if negative {
		low = -low
	}
	s.addScaled(low, digits-exponent)
	if high != nil {
		if negative {
			high.Neg(high)
		}
		s.addRest(shifted(high, lowDigits+SumDigitsMax-(digits-exponent)))
	}
	return true
}

// addScaled adds n / 10^scale.
func (s *Sum) addScaled(n int64, scale int) {
	common := max(s.scale, scale)
	a, aFits := shiftedSmall(s.small, common-s.scale)
	b, bFits := shiftedSmall(n, common-scale)
	if aFits && bFits {
		s.small, s.scale = a+b, common
		return
	}
	s.rest, s.small, s.scale = s.whole(), n, scale
}

func (s *Sum) addRest(n *big.Int) {
	if s.rest != nil {
		n = new(big.Int).Add(s.rest, n)
	}
	s.rest = n
}

// Join adds another sum.
func (s *Sum) Join(other Sum) {
	if s.addScaled(other.small, other.scale); other.rest != nil {
		s.addRest(other.rest)
	}
}

// whole returns the sum times 10^SumDigitsMax.
func (s *Sum) whole() *big.Int {
	n := shifted(big.NewInt(s.small), SumDigitsMax-s.scale)
	if s.rest != nil {
		n.Add(n, s.rest)
	}
	return n
}

// Append appends the sum as a JSON number, with no exponent and no zero at the end of its fraction.
func (s *Sum) Append(b []byte) []byte {
	text, scale := strconv.FormatInt(s.small, 10), s.scale
	if s.rest != nil || scale < 0 {
		text, scale = s.whole().String(), SumDigitsMax
	}
	digits, negative := strings.CutPrefix(text, "-")
	if negative {
		b = append(b, '-')
	}
	digits = strings.Repeat("0", max(scale+1-len(digits), 0)) + digits
	point := len(digits) - scale
	if fraction := strings.TrimRight(digits[point:], "0"); fraction != "" {
		return append(append(append(b, digits[:point]...), '.'), fraction...)
	}
	return append(b, digits[:point]...)
}

// shiftedSmall returns n times 10^places, and whether that is small enough for two such to be added.
func shiftedSmall(n int64, places int) (_ int64, fits bool) {
	const most = math.MaxInt64 / 2
	for ; places > 0 && -most/10 <= n && n <= most/10; places-- {
		n *= 10
	}
	return n, places == 0 && -most <= n && n <= most
}

// shifted returns a new integer: n, which may be nil for zero, times 10^places.
func shifted(n *big.Int, places int) *big.Int {
	if n == nil {
		return new(big.Int)
	}
	return new(big.Int).Mul(n, powersOfTen[places])
}

var powersOfTen = func() (powers [2*SumDigitsMax + 1]*big.Int) {
	for i := range powers {
		powers[i] = new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(i)), nil)
	}
	return powers
}()
