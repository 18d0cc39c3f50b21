package datafile

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// CSVOptions say how to read a CSV.
type CSVOptions struct {
	Delimiter    rune     // a comma, if zero
	Required     []string // columns that the header must have
	Numbers      []string // columns whose cells are numbers, or lists of them with commas between. An empty cell is null
	DecimalPoint bool     // a point in a number marks decimals, whatever the delimiter
	KeepTotals   bool     // takes a row that looks like a spreadsheet's totals for a record
	KeepHeaders  bool     // likewise, one that looks like another file's header
}

// CSV yields each row as an object, whose names are in the first row. Cells are strings, as they are written.
// Rows with nothing in them are skipped, and none may be longer than bytesMax.
func CSV(text io.Reader, bytesMax int, opts CSVOptions) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		r := csvReader{tape: newTape(text, bytesMax), names: map[string]bool{}, keepTotals: opts.KeepTotals, keepHeaders: opts.KeepHeaders}
		r.rows = csv.NewReader(r.tape)
		r.rows.Comma, r.rows.FieldsPerRecord, r.rows.ReuseRecord = cmp.Or(opts.Delimiter, ','), -1, true
		err := r.readHeader(opts)
		for err == nil {
			var record Record
			if record, err = r.next(); err == nil && !yield(record, nil) {
				return
			}
		}
		if err != io.EOF {
			yield(Record{}, err)
		}
	}
}

type csvReader struct {
	tape        *tape
	rows        *csv.Reader
	columns     []column
	names       map[string]bool // of the columns, in lower case
	object      []byte
	keepTotals  bool
	keepHeaders bool
}

type column struct {
	name     string // empty for one that a spreadsheet has added, which must stay empty
	quoted   []byte // the name in JSON
	isNumber bool
	required bool
	// decimalPoint says that its points are known to mark decimals, and not thousands.
	decimalPoint bool
}

// row returns the next row that is not blank.
func (r *csvReader) row() (Record, []string, error) {
	for {
		cells, err := r.rows.Read()
		_, isMalformed := errors.AsType[*csv.ParseError](err)
		if err == io.EOF {
			return Record{}, nil, err
		} else if err != nil && !isMalformed {
			r.tape.skip("\r\n")
			return Record{}, nil, atLine(r.tape.line, explainRead(err))
		}
		text := bytes.TrimLeft(r.tape.takeUpTo(r.rows.InputOffset()), "\r\n")
		start := Place{Line: r.tape.line - int64(bytes.Count(text, []byte("\n")))}
		record := Record{Place: start, Text: bytes.TrimRight(text, "\r\n")}
		record.MayBeCut = !bytes.ContainsAny(text[max(len(text)-1, 0):], "\r\n\"")
		if bytes.HasPrefix(text[len(record.Text):], []byte("\r\r")) { // the parser takes only one CR for a part of the line's end
			cells, err = r.parse(record.Text, r.rows.TrimLeadingSpace)
		}
		if rest, marked := bytes.CutPrefix(record.Text, []byte("\ufeff")); marked && err != nil { // a joined file's quoted header
			cells, err = r.parse(rest, r.rows.TrimLeadingSpace)
		}
		if err != nil && r.columns == nil && !unicode.IsSpace(r.rows.Comma) { // a header such as "id", "kind"
			cells, err = r.parse(record.Text, true)
			r.rows.TrimLeadingSpace = true
		}
		malformed, isMalformed := errors.AsType[*csv.ParseError](err)
		restoreCRs(cells, record.Text)
		if record.Err = CheckText(record.Text); record.Err == nil && isMalformed {
			record.Err = fmt.Errorf(`%w: a cell that has a quote must be in quotes, with that one doubled, as in "5"" pipe"`, malformed.Err)
		}
		if isMalformed && malformed.Line > malformed.StartLine { // it has swallowed the rows that follow
			return Record{}, nil, atLine(record.Line, errUnclosedQuote)
		}
		if record.Err != nil || slices.ContainsFunc(cells, isFilled) {
			return record, cells, nil
		}
	}
}

// parse reads the text of one row again.
func (r *csvReader) parse(text []byte, trimSpace bool) ([]string, error) {
	if len(text) == 0 {
		return nil, nil
	}
	row := csv.NewReader(bytes.NewReader(text))
	row.Comma, row.TrimLeadingSpace = r.rows.Comma, trimSpace
	return row.Read()
}

// restoreCRs puts back the CR of each CR LF inside a row's quoted cells, which the parser drops.
func restoreCRs(cells []string, text []byte) {
	if !bytes.Contains(text, []byte("\r\n")) {
		return
	}
	for i, cell := range cells {
		lines := strings.Split(cell, "\n")
		for j := range len(lines) - 1 {
			var line []byte
			if line, text, _ = bytes.Cut(text, []byte("\n")); bytes.HasSuffix(line, []byte("\r")) {
				lines[j] += "\r"
			}
		}
		cells[i] = strings.Join(lines, "\n")
	}
}

