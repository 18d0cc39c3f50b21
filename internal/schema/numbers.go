package schema

import (
	"encoding/json"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// exactDigits is how many decimal digits a float64 always tells apart.
const exactDigits = 15

// A numberRange is all that some subschema asks of a number. It passes the usual items of
// a long array without the library, whose exact arithmetic takes twenty times as long.
type numberRange struct {
	integer      bool
	above, below float64
}

// rangeOf returns nil if a subschema asks more of a number than a type and bounds, or takes none.
func rangeOf(s *jsonschema.Schema, p *plan) *numberRange {
	if len(p.same) > 0 || s.Bool != nil || s.Enum != nil || s.Const != nil || s.MultipleOf != nil || s.Format != nil {
		return nil
	}
	r := &numberRange{
		above: max(floatBound(s.Minimum, true, -1), floatBound(s.ExclusiveMinimum, false, -1)),
		below: min(floatBound(s.Maximum, true, +1), floatBound(s.ExclusiveMaximum, false, +1)),
	}
	if s.Types != nil && !hasType(s, "number") {
		if r.integer = true; !hasType(s, "integer") {
			return nil
		}
	}
	return r
}

// floatBound returns one that no number passes unless it meets the exact bound, which may be nil. outwards is the sign of the side that it bounds.
func floatBound(exact *big.Rat, inclusive bool, outwards int) float64 {
	if exact == nil {
		return math.Inf(outwards)
	}
	bound, _ := exact.Float64()
	if inclusive && exact.IsInt() { // a short number that rounds to an integer is that integer
		return math.Nextafter(bound, math.Inf(outwards))
	}
	return bound // rounding keeps the order, so what is strictly inside this is inside the exact one
}

// surelyHas reports whether a value is a short number in the range, which may be nil. If not, only the library can tell.
func (r *numberRange) surelyHas(v any) bool {
	n, isNumber := v.(json.Number)
	if r == nil || !isNumber || len(n) > exactDigits || isLong(n) || r.integer && strings.Contains(string(n), ".") {
		return false
	}
	f, _ := n.Float64()
	return r.above < f && f < r.below
}

func hasType(s *jsonschema.Schema, name string) bool {
	return s.Types != nil && slices.Contains(s.Types.ToStrings(), name)
}

// exactSteps counts the keywords of a subschema for which the library does exact arithmetic on a number.
func exactSteps(s *jsonschema.Schema) (steps int) {
	for _, does := range []bool{
		hasType(s, "integer"), s.Minimum != nil, s.Maximum != nil, s.ExclusiveMinimum != nil, s.ExclusiveMaximum != nil, s.MultipleOf != nil,
	} {
		if does {
			steps++
		}
	}
	return steps
}
