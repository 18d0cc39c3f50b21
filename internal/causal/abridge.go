package causal

import (
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
)

// A context must fit in an HTTP header, whatever has been banned. So it spells out only its first bans. It has hashes for the paths
// of the next, which a write matches with the paths that it meets. Of any others it says only which versions they choose.
// Such bans are abridged. They come last, since a JSON Pointer begins with a slash. Their paths are ASCII,
// because a delete at a member of release 2.0 copies them into its record, and tablets read paths as text.
const (
	// hashedBanBytesMax has room for every field of a document.
	spelledBanBytesMax, hashedBanBytesMax = 128 << 10, 52 << 10

	// unknownPath is that of the ban which stands for all that had no room. It also begins each hashed path.
	unknownPath = "~"
	// A hashed path goes on with a byte that keeps the bans of one selection together, and then the hash.
	hashedPathBytes = len(unknownPath) + 1 + pathHashBytes
	pathHashBytes   = 8
)

func pathHash(path string) string {
	return string(codec.AppendFixed(nil, xxhash.Sum64String(path)&0x7f7f7f7f7f7f7f7f))
}

// spelled returns the bans that are not abridged.
func (bans Bans) spelled() Bans {
	n := sort.Search(len(bans), func(i int) bool { return strings.HasPrefix(bans[i].Path, unknownPath) })
	return bans[:n:n]
}

// abridged returns the bans as a context carries them.
func (bans Bans) abridged() Bans {
	spelled := bans.spelled().within(spelledBanBytesMax)
	if len(spelled) == len(bans) {
		return bans
	}
	rest, group := slices.Clone(bans[len(spelled):]), byte(0)
	for i := range rest {
		if i > 0 && !rest[i].equal(rest[i-1].Selection) {
			group = (group + 1) & 0x7f
		}
		if b := &rest[i]; !strings.HasPrefix(b.Path, unknownPath) {
			b.Path = unknownPath + string([]byte{group}) + pathHash(b.Path)
		}
	}
	rest = rest.sorted()
	hashed, unknown := rest.within(hashedBanBytesMax), Ban{Scope: Scope{Path: unknownPath}}
	for _, b := range rest[len(hashed):] {
		unknown.Selection = unknown.union(b.Selection)
	}
	if !unknown.Empty() {
		hashed = hashed.Union(Bans{unknown})
	}
	return append(spelled, hashed...)
}

// WithParts returns a context that has also seen the parts which some bans take.
func (c Context) WithParts(parts Bans) Context {
	if len(parts) > 0 {
		c.Bans = c.Bans.Union(parts).abridged()
	}
	return c
}

// Abridged reports whether a context's bans lack some of their paths.
func (bans Bans) Abridged() bool { return len(bans.spelled()) < len(bans) }

// SpellOut returns a context's bans, and also each hashed one in full if its path is among some.
func (bans Bans) SpellOut(paths []string) Bans {
	byHash := make(map[string]string, len(paths))
	for _, path := range paths {
		byHash[pathHash(path)] = path
	}
	var found Bans
	for _, b := range bans[len(bans.spelled()):] {
		if len(b.Path) != hashedPathBytes {
			continue
		} else if path, known := byHash[b.Path[hashedPathBytes-pathHashBytes:]]; known {
			found = append(found, Ban{Scope{path, b.Inside}, b.Selection})
		}
	}
	return bans.Union(found.sorted())
}

// MayTakeFrom reports whether a context had no room even for the hash of some ban that chooses v.
func (bans Bans) MayTakeFrom(v *Version) bool { return bans.At(Scope{Path: unknownPath}).Has(v) }

// Unplaced says which abridged bans of the draft's context its edit cannot repeat, though their versions may yet come and its
// record lacks them: some hashed ones that are at none of the paths, or those that had no room even for a hash.
func (d *Draft) Unplaced(paths []string) (hashed, unknown bool) {
	placed, held, everyHeld := map[string]bool{}, map[Scope]Selection{}, Selection{}
	for _, path := range paths {
		placed[pathHash(path)] = true
	}
	for _, b := range d.header.Bans.spelled() {
		if held[Scope{pathHash(b.Path), b.Inside}] = b.Selection; !everyHeld.includes(b.Selection) {
			everyHeld = everyHeld.union(b.Selection)
		}
	}
	bans, everywhere := d.context.Bans, d.header.Bans.At(Everything)
	for _, b := range bans[len(bans.spelled()):].toCome(d.at, noOrigin) {
		if everywhere.includes(b.Selection) {
			continue
		} else if len(b.Path) != hashedPathBytes {
			unknown = unknown || !everyHeld.includes(b.Selection)
		} else if hash := b.Path[hashedPathBytes-pathHashBytes:]; !placed[hash] && !held[Scope{hash, b.Inside}].includes(b.Selection) {
			hashed = true
		}
	}
	return hashed, unknown
}
