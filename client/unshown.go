package client

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// hides reports whether a stored value has a field or an element that its encoding by the type has not.
func hides(stored, shown json.RawMessage) bool {
	if sameBytes(stored, shown) {
		return false
	}
	has, shows := members(stored), members(shown)
	for name := range has {
		if shows[name] == nil || hides(has[name], shows[name]) {
			return true
		}
	}
	shownElements := elements(shown)
	for i, element := range elements(stored) {
		if i >= len(shownElements) || hides(element, shownElements[i]) {
			return true
		}
	}
	return false
}

// unshown has the names of an object that its type does not show, since it may read one as another name: "Fit" as
// "fit", or "09" as "9". A patch of the type's name would leave the stored field, and the next read could show that.
type unshown struct {
	stored, inConflict map[string]string // by their folded names
	holders            map[scalar]string // the stored name under which each scalar lies, but for zeros
}

func (d differ) unshownAt(path string, stored, shown map[string]json.RawMessage) unshown {
	u := unshown{map[string]string{}, map[string]string{}, map[scalar]string{}}
	for name, value := range stored {
		if shown[name] != nil {
			continue
		}
		u.stored[foldName(name)] = name
		for _, held := range scalarsIn(nil, value) {
			if s := scalarOf(held); !s.isZero() {
				u.holders[s] = name
			}
		}
	}
	for _, c := range d.conflicts {
		if rest, inside := strings.CutPrefix(c.Path, path+"/"); inside {
			escaped, _, _ := strings.Cut(rest, "/")
			name := pointerUnescaper.Replace(escaped)
			u.inConflict[foldName(name)] = name
		}
	}
	return u
}

// foldName gives one spelling to the names that encoding/json reads as one field, or as one integer key.
func foldName(name string) string {
	if n, err := strconv.ParseInt(name, 10, 64); err == nil {
		return strconv.FormatInt(n, 10)
	}
	return strings.ToUpper(strings.ToLower(name))
}

// sourceOf returns the other stored name that the type may have read a field from, or "".
func (u unshown) sourceOf(name string, f field) string {
	if other := u.stored[foldName(name)]; other != "" && other != name {
		return other
	}
	// A type can have its own rule for names. It then shows a value that is stored under another name, and not here.
	if f.stored == nil || isScalar(f.stored) && !sameValue(f.stored, f.before) {
		for _, shown := range scalarsIn(nil, f.before) {
			if other := u.holders[scalarOf(shown)]; other != "" {
				return other
			}
		}
	}
	return ""
}

// checkName refuses to patch a field that may be stored, or in conflict, under another name.
func (u unshown) checkName(name string, f field) error {
	if other := u.sourceOf(name, f); other != "" {
		return needsEdit(f.path, fmt.Sprintf("is stored as %q", other))
	} else if f.stored == nil && f.after == nil && len(u.stored) > 0 {
		return needsEdit(f.path, "is not stored under that name")
	} else if other := u.inConflict[foldName(name)]; other != "" && other != name && f.stored == nil {
		return fmt.Errorf("%s is stored as %q: %w", f.path, other, ErrUnseenConflict)
	}
	return nil
}

// writes has, for each name, the objects in which an update sets, changes or removes a field of that name.
// An element of an array counts as an object, with its index in its path.
type writes map[string][]string

func (w writes) add(path string, before, after json.RawMessage) {
	if sameBytes(before, after) {
		return
	}
	was, is := members(before), members(after)
	write := func(name string) {
		if !sameBytes(was[name], is[name]) {
			w[name] = append(w[name], path)
			w.add(path+"/"+pointerEscaper.Replace(name), was[name], is[name])
		}
	}
	for name := range is {
		write(name)
	}
	for name := range was {
		if is[name] == nil {
			write(name)
		}
	}
	had, has := elements(before), elements(after)
	for i := range max(len(had), len(has)) {
		w.add(fmt.Sprint(path, "/", i), elementAt(had, i), elementAt(has, i))
	}
}

// mayHaveMoved returns a written field of another object that has the name of one of this object's, or "". Moving an
// object writes its names at both ends. The document itself can only have gone into an object that takes all its names.
func (w writes) mayHaveMoved(path string, had map[string]json.RawMessage) string {
	taken := map[string]int{}
	for name := range had {
		for _, object := range w[name] {
			written := object + "/" + pointerEscaper.Replace(name)
			if object == path || within(path, written) {
				continue
			} else if taken[object]++; path != "" || taken[object] == len(had) {
				return written
			}
		}
	}
	return ""
}
