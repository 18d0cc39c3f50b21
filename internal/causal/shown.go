package causal

import (
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// A record does not say which version took each dot or part that has gone. So the context of a partial read also covers what
// the versions that it left out had replaced, which its writer has not seen. It is harmless in two cases (R34):
//   - The replica has every version that was left out, so all that those replaced has gone there already.
//   - The replica has every sibling that was shown, and so has removed or banned all that those replaced. A write
//     there replaces only what was shown, and the client's own later writes.
//
// Any other replica refuses the context.

// ErrLacksUnshown refuses the context of a partial read, at a replica that cannot tell what its reader had seen replaced.
var ErrLacksUnshown = errors.New("the context is of a partial read, and this member lacks some of the writes that the read " +
	"left out: read here and send the context that you get, or try again once it has caught up")

// lacksLeftOut reports whether a replica lacks a version that a partial read left out.
func (c *Context) lacksLeftOut(f *Frontier) bool {
	return slices.ContainsFunc(c.Except, func(left Range) bool {
		_, isLabel := slices.BinarySearchFunc(c.Firsts, First{Label: left.Last()}, First.compare)
		return !isLabel && !f.Covers(left.Last())
	})
}

// Showing returns the context of a partial read of a plain value, which was shown these siblings.
// A remaking stands for other makings, which no clock can tell of, so a context that has seen one stays as it is.
func (c Context) Showing(siblings []Version) Context {
	var shown DotSet
	for i := range siblings {
		if siblings[i].Remade() {
			return c
		}
		shown = shown.extend(Only(siblings[i].Dot))
	}
	c.Partial, c.Unshown = true, c.Seen.Without(shown)
	return c
}

// onlyShown returns the dots that a partial context was shown or wrote, if a replica has them all.
func (c *Context) onlyShown(f *Frontier) (shown DotSet, held bool) {
	if !c.Partial {
		return nil, false
	}
	shown = c.Seen.Without(c.Unshown).Without(c.Except)
	return shown, !slices.ContainsFunc(shown, func(r Range) bool { return !f.Covers(r.Last()) })
}

// unshownTag begins no encoded [Ancestry], since it counts more than AncestorsMax. Unshown follows it in that part of a context's
// encoding. A member of release 2.0 ignores that, and passes it on with its own write added to Seen, which then counts as shown.
const unshownTag = "\x7e"

// prependUnshown returns the encoding of what Showing has added, if anything, and then rest.
func (c *Context) prependUnshown(rest string) string {
	if !c.Partial {
		return rest
	}
	return string(c.Unshown.Append([]byte(unshownTag))) + rest
}

// cutUnshown undoes prependUnshown, in c's Ancestry.
func (c *Context) cutUnshown() (ok bool) {
	rest, found := strings.CutPrefix(c.Ancestry, unshownTag)
	if !found {
		return true
	}
	r := codec.NewReader([]byte(rest))
	c.Partial, c.Unshown = true, readDotSet(r)
	c.Ancestry = string(r.Rest())
	return !r.Failed()
}
