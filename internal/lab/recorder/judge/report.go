package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// spell describes a call, leaving out the records that a text does not mention.
func spell(e *record.Entry, about string) string {
	brief := *e
	brief.ID, brief.Kind, brief.Start, brief.End, brief.Member, brief.Changes = 0, "", 0, 0, "", nil
	mentioned := func(key string) bool { return strings.Contains(about, strconv.Quote(key)) }
	brief.Items = slices.DeleteFunc(slices.Clone(e.Items), func(it record.Item) bool { return !mentioned(it.Key) })
	brief.Listed = slices.DeleteFunc(slices.Clone(e.Listed), func(line record.Line) bool { return !mentioned(line.Key) })
	if some := slices.DeleteFunc(slices.Clone(e.Ops), func(op record.Op) bool { return !mentioned(op.Key) }); len(some) > 0 {
		brief.Ops, brief.Dots = some, nil
	}
	var fields map[string]any
	text, _ := json.Marshal(brief)
	json.Unmarshal(text, &fields)
	for _, name := range []string{"id", "kind", "start", "end"} {
		delete(fields, name)
	}
	text, _ = json.Marshal(fields)
	return fmt.Sprintf("#%d %s at %s, %s to %s: %.600s", e.ID, e.Kind, cmp.Or(e.Member, "all"), record.Seconds(e.Start), record.Seconds(e.End), text)
}

// Print gives the counts and the failures, and says whether the record passes.
func (j *Judge) Print(w io.Writer, excused []string) bool {
	fmt.Fprintln(w, j.entries[0].Text)
	j.printCounts(w)
	groups := map[string][]Failure{}
	for _, f := range j.Failures {
		groups[f.Rule+f.Excuse] = append(groups[f.Rule+f.Excuse], f)
	}
	var broken []string
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		f, verdict := groups[name][0], "BROKEN"
		rule := f.Rule
		if f.Excuse != "" {
			rule += ", " + f.Excuse
		}
		if f.Excuse != "" && slices.Contains(excused, f.Excuse) {
			verdict = "excused"
		} else {
			broken = append(broken, fmt.Sprintf("%s (%s)", f.Promise, rule))
		}
		fmt.Fprintf(w, "\n%s %s (%s), %d times\n", verdict, f.Promise, rule, len(groups[name]))
		for _, f := range groups[name][:min(2, len(groups[name]))] {
			fmt.Fprintf(w, "  %s\n", f.Text)
			for _, e := range slices.Compact(f.Calls) {
				fmt.Fprintf(w, "    %s\n", spell(e, f.Text))
			}
		}
	}
	if broken == nil {
		fmt.Fprintln(w, "\nPASS: no promise was seen broken")
		return true
	}
	fmt.Fprintf(w, "\nFAIL: %s\n", strings.Join(broken, "; "))
	return false
}

func (j *Judge) printCounts(w io.Writer) {
	for _, group := range []string{"read", "write", "fault", "damage", "check", "excused"} {
		var counts []string
		for _, name := range slices.Sorted(maps.Keys(j.Counts)) {
			if rest, is := strings.CutPrefix(name, group+" "); is {
				counts = append(counts, fmt.Sprintf("%s=%d", rest, j.Counts[name]))
			}
		}
		if counts != nil {
			fmt.Fprintf(w, "%s: %s\n", group, strings.Join(counts, ", "))
		}
	}
}
