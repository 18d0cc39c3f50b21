package record

import (
	"cmp"
	"fmt"
	"strings"
)

// Spell spells out the records in some pages.
func Spell(pages []*Entry, docs bool, prefix string) map[string]string {
	all := map[string]string{}
	for _, e := range pages {
		for _, it := range e.Items {
			if e.Docs == docs && strings.HasPrefix(it.Key, prefix) && len(it.Fields) > 0 {
				all[it.Key] = fmt.Sprint(it.Fields, it.Dots)
			}
		}
	}
	return all
}

// Differ describes a difference between two results of Spell, or is empty.
func Differ(a, b map[string]string) string {
	for _, m := range []map[string]string{a, b} {
		for key := range m {
			if a[key] != b[key] {
				return fmt.Sprintf("%q is %s, against %s", key, cmp.Or(a[key], "absent"), cmp.Or(b[key], "absent"))
			}
		}
	}
	return ""
}
