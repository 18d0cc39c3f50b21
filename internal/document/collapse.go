package document

import (
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
)

// wasteBytesMin is the least saving for which a read asks for a collapse. Only tests change it.
var wasteBytesMin = 1 << 10

// Collapsible reports whether Collapse would save much of one of the versions that were read, or free a ban.
func (d *Document) Collapsible() bool {
	return slices.ContainsFunc(d.versions, func(v *version) bool { return v.wasteful || v.banned })
}

// HasBans reports whether the record has any, which a collapse drops once their versions have all arrived.
// Those of first makings do not count: every write from an edge has one, and a compaction drops it.
func (d *Document) HasBans() bool { return !d.record.Bans.OnlyFirsts() }

// Collapse returns a version, whose value is decoded, with nothing dead in it. Banned parts are cut by their numbers.
// The names and values of all cut parts go, and so do the nulls and increments, which did their work as an edit.
// No reader can tell the result from the version before, and nor can a peer, so each replica collapses when it likes.
// A second collapse changes nothing.
func Collapse(v causal.Version, bans causal.Bans) (causal.Version, error) {
	parsed, err := parseVersion(v, bans)
	if err != nil {
		return v, err
	}
	if parsed.banned {
		v.Apply(parsed.cutOfDead())
	}
	if parsed.littered && len(parsed.parts) > 0 {
		// A patch within a few bytes of a limit may have no room for its placeholders.
		if shrunk := parsed.shrunk(); len(shrunk) <= BytesMax && (len(shrunk) < PathBytesMax/2 || Parses(shrunk)) {
			v.Value = shrunk
		}
	}
	return v, nil
}

// Shrink drops from a decoded value what the version's cut has taken. It leaves a plain value, which has no cut, as it is.
func Shrink(v *causal.Version) {
	if v.Cut != "" {
		*v, _ = Collapse(*v, nil) // a read reports the error
	}
}

// wastes reports whether most of v's value, which has so many bytes, is dead.
func (v *version) wastes(bytes int) bool {
	worthwhile, least := bytes-max(wasteBytesMin, bytes/2), 0
	for i := range v.parts {
		least += len(v.parts[i].text) + len(v.parts[i].path) - len(parent(v.parts[i].path))
	}
	if len(v.parts) == 0 || least+len(`"":`)*v.parts[len(v.parts)-1].number > worthwhile {
		return false
	}
	shrunk := v.shrunk()
	return len(shrunk) <= worthwhile && Parses(shrunk) // the longest paths leave no room for a placeholder's name
}

// shrunk returns a patch of just v's parts. Each keeps its number, since a short placeholder stands for each dead part before it.
func (v *version) shrunk() []byte {
	w := patchWriter{text: []byte("{"), used: map[string]bool{}}
	for i := range v.parts {
		for path := v.parts[i].path; !w.used[path]; path = parent(path) {
			w.used[path] = true
		}
	}
	number := 0
	for _, p := range v.parts {
		if p.path == "" { // the marker of a patch that has no other part
			break
		}
		w.closeUpTo(parent(p.path))
		for ; number < p.number; number++ {
			w.placeholder()
		}
		w.part(p.field)
		number++
	}
	if w.closeUpTo(""); 0 < number && number < v.count {
		w.noteCount(v.count)
	}
	return append(w.text, '}')
}

// notedCount returns the number that noteCount wrote, or zero. A client's null that looks like the note does no harm:
// a cut then leaves some parts that never were, and that the version's own cut has taken.
func notedCount(fields []field) int {
	last := fields[max(0, len(fields)-2)] // before the whole patch
	if last.kind != kindNull || !strings.HasPrefix(last.path, countPath) {
		return 0
	}
	count, _ := strconv.Atoi(last.path[len(countPath):])
	return min(count, FieldsMax)
}

// A patchWriter spells parts, which come in the order of their patch.
type patchWriter struct {
	text  []byte
	open  string          // the path of the object that it is in
	used  map[string]bool // the paths that no placeholder may have
	names int             // that placeholders have had
}

// closeUpTo ends the open objects that a path is not within.
func (w *patchWriter) closeUpTo(path string) {
	for ; !Within(path, w.open); w.open = parent(w.open) {
		w.text = append(w.text, '}')
	}
}

func (w *patchWriter) name(name string) {
	if w.text[len(w.text)-1] != '{' {
		w.text = append(w.text, ',')
	}
	w.text, _ = jsontext.AppendQuote(w.text, name) // it has been parsed as UTF-8
	w.text = append(w.text, ':')
}

func (w *patchWriter) part(f field) {
	for i, step := range strings.Split(f.path[len(w.open)+1:], "/") {
		if i > 0 {
			w.text = append(w.text, '{')
		}
		w.name(pointerUnescaper.Replace(step))
	}
	if w.open = parent(f.path); f.kind == kindMarker {
		f.text = []byte("{}")
	}
	w.text = append(w.text, f.spelled().text...)
}

// countPath begins the path of a field whose name begins with a tilde.
const countPath = "/~0"

// noteCount ends a patch with a null such as "~12":null, which leaves no part. A cut takes all the parts after
// those that it has bits for, so a write must know how many there were.
func (w *patchWriter) noteCount(count int) {
	digits := strconv.Itoa(count)
	for w.used[countPath+digits] {
		digits = "0" + digits
	}
	w.name("~" + digits)
	w.text = append(w.text, "null"...)
}

func (w *patchWriter) placeholder() {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	var name []byte
	for len(name) == 0 || w.used[w.open+"/"+string(name)] {
		name, w.names = name[:0], w.names+1
		for n := w.names; n > 0; n = (n - 1) / len(letters) {
			name = append(name, letters[(n-1)%len(letters)])
		}
	}
	w.name(string(name))
	w.text = append(w.text, '0')
}
