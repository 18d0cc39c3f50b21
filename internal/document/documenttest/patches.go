package documenttest

import (
	"fmt"
	"strings"
)

// Patch makes up a patch over a few paths, so that patches often meet. draw returns
// a number below its argument. Values that are not numbers contain mark.
func Patch(draw func(int) int, mark string, increments bool) string {
	var object func(depth int) string
	object = func(depth int) string {
		var members []string
		for _, name := range []string{"n", "a", "b"}[:3-depth] {
			value := ""
			switch choice := draw(12); {
			case choice < 4 && name == "n" && increments:
				value = fmt.Sprintf(`{"$inc":%d}`, 1<<draw(8))
			case choice < 6:
				continue
			case choice == 6:
				value = "null"
			case choice == 7 || choice < 11 && name == "n":
				value = fmt.Sprint(1000 * draw(3))
			case choice < 10 && depth < 2:
				value = object(depth + 1)
			default:
				value = `"` + mark + `"`
			}
			members = append(members, `"`+name+`":`+value)
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	return object(0)
}

// CounterPatch makes up a patch that adds to a counter, or now and then sets or removes it.
func CounterPatch(draw func(int) int) string {
	switch draw(12) {
	case 11:
		return `{"n":null}`
	case 10:
		return fmt.Sprintf(`{"n":%d}`, 1000*draw(2))
	case 9:
		return `{"a":{"n":{"$inc":1}},"b":1}`
	}
	return fmt.Sprintf(`{"n":{"$inc":%d}}`, 1<<draw(8)-2)
}

// MarkerPatch makes up a patch that leaves an object empty, or now and then fills or removes it.
func MarkerPatch(draw func(int) int, mark string) string {
	if draw(3) > 0 {
		return `{"a":{}}`
	}
	return []string{`{}`, `{"a":null}`, `{"a":{"b":null}}`, `{"a":{"b":"` + mark + `"}}`, `{"a":{"n":{"$inc":1}}}`, `{"b":1}`}[draw(6)]
}

// ExtremePatch makes up a patch with $max, or now and then with something else that a $max can meet.
func ExtremePatch(draw func(int) int, mark string) string {
	value := func() string {
		if draw(3) > 0 {
			return fmt.Sprintf(`{"$max":%d}`, 3*draw(8)-4)
		}
		others := []string{"null", "null", fmt.Sprint(draw(20)), fmt.Sprintf(`{"$min":%d}`, draw(20)),
			`{"$max":"` + mark[:min(len(mark), 1000)] + `"}`, `"` + mark + `"`, `{"$inc":100}`, `{"b":1}`}
		return others[draw(len(others))]
	}
	switch draw(8) {
	case 7:
		return `{"a":null}`
	case 6, 5:
		return `{"n":` + value() + `,"a":{"n":` + value() + `}}`
	}
	return `{"n":` + value() + `}`
}
