package api

import (
	"net/http"
	"sort"
	"unicode/utf8"

	"depotledger.example/depot/internal/storage/store"
)

func (c adminCall) scrub() error {
	if err := c.refuseBody(); err != nil {
		return err
	}
	c.node.Scrub()
	c.audit("began a scrub")
	c.sendJSON(http.StatusAccepted, jsonType, c.node.Status().Scrub)
	return nil
}

func (c adminCall) listDamage() error {
	c.sendJSON(http.StatusOK, jsonType, map[string]any{"ranges": keyRanges(c.node.Damaged())})
	return nil
}

type keyRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

func keyRanges(ranges []store.Range) []keyRange {
	listed := make([]keyRange, len(ranges))
	for i, r := range ranges {
		listed[i] = keyRange{From: textFrom(r.From), To: textFrom(r.To)}
	}
	return listed
}

// textFrom returns the first UTF-8 text that does not sort before a bound, or "" if there is none. It parts the keys as the bound does,
// which may have been cut inside a character, and which JSON would then move.
func textFrom(bound string) string {
	const surrogatesFrom, surrogates = 0xD800, 0x800
	character := func(n int) string {
		if n >= surrogatesFrom {
			n += surrogates
		}
		return string(rune(n))
	}
	for i := range bound {
		if r, size := utf8.DecodeRuneInString(bound[i:]); r != utf8.RuneError || size > 1 {
			continue
		}
		const characters = utf8.MaxRune + 1 - surrogates
		if n := sort.Search(characters, func(n int) bool { return character(n) > bound[i:] }); n < characters {
			return bound[:i] + character(n)
		} else if i == 0 {
			return ""
		}
		return textFrom(bound[:i-1] + string([]byte{bound[i-1] + 1}))
	}
	return bound
}
