package judge

import (
	"fmt"
	"slices"
	"strconv"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A showing is one record in one read.
type showing struct {
	versions map[*version]bool
	unread   []string // counters whose totals say nothing of their writes
}

// decode names the versions in an item. With a read to blame, it also judges each value by itself.
func (j *Judge) decode(key string, it record.Item, read *record.Entry) showing {
	s := showing{versions: map[*version]bool{}}
	for field, values := range it.Fields {
		names := values
		if record.IsCounter(field) {
			var ok bool
			if names, ok = j.decodeCounter(key, field, values, read); !ok {
				s.unread = append(s.unread, field)
				continue
			}
		}
		for i, name := range names {
			v := j.versions[key+"\x00"+field+"\x00"+name]
			switch {
			case read == nil:
			case v == nil || v.write.any.Start > read.End:
				j.fail("D1", "never-written", "", key+field, fmt.Sprintf("%s shows %q, which nobody had written there", place(key, field), name), read)
			case v.write.first == nil:
				j.fail("D2", "refused-write-shown", "", name, fmt.Sprintf("%s is shown, and was refused", v), v.write.any, read)
			case field == "" && !s.versions[v] && v.write.relayed && j.atEdge(read): // it may show a label
			case field == "" && (s.versions[v] || v.dot != "" && v.dot != it.Dots[i] && !j.mayBeSalvaged(v.write, read) && !j.mayBeRemade(v.write)):
				j.fail("B14 D11", "two-dots", "", name, fmt.Sprintf("%s is shown as %s, and was %s", v, it.Dots[i], v.dot), v.write.acked, read)
			case field == "" && v.dot == "":
				v.dot = it.Dots[i]
				j.nameDot(v.dot, name, read)
			}
			if v != nil {
				s.versions[v] = true
			}
			if by, named := it.Writers[name]; named && v != nil && read != nil && !v.write.mayBeBy(by) && !j.mayBeSalvagedBy(v.write, by, read) {
				text := fmt.Sprintf("%s is put down to %q at %q", v, by.Author, by.Member)
				j.fail("D5", "wrong-writer", "", name, text, v.write.first, v.write.acked, read)
			}
		}
	}
	return s
}

// decodeCounter reads totals in base four, with digits from -1 to 2. Each digit of 1 is a write that has counted.
func (j *Judge) decodeCounter(key, field string, values []string, read *record.Entry) (names []string, ok bool) {
	if slices.Contains(values, "null") {
		if read != nil {
			j.fail("B3 D26 D29", "null", "", key+field, fmt.Sprintf("%s is %q in place of its total", place(key, field), values), read)
		}
		return nil, false
	}
	for _, value := range values {
		total, err := strconv.ParseInt(value, 10, 64)
		if err != nil {
			return values, true
		}
		for amount := int64(1); total != 0; amount *= 4 {
			digit := (total+1)&3 - 1
			total = (total - digit) / 4
			name := strconv.FormatInt(amount, 10)
			if digit == 1 {
				names = append(names, name)
			} else if digit != 0 {
				if read != nil {
					j.wrongNumber(key, field, value, name, digit, read)
				}
				return nil, false
			}
		}
	}
	return names, true
}

func (j *Judge) wrongNumber(key, field, total, amount string, digit int64, read *record.Entry) {
	rule, how := "counted-twice", "holds the write of %s twice"
	if digit < 0 {
		rule, how = "taken-off", "has had the write of %s taken off without holding it"
	}
	calls := []*record.Entry{}
	if v := j.versions[key+"\x00"+field+"\x00"+amount]; v != nil {
		calls = append(calls, v.write.first)
		for _, r := range v.removers[:min(2, len(v.removers))] {
			calls = append(calls, r.write.first)
		}
	}
	j.fail("B4 D26 D27 D29", rule, "", key+field, fmt.Sprintf("%s is %s, which "+how, place(key, field), total, amount), append(calls, read)...)
}
