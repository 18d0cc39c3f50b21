package record

import (
	"cmp"
	"fmt"
	"slices"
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

// Holds reports whether a key is under an edge's prefixes. A member has none, and holds every key.
func Holds(prefixes []string, key string) bool {
	return prefixes == nil || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// SpellHeld spells out the records under some prefixes, without their dots and their values' order, which an edge has in its own way.
func SpellHeld(pages []*Entry, prefixes []string) map[string]string {
	all := map[string]string{}
	for _, e := range pages {
		for _, it := range e.Items {
			if Holds(prefixes, it.Key) && len(it.Fields) > 0 {
				sorted := map[string][]string{}
				for field, values := range it.Fields {
					sorted[field] = slices.Sorted(slices.Values(values))
				}
				all[StoreKey(e.Docs, it.Key)] = fmt.Sprint(sorted)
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
