package parent

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/fileref"
)

// An edge's own API keeps every operation within these, and so within what a link between members carries.
const (
	keyBytesMax = 1024
	// writtenBytesMax bounds an operation's keys and values.
	writtenBytesMax = 8 << 20
	// countedBytesMax bounds its sums and offsets, with their whole paths.
	countedBytesMax = 16 << 20
	countBytes      = 22
)

func wellSpelled(text string, bytesMax int) bool {
	return len(text) <= bytesMax && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

func checkPull(edge *token.Grant, pull wire.Pull) error {
	if len(pull.Prefixes) == 0 {
		return refuse(BadRequest, "a pull needs a prefix")
	}
	for _, prefix := range pull.Prefixes {
		if !wellSpelled(prefix, keyBytesMax) {
			return refuse(BadRequest, "no key can start with %.100q", prefix)
		} else if !wire.Prefixes(edge.Prefixes).Hold(prefix) {
			return refuse(Forbidden, "%q is outside the token's prefixes", prefix)
		}
	}
	return nil
}

// checkPush judges all of a push before any of it is made. It looks at no record: what the edge has acknowledged, no later edit may invalidate.
func checkPush(edge *token.Grant, push wire.Push) error {
	if uint32(push.Stream.Member()) != wire.StreamTag(edge.Name) {
		return refuse(Forbidden, "stream %s is not one of %s's", push.Stream, edge.Name)
	}
	for i, op := range push.Ops {
		if inexact(push.Label(i)) {
			return refuse(BadRequest, "a stream may have %d operations", wire.CounterMax)
		} else if len(op.Writes) == 0 && unblocked(push, i) { // its edge has set it aside
			continue
		} else if err := CheckOp(edge.Prefixes, op); err != nil {
			return err
		}
	}
	return nil
}

// CheckOp is all that a home asks of an operation. An edge asks it too, so that it acknowledges nothing which would block its stream.
func CheckOp(granted wire.Prefixes, op wire.Op) error {
	if len(op.Writes) == 0 || !wellSpelled(op.Author, causal.NameBytesMax) {
		return refuse(BadRequest, "an operation needs a write, and an author of at most %d bytes of text", causal.NameBytesMax)
	}
	keys, written, counted := map[string]bool{}, 0, 0
	for _, w := range op.Writes {
		key := wire.ClientKey(w.Key)
		switch written += len(key) + len(w.Value); {
		case key == "" || !wellSpelled(key, keyBytesMax):
			return refuse(BadRequest, "%.100q is no key", key)
		case !granted.Hold(w.Key):
			return refuse(Forbidden, "%q is outside the token's prefixes", key)
		case keys[w.Key]:
			return refuse(BadRequest, "an operation writes %q twice", key)
		case len(w.Value) > document.BytesMax || written > writtenBytesMax:
			return refuse(TooLarge, "a value may have %d bytes, and an operation %d", document.BytesMax, writtenBytesMax)
		}
		keys[w.Key] = true
		counts, err := checkWrite(w)
		if counted += counts; counted > countedBytesMax {
			return refuse(TooLarge, "an operation's counters may take %d bytes", countedBytesMax)
		} else if errors.Is(err, document.ErrTooLarge) {
			return refuse(TooLarge, "%q: %v", key, err)
		} else if err != nil {
			return refuse(BadRequest, "%q: %v", key, err)
		}
	}
	return nil
}

func inexact(d causal.Dot) bool { return d.Counter > wire.CounterMax }

// checkWrite returns about how many bytes the write's sums and offsets take.
func checkWrite(w wire.Write) (counted int, _ error) {
	if w.Delete && len(w.Value) > 0 {
		return 0, errors.New("a delete has no value")
	} else if fileref.IsKey(w.Key) && !w.Delete {
		if _, err := fileref.Parse(w.Value); err != nil {
			return 0, errors.New("that is no file's record")
		}
	} else if document.IsKey(w.Key) && !w.Delete {
		if compact, err := document.CheckPatch(w.Value); err != nil {
			return 0, err
		} else if !bytes.Equal(compact, w.Value) {
			return 0, errors.New("a patch may have no white space")
		}
	}
	for i, c := range w.Offsets {
		if !strings.HasPrefix(c.Path, "/") || !utf8.ValidString(c.Path) || len(c.Path) > causal.PathBytesMax || i > 0 && w.Offsets[i-1].Compare(c) >= 0 {
			return 0, errors.New("offsets must be of fields, and in order")
		}
	}
	if slices.ContainsFunc(namedBy(w), inexact) ||
		slices.ContainsFunc(slices.Concat(w.Ancestry.Known, w.Ancestry.Hearsay), func(r causal.Range) bool { return inexact(r.Last()) }) {
		return 0, fmt.Errorf("no dot has a counter over %d", wire.CounterMax)
	}
	effect, err := w.Effect()
	sums, offsets := effect.Counts(&causal.Header{}, causal.Byline{Label: causal.Dot{Counter: 1}}, 0)
	for _, counts := range [...]causal.Counts{sums, offsets} {
		for i, c := range counts {
			if counted += countBytes; i == 0 || c.Path != counts[i-1].Path {
				counted += len(c.Path)
			}
		}
	}
	return counted, err
}
