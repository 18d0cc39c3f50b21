package sheet

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// textMark goes before a string that a spreadsheet could take for something else.
const textMark = "'"

var (
	months = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
	// restOfDate matches what makes a date of a month's first three letters.
	restOfDate = regexp.MustCompile(`(?i)^[a-z]*[\s./-]*\d`)
	// innerFormula matches what would begin a formula if the file were split at semicolons or tabs, as is usual in
	// some countries. A cell's quotes are then in the middle of another cell, and protect neither that nor a line break.
	innerFormula = regexp.MustCompile(`[;\t\r\n][\s"]*[-=+@＝＋－＠]`)
	// thousands matches a number as a spreadsheet saves it once its column has been formatted. No value has such a cell.
	thousands = regexp.MustCompile(`^-?\d{1,3}(,\d{3})+(\.\d+)?$`)
)

func hasThousands(cell string) bool {
	return strings.Contains(cell, ",") && thousands.MatchString(cell)
}

// isConverted reports whether a spreadsheet reads some text as a boolean or a date, though it begins with a letter.
func isConverted(text string) bool {
	beginsWith := func(month string) bool { return strings.EqualFold(text[:len(month)], month) }
	return isBoolean(strings.TrimSpace(text)) || len(text) > 3 && slices.ContainsFunc(months, beginsWith) && restOfDate.MatchString(text[3:])
}

func isBoolean(text string) bool {
	return strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
}

func hasInnerFormula(text string) bool {
	return strings.ContainsAny(text, ";\t\r\n") && innerFormula.MatchString(text)
}

// cellOf returns the cell of a well-formed JSON value. That of a null, or of nothing, is empty.
func cellOf(value []byte) string {
	switch {
	case len(value) == 0 || value[0] == 'n':
		return ""
	case value[0] == '"':
		if text, err := jsontext.AppendUnquote(nil, value); err == nil {
			return textCell(string(text))
		}
	case value[0] != '[' && value[0] != '{':
		return string(value)
	}
	return jsonCell(value)
}

// textCell returns the cell of a string.
func textCell(text string) string {
	isUnprintable := func(r rune) bool { return unicode.IsControl(r) && r != '\n' && r != '\t' }
	if strings.ContainsFunc(strings.ReplaceAll(text, "\r\n", "\n"), isUnprintable) || hasInnerFormula(text) {
		quoted, _ := jsontext.AppendQuote(nil, text) // keys, paths and values are valid UTF-8
		return jsonCell(quoted)
	}
	if first, _ := utf8.DecodeRuneInString(text); !unicode.IsLetter(first) && first != '/' || isConverted(text) {
		return textMark + text
	}
	return text
}

// jsonCell returns a string, an array or an object as JSON on one line, in which no formula can begin.
func jsonCell(value []byte) string {
	if bytes.ContainsAny(value, "\t\r\n") {
		compact := jsontext.Value(value).Clone()
		_ = compact.Compact() // it is well formed
		value = compact
	}
	if text := string(value); !hasInnerFormula(text) {
		return text
	}
	return strings.ReplaceAll(string(value), ";", `\u003b`) // only a string can have one
}

// semicolons gives JSON back the spelling that it had before jsonCell.
var semicolons = strings.NewReplacer(`\\`, `\\`, `\u003b`, ";")

// valueOf undoes cellOf for a cell that is not empty. One that somebody has typed, and that is not JSON, is a string.
func valueOf(cell string) []byte {
	if text, marked := strings.CutPrefix(cell, textMark); marked {
		cell = text
	} else if isBoolean(cell) { // a spreadsheet saves them in capitals
		return strconv.AppendBool(nil, strings.EqualFold(cell, "true"))
	} else if strings.IndexByte(`"[{-0123456789`, cell[0]) >= 0 && jsontext.Value(cell).IsValid() {
		return []byte(semicolons.Replace(strings.TrimSpace(cell)))
	}
	quoted, _ := jsontext.AppendQuote(nil, cell) // the caller has checked that it is UTF-8
	return quoted
}
