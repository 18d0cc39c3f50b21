package judge

import "testing"

// spoil returns a record in which the script has replaced a crew's value and incremented its counter, and a crew has
// then replaced another value of the script's. It has been undone honestly.
func spoil() *Undone {
	crew := func(field, value string, replaces ...string) *Edit {
		return &Edit{Acknowledged: true, Member: "a", Field: field, Value: value, Replaces: Fields{field: replaces}}
	}
	script := func(field, value string, replaces ...string) *Edit {
		e := crew(field, value, replaces...)
		e.ByScript = true
		return e
	}
	return &Undone{
		Edits: []*Edit{
			crew("f", "good"), script("f", "bad", "good"), crew("n", "1"), script("n", "4"), crew("n", "16"),
			crew("g", "old"), script("g", "worse", "old"), crew("g", "new", "worse"),
		},
		Before:    Fields{"f": {"bad"}, "g": {"new"}, "n": {"21"}},
		After:     Fields{"f": {"good"}, "g": {"new"}, "n": {"17"}},
		MayBeLost: func(string) bool { return false },
		Exact:     true,
	}
}

func TestEachRuleOfAnUndoFailsOnADoctoredRecordOnly(t *testing.T) {
	lost := func(u *Undone) { u.MayBeLost, u.Exact = func(string) bool { return true }, false }
	for name, c := range map[string]struct {
		doctor func(*Undone)
		rule   string
	}{
		"honest":                         {func(*Undone) {}, ""},
		"a later value goes":             {func(u *Undone) { delete(u.After, "g") }, "crew-undone"},
		"though it is listed":            {func(u *Undone) { delete(u.After, "g"); u.Left = []string{"g"} }, "crew-undone"},
		"though disks were lost":         {func(u *Undone) { lost(u); delete(u.After, "g") }, "crew-undone"},
		"an earlier undo took it":        {func(u *Undone) { delete(u.Before, "g"); delete(u.After, "g") }, "crew-undone"},
		"a lost disk took it":            {func(u *Undone) { lost(u); delete(u.Before, "g"); delete(u.After, "g") }, ""},
		"an increment goes":              {func(u *Undone) { u.After["n"] = []string{"1"} }, "crew-undone"},
		"an increment counts twice":      {func(u *Undone) { u.After["n"] = []string{"18"} }, "undo-invented"},
		"the script's increment stays":   {func(u *Undone) { u.After["n"] = []string{"21"} }, "script-not-undone"},
		"a field is left, and listed":    {func(u *Undone) { u.After["f"], u.Left = []string{"bad"}, []string{"f"} }, ""},
		"the old value stays away":       {func(u *Undone) { delete(u.After, "f") }, "crew-not-restored"},
		"a replaced value is back":       {func(u *Undone) { u.After["g"] = []string{"new", "old"} }, "undo-brought-back"},
		"the undo raced its replacement": {func(u *Undone) { u.After["g"], u.Raced = []string{"new", "old"}, true }, ""},
	} {
		u := spoil()
		c.doctor(u)
		failures, _ := u.Check()
		if c.rule == "" && failures != nil || c.rule != "" && (len(failures) != 1 || failures[0].Rule != c.rule) {
			t.Errorf("%s: want %q, and got %v", name, c.rule, failures)
		}
	}
}
