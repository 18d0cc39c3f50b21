package indextest

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"depotledger.example/depot/internal/view/index"
)

// Declarations are indexes of every shape, on the fields that Patch writes.
var Declarations = []index.Declaration{
	{Name: "a", Fields: []string{"/a"}},
	{Name: "b-a", Prefix: "part/", Fields: []string{"/b", "/a"}},
	{Name: "inner", Fields: []string{"/a/x", "/c~1d", "/b"}},
	{Name: "element", Fields: []string{"/b/0"}},
	{Name: "slash", Prefix: "part/", Fields: []string{"/c~1d"}},
}

var (
	long    = strings.Repeat("x", 254)
	texts   = []string{`""`, `"x"`, `"\u0078"`, `"x\u0000"`, `"x\u0001y"`, `"y"`, `"é"`, `"` + long + `"`, `"` + long + `x"`, `"` + long + `xa"`, `"` + long + `xb"`}
	numbers = []string{"0", "-0.0", "1", "1.0", "10e-1", "2", "3", "-1", "-1.5", "9007199254740992", "9007199254740993", "1e300"}
	paths   = []string{"/a", "/a", "/b", "/b", "/a/x", "/c~1d", "/b/0", "/other"}
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func scalar(r *rand.Rand) string {
	return pick(r, pick(r, texts...), pick(r, texts...), pick(r, numbers...), pick(r, numbers...), pick(r, `"x"`, "1"), pick(r, "true", "false"))
}

// Patch draws one that may write a value of any kind, remove it, count in it, or make it an object.
func Patch(r *rand.Rand) []byte {
	return []byte(object(r, 2, `"a"`, `"b"`, pick(r, `"c/d"`, `"c\/d"`), `"other"`))
}

func object(r *rand.Rand, depth int, names ...string) string {
	var members []string
	for _, i := range r.Perm(len(names))[:r.IntN(len(names))] {
		value := scalar(r)
		switch r.IntN(12) {
		case 0, 1:
			value = "null"
		case 2:
			value = fmt.Sprintf(`{"$inc":%d}`, r.IntN(3)-1)
		case 3:
			value = pick(r, "[]", `[{"x":1},null]`, "["+scalar(r)+"]", "["+scalar(r)+","+scalar(r)+","+scalar(r)+"]")
		case 6:
			value = fmt.Sprintf("{%q:%s}", pick(r, "$max", "$max", "$min"), pick(r, pick(r, numbers...), pick(r, numbers...), `"x"`, `"y"`))
		case 4, 5:
			if depth > 0 {
				value = object(r, depth-1, `"x"`, `"y"`, `"0"`)
			}
		}
		members = append(members, names[i]+":"+value)
	}
	return "{" + strings.Join(members, ",") + "}"
}

func condition(r *rand.Rand) string {
	ordered := pick(r, texts, numbers)
	above := fmt.Sprintf("%q:%s", pick(r, "$gt", "$gte"), pick(r, ordered...))
	below := fmt.Sprintf("%q:%s", pick(r, "$lt", "$lte"), pick(r, ordered...))
	choices := scalar(r)
	for range r.IntN(12) {
		choices += "," + scalar(r)
	}
	return pick(r, scalar(r), "{"+above+"}", "{"+below+"}", "{"+above+","+below+"}", `{"$in":[`+choices+`]}`, `{"$in":[`+choices+`]}`, `{"$in":[`+choices+`],`+above+"}",
		`{"$prefix":`+pick(r, texts...)+"}", `{"$contains":`+pick(r, scalar(r), `"x"`)+"}",
		`{"$ne":`+scalar(r)+pick(r, "", "", ","+above, `,"$exists":true`)+"}", `{"$exists":`+pick(r, "true", "false")+"}")
}

// Draw returns a query, which may need a scan.
func Draw(r *rand.Rand) Case {
	conditions := map[string]string{}
	for range pick(r, 0, 1, 1, 1, 2, 2) {
		conditions[pick(r, paths...)] = condition(r)
	}
	var members []string
	for path, c := range conditions {
		members = append(members, fmt.Sprintf("%q:%s", path, c))
	}
	q := index.Query{Prefix: pick(r, "", "part/", "part/", "part/1"), Limit: pick(r, 1, 2, 100), Reverse: r.IntN(3) == 0, Scan: true}
	q.Count, q.Group = r.IntN(3) == 0, pick(r, "", "", pick(r, paths...))
	if q.Count || q.Group != "" {
		q.Sum = pick(r, "", pick(r, paths...), pick(r, "/a", "/b"))
	}
	return Case{Query: q, Where: "{" + strings.Join(members, ",") + "}"}
}
