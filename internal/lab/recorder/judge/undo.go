package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// Fields has a record's values by field. A plain value has the one field "", and a counter has its totals.
type Fields map[string][]string

// An Edit is a write that was not refused. It has a Value that no other has, or only removes.
// An increment's Value is a power of four.
type Edit struct {
	ByScript, Acknowledged bool
	Member, Field, Value   string
	// Replaces has what its read showed of the fields that it sets or removes.
	Replaces Fields
}

// An Undone is a record that crews and a script have written, and from which the script's edits have been undone.
type Undone struct {
	Edits []*Edit
	// Raced says that some undos ran while crews wrote. The last ran in a settled cluster.
	Raced bool
	// Before and After are the record on either side of that last undo, and Left has the fields that it listed.
	Before, After Fields
	Left          []string
	// MayBeLost reports whether a member's writes may have gone with a disk.
	MayBeLost func(member string) bool
	// Salvaged says that a salvage may have entered some writes without the others.
	Salvaged bool
	// Exact says that no write was lost, and that the archive had them all.
	Exact bool
}

// Check holds the record to D80. It also names each check that had something to judge, as often as it had.
func (u *Undone) Check() (failures []Failure, counts []string) {
	fail := func(rule, format string, args ...any) {
		text := fmt.Sprintf(format, args...) + fmt.Sprintf("; it was %v and is %v, with %q listed, after%s", u.Before, u.After, u.Left, u)
		failures = append(failures, Failure{Promise: "D80", Rule: rule, Text: text})
	}
	before, soundBefore := u.editsIn(u.Before)
	after, soundAfter := u.editsIn(u.After)
	if !soundBefore || !soundAfter {
		if !u.Salvaged {
			fail("undo-invented", "it has a value or a total that the edits do not add up to")
		}
		return failures, nil
	}
	byAnybody := u.replacedBy(func(*Edit) bool { return true })
	byCrews := u.replacedBy(func(e *Edit) bool { return !e.ByScript })
	surelyByCrews := u.replacedBy(func(e *Edit) bool { return !e.ByScript && e.Acknowledged })
	for _, e := range u.Edits {
		listed := slices.Contains(u.Left, e.Field)
		switch {
		case e.Value == "":
		case e.ByScript:
			if u.Exact && after[e] && !listed {
				fail("script-not-undone", "the script's %s stays", e.Value)
			} else if before[e] && !after[e] {
				counts = append(counts, "script's edits undone")
			}
		case before[e] || e.Acknowledged && !byAnybody[e] && !u.MayBeLost(e.Member):
			if counts = append(counts, "crews' edits kept by an undo"); !after[e] {
				fail("crew-undone", "a crew's %s has gone", e.Value)
			}
		case !u.Exact:
		case surelyByCrews[e]:
			if after[e] && !u.Raced { // an undo that had yet to hear of the crew's write is concurrent with it
				fail("undo-brought-back", "%s is back, though a crew had replaced it", e.Value)
			}
		case after[e]:
			counts = append(counts, "crews' edits put back")
		case e.Acknowledged && !byCrews[e] && !listed:
			fail("crew-not-restored", "a crew's %s, which only the script replaced, is neither back nor listed", e.Value)
		}
	}
	return failures, counts
}

// editsIn returns the edits that some fields show, and whether those account for every value.
func (u *Undone) editsIn(fields Fields) (shown map[*Edit]bool, sound bool) {
	shown, sound = map[*Edit]bool{}, true
	for field, values := range fields {
		if record.IsCounter(field) {
			values = amountsIn(values)
		}
		for _, value := range values {
			if i := slices.IndexFunc(u.Edits, func(e *Edit) bool { return e.Field == field && e.Value == value }); i >= 0 {
				shown[u.Edits[i]] = true
			} else {
				sound = false
			}
		}
	}
	return shown, sound
}

// amountsIn splits totals into powers of two. An increment that has counted twice gives one that is no power of four.
func amountsIn(totals []string) (amounts []string) {
	for _, text := range totals {
		total, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			amounts = append(amounts, text)
		}
		for ; err == nil && total != 0; total &= total - 1 {
			amounts = append(amounts, strconv.FormatUint(total&-total, 10))
		}
	}
	return amounts
}

// replacedBy returns the edits that the chosen ones have replaced, and those that these had replaced in turn.
func (u *Undone) replacedBy(chosen func(*Edit) bool) map[*Edit]bool {
	replaced := map[*Edit]bool{}
	var follow func(*Edit)
	follow = func(e *Edit) {
		shown, _ := u.editsIn(e.Replaces)
		for earlier := range shown {
			if !replaced[earlier] {
				replaced[earlier] = true
				follow(earlier)
			}
		}
	}
	for _, e := range u.Edits {
		if chosen(e) {
			follow(e)
		}
	}
	return replaced
}

// String lists the edits in the order of their answers.
func (u *Undone) String() string {
	var text strings.Builder
	for _, e := range u.Edits {
		fmt.Fprintf(&text, "\n      %+v", *e)
	}
	return text.String()
}
