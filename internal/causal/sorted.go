package causal

import "slices"

// mergeSorted returns the items of two sorted lists, in order. join makes one item of two that compare equal.
// It changes neither list, and may return either.
func mergeSorted[S ~[]T, T any](a, b S, compare func(a, b T) int, join func(a, b T) T) S {
	if len(a) == 0 {
		return b
	} else if len(b) == 0 {
		return a
	}
	merged := make(S, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch order := compare(a[0], b[0]); {
		case order < 0:
			merged, a = append(merged, a[0]), a[1:]
		case order > 0:
			merged, b = append(merged, b[0]), b[1:]
		default:
			merged, a, b = append(merged, join(a[0], b[0])), a[1:], b[1:]
		}
	}
	return slices.Clip(append(append(merged, a...), b...))
}

// filter returns the items to keep. It leaves the list as it is, and returns it if all are kept.
func filter[S ~[]T, T any](items S, keep func(T) bool) S {
	first := slices.IndexFunc(items, func(item T) bool { return !keep(item) })
	if first < 0 {
		return items
	}
	kept := append(S(nil), items[:first]...)
	for _, item := range items[first+1:] {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// insert is slices.Insert for one item, and costs half as much at the end of a list.
func insert[T any](items []T, i int, item *T) []T {
	if items = append(items, *item); i < len(items)-1 {
		copy(items[i+1:], items[i:])
		items[i] = *item
	}
	return items
}

// rising reports whether each item is above the one before.
func rising[S ~[]T, T any](items S, compare func(a, b T) int) bool {
	for i := 1; i < len(items); i++ {
		if compare(items[i-1], items[i]) >= 0 {
			return false
		}
	}
	return true
}
