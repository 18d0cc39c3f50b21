package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"depotledger.example/depot/client"
)

// previewRunes keeps a table's row to about one line.
const previewRunes = 72

// printable returns a value as it is, or quoted if it could drive a terminal.
func printable(value []byte) string {
	unsafe := func(r rune) bool { return !unicode.IsGraphic(r) && r != '\n' && r != '\t' }
	if text := string(value); utf8.Valid(value) && !strings.ContainsFunc(text, unsafe) {
		return strings.TrimSuffix(text, "\n")
	}
	return strconv.Quote(string(value))
}

// preview returns the start of a value, on one line.
func preview(value []byte) string {
	start := value[:min(len(value), 16*previewRunes)]
	if utf8.Valid(value) {
		start = []byte(strings.ToValidUTF8(string(start), "")) // The cut may have split a rune.
	}
	runes := []rune(strings.Join(strings.Fields(printable(start)), " "))
	if len(runes) <= previewRunes && len(start) == len(value) {
		return string(runes)
	}
	return string(runes[:min(len(runes), previewRunes-1)]) + "…"
}

// showSiblings prints each of an item's values in full, numbered from 1.
func showSiblings(w io.Writer, item client.Item) {
	fmt.Fprintf(w, "%s has %s\n", item.Key, count(len(item.Siblings), "sibling"))
	for i, s := range item.Siblings {
		fmt.Fprintf(w, "\n[%d] from %s at %s, dot %s\n", i+1, s.Member+byAuthor(s.Author), timestamp(s.Time), s.Dot)
		fmt.Fprintf(w, "    %s\n", strings.ReplaceAll(printable(s.Value), "\n", "\n    "))
	}
	fmt.Fprintf(w, "\ncontext: %s\n", item.Context)
}

func byAuthor(name string) string {
	if name == "" {
		return ""
	}
	return " (" + name + ")"
}

func timestamp(t time.Time) string { return t.Local().Format(time.DateTime) }

// count spells a number of things, as in "1 key" or "2,000 keys".
func count[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

// span rounds some seconds for a person to read.
func span(seconds float64) time.Duration {
	d := time.Duration(seconds * float64(time.Second))
	if d < time.Second {
		return d.Round(time.Millisecond)
	}
	return d.Round(time.Second)
}

// shellWord quotes a word, if it must be, for a command that the user may paste.
func shellWord(word string) string {
	special := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("/._-:@=+,", r)
	}
	if word != "" && !strings.ContainsFunc(word, special) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
