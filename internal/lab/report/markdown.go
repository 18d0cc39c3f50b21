package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A page is Markdown that is being written.
type page struct{ strings.Builder }

func (p *page) heading(text string) { p.say("## %s", text) }

// say writes a paragraph.
func (p *page) say(format string, args ...any) { fmt.Fprintf(p, format+"\n\n", args...) }

// table writes one whose headings are parted by " | ". Each number in it is rounded, and a Duration is in seconds.
func (p *page) table(headings string, rows [][]any) {
	fmt.Fprintf(p, "| %s |\n|%s\n", headings, strings.Repeat(" --- |", strings.Count(headings, " | ")+1))
	for _, row := range rows {
		for _, cell := range row {
			fmt.Fprintf(p, "| %s ", spell(cell))
		}
		io.WriteString(p, "|\n")
	}
	io.WriteString(p, "\n")
}

// spell gives a number two digits or more, and commas. Infinity is "never", and NaN is nothing.
func spell(cell any) string {
	switch v := cell.(type) {
	case time.Duration:
		return spell(seconds(v))
	case int:
		return withCommas(strconv.Itoa(v))
	case float64:
		switch size := math.Abs(v); {
		case math.IsNaN(v):
			return ""
		case math.IsInf(v, 0):
			return "never"
		case size >= 9.95 || math.Abs(v-math.Round(v)) < 1e-9:
			return withCommas(strconv.FormatFloat(v, 'f', 0, 64))
		case size >= 0.995:
			return strconv.FormatFloat(v, 'f', 1, 64)
		}
		return strconv.FormatFloat(v, 'f', 2, 64)
	}
	return strings.NewReplacer("|", `\|`, "\n", " ").Replace(fmt.Sprint(cell))
}

func withCommas(digits string) string {
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// quantile sorts some values, and returns the least that is at or above a share q of them. With none, it is NaN.
func quantile(values []float64, q float64) float64 {
	if slices.Sort(values); len(values) == 0 {
		return math.NaN()
	}
	return values[max(0, int(math.Ceil(q*float64(len(values))))-1)]
}

// halfMostLast returns a cell each for half of some times, 90% and the last, in seconds.
func halfMostLast(t Times) []any {
	return []any{t.Millis(0.5) / 1000, t.Millis(0.9) / 1000, t.Millis(1) / 1000}
}
