// Package display spells values, counts, sizes and times for a person at the command line.
package display

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

// previewRunes keeps a table's row to about one line.
const previewRunes = 72

// Printable returns a value as it is, or quoted if it could drive a terminal.
func Printable(value []byte) string {
	unsafe := func(r rune) bool { return !unicode.IsGraphic(r) && r != '\n' && r != '\t' }
	if text := string(value); utf8.Valid(value) && !strings.ContainsFunc(text, unsafe) {
		return strings.TrimSuffix(text, "\n")
	}
	return strconv.Quote(string(value))
}

// Preview returns the start of a value, on one line.
func Preview(value []byte) string {
	start := value[:min(len(value), 16*previewRunes)]
	if utf8.Valid(value) {
		start = []byte(strings.ToValidUTF8(string(start), "")) // The cut may have split a rune.
	}
	runes := []rune(strings.Join(strings.Fields(Printable(start)), " "))
	if len(runes) <= previewRunes && len(start) == len(value) {
		return string(runes)
	}
	return string(runes[:min(len(runes), previewRunes-1)]) + "…"
}

func Timestamp(t time.Time) string { return t.Local().Format(time.DateTime) }

// Saved returns when an edit was made: at its edge if that is known, or else at the member that entered it.
func Saved(atEdge *time.Time, entered time.Time) string {
	if atEdge != nil {
		return Timestamp(*atEdge)
	}
	return Timestamp(entered)
}

// Count spells a number of things, as in "1 key" or "2,000 keys".
func Count[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func Size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

// Span rounds some seconds for a person to read.
func Span(seconds float64) time.Duration {
	d := time.Duration(seconds * float64(time.Second))
	if d < time.Second {
		return d.Round(time.Millisecond)
	}
	return d.Round(time.Second)
}

// ShellWord quotes a word, if it must be, for a command that the user may paste.
func ShellWord(word string) string {
	special := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("/._-:@=+,", r)
	}
	if word != "" && !strings.ContainsFunc(word, special) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// Some lists names, or the first few of many.
func Some(names []string) string {
	const shown = 8
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}

// Help lays out a command's longer description, and its examples.
func Help(description string, examples ...string) string {
	return fmt.Sprintf("%s\n\nExamples:\n\n\t%s", description, strings.Join(examples, "\n\t"))
}