var errUnclosedQuote = errors.New("a quote is opened in this row, and is not closed at the end of a cell")

func explainRead(err error) error {
	if err == errTooLong {
		return fmt.Errorf("%w: is a quote left open, or do lines end in a bare CR?", err)
	}
	return err
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

func (r *csvReader) readHeader(opts CSVOptions) error {
	header, names, err := r.row()
	if err != nil {
		return err
	}
	if err = header.Err; err == nil {
		err = r.nameColumns(names, opts)
	}
	switch other := r.otherDelimiter(header.Text); {
	case errors.Is(err, errNUL), errors.Is(err, errNotUTF8):
	case bytes.Contains(bytes.ReplaceAll(header.Text, []byte("\r\n"), nil), []byte("\r")):
		err = errors.New("its lines end in a bare CR, as old Macs wrote them: save it as CSV UTF-8")
	case err != nil && other != "":
		err = errors.New("the header's cells are separated by " + other)
	}
	if err != nil {
		return atLine(header.Line, err)
	}
	return nil
}

// otherDelimiter names the likely cause of a header that could not be used, if that is its delimiter.
func (r *csvReader) otherDelimiter(header []byte) string {
	advice, most := "", bytes.Count(header, []byte(string(r.rows.Comma)))
	for _, other := range []struct{ delimiter, advice string }{
		{",", "commas: leave out --delimiter"},
		{";", "semicolons: give --delimiter ';'"},
		{"\t", "tabs: give --delimiter tab"},
		{"|", "bars: give --delimiter '|'"},
	} {
		if n := bytes.Count(header, []byte(other.delimiter)); n > most {
			advice, most = other.advice, n
		}
	}
	return advice
}

func (r *csvReader) nameColumns(names []string, opts CSVOptions) error {
	// In a file that is typed as "id, kind", the space belongs to the delimiter. The parser would take a tab for one too.
	isTight := func(name string) bool { return !strings.HasPrefix(name, " ") }
	r.rows.TrimLeadingSpace = r.rows.TrimLeadingSpace || len(names) > 1 && !slices.ContainsFunc(names[1:], isTight) && !unicode.IsSpace(r.rows.Comma)
	opts.Numbers = splitLists(opts.Numbers, names)
	numbered := map[string]int{}
	for i := range names {
		name := nameOf(names[i])
		if numbered[name] != 0 && name != "" {
			return fmt.Errorf("the header has a duplicate: columns %d and %d are both called %.100q", numbered[name], i+1, name)
		}
		quoted, _ := jsontext.AppendQuote(nil, name) // it is UTF-8
		r.columns = append(r.columns, column{
			name: name, quoted: quoted, decimalPoint: opts.DecimalPoint || r.rows.Comma != ';',
			isNumber: slices.Contains(opts.Numbers, name), required: slices.Contains(opts.Required, name),
		})
		numbered[name], r.names[strings.ToLower(name)] = i+1, true
	}
	for _, name := range slices.Concat(opts.Required, opts.Numbers) {
		if numbered[name] == 0 {
			return fmt.Errorf("the header has no column %q. The first row must name the columns, and is %.300q",
				name, strings.Join(names, string(r.rows.Comma)))
		}
	}
	return nil
}

// nameOf returns the name of a heading's field, which does not depend on how the file's lines end.
func nameOf(heading string) string {
	return strings.ReplaceAll(strings.TrimSpace(heading), "\r\n", "\n")
}

// splitLists splits at its commas each of some texts that is not a column's whole name.
func splitLists(lists, header []string) (names []string) {
	for _, list := range lists {
		if slices.ContainsFunc(header, func(name string) bool { return nameOf(name) == list }) {
			names = append(names, list)
		} else {
			names = append(names, strings.Split(list, ",")...)
		}
	}
	return names
}

func (r *csvReader) next() (Record, error) {
	record, cells, err := r.row()
	if err == nil && record.Err == nil {
		record.Object, record.Err = r.objectOf(cells)
	}
	if errors.Is(record.Err, errJoined) {
		return Record{}, atLine(record.Line, record.Err)
	}
	return record, err
}

func (r *csvReader) objectOf(cells []string) (_ []byte, err error) {
	if len(cells) != len(r.columns) {
		return nil, fmt.Errorf("the header has %d columns, and this row has %d", len(r.columns), len(cells))
	} else if slices.EqualFunc(cells, r.columns, isNameOf) {
		return nil, errors.New("the row repeats the header, as when files are joined")
	} else if r.hasEveryName(cells) {
		return nil, fmt.Errorf("the row repeats the header in another order, %w", errJoined)
	} else if !r.keepHeaders && r.isAnotherHeader(cells) {
		return nil, fmt.Errorf("the row %.100q looks like another header, %w, or give --keep-headers if it is a record", strings.Join(cells, string(r.rows.Comma)), errJoined)
	} else if label, ok := totalsLabel(cells); ok && !r.keepTotals {
		return nil, fmt.Errorf("%q and numbers look like a row of totals: remove it, or give --keep-totals if it is a record", label)
	}
	object := append(r.object[:0], '{')
	for i, c := range r.columns {
		if c.name == "" && isFilled(cells[i]) {
			return nil, fmt.Errorf("column %d has %.100q, and no name in the header", i+1, cells[i])
		} else if c.name == "" {
			continue
		}
		if len(object) > 1 {
			object = append(object, ',')
		}
		object = append(append(object, c.quoted...), ':')
		if !c.isNumber {
			object, _ = jsontext.AppendQuote(object, cells[i]) // it is UTF-8
		} else if object, err = r.columns[i].appendNumber(object, strings.TrimSpace(cells[i])); err != nil {
			return nil, fmt.Errorf("the column %q has %.100q, %w", c.name, cells[i], err)
		}
	}
	r.object = append(object, '}')
	return r.object, nil
}

// errJoined ends a file, since every later row would have its cells under the wrong names.
var errJoined = errors.New("as when files are joined: import each by itself")

// headingIn returns the name that a cell would give, if it were in the header of a file that had been joined on.
func headingIn(cell string) string { return nameOf(strings.Trim(cell, "\ufeff \t")) }

func isNameOf(cell string, c column) bool { return strings.EqualFold(headingIn(cell), c.name) }

func (r *csvReader) hasEveryName(cells []string) bool {
	for _, c := range r.columns {
		if !slices.ContainsFunc(cells, func(cell string) bool { return isNameOf(cell, c) }) {
			return false
		}
	}
	return true
}

// isAnotherHeader reports whether a row has a required column's name in that column, or has two of the names and no digit.
// One name anywhere else is often data, as "wagon" is in a column of kinds.
// If the header has digits too, a row with some need only have a required name among its two, and no figure unless the header has one.
func (r *csvReader) isAnotherHeader(cells []string) bool {
	for i, c := range r.columns {
		if c.required && isNameOf(cells[i], c) {
			return true
		}
	}
	named := map[string]bool{}
	for _, cell := range cells {
		if name := strings.ToLower(headingIn(cell)); name != "" && r.names[name] {
			named[name] = true
		}
	}
	if len(named) < 2 || !slices.ContainsFunc(cells, hasDigit) {
		return len(named) >= 2
	}
	sign := hasDigit
	if slices.ContainsFunc(cells, isFigure) {
		sign = isFigure
	}
	return slices.ContainsFunc(r.columns, func(c column) bool { return sign(c.name) }) &&
		slices.ContainsFunc(r.columns, func(c column) bool { return c.required && named[strings.ToLower(c.name)] })
}

// isFigure reports whether a cell is a number with no letter and no year, as few headings are.
func isFigure(cell string) bool { return amount.MatchString(cell) && !year.MatchString(cell) }

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

var (
	wordForTotal = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum):?$`)
	year         = regexp.MustCompile(`\b(19|20)\d\d(\d\d){0,2}\b`) // perhaps with its month and day
	amount       = regexp.MustCompile(`^\PL*\d\PL*$`)               // with any sign, currency or separators
)

// totalsLabel returns the row's first filled cell, if that says "Total" or the like, and only amounts follow it.
func totalsLabel(cells []string) (label string, ok bool) {
	first := slices.IndexFunc(cells, isFilled)
	label, rest := strings.TrimSpace(cells[first]), cells[first+1:]
	isText := func(cell string) bool { return isFilled(cell) && !amount.MatchString(cell) }
	return label, wordForTotal.MatchString(label) && slices.ContainsFunc(rest, isFilled) && !slices.ContainsFunc(rest, isText)
}

var (
	plainNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?$`)
	// Spreadsheets put semicolons between cells where the comma marks decimals, and there a point marks thousands.
	pointOfThousands = regexp.MustCompile(`^-?[1-9]\d{0,2}\.\d{3}$`)
)

func (c *column) appendNumber(object []byte, cell string) ([]byte, error) {
	switch {
	case cell == "":
		return append(object, "null"...), nil
	case !plainNumber.MatchString(cell):
		return nil, errors.New("which is not a number such as -1234.5, with no comma, unit or leading zero")
	case !c.decimalPoint && pointOfThousands.MatchString(cell):
		return nil, errors.New("whose point may mark thousands: leave it out if so, or else give --decimal-point")
	}
	c.decimalPoint = c.decimalPoint || strings.Contains(cell, ".") // a column has one kind of point
	return append(object, cell...), nil
}
