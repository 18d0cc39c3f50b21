package datafile

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"depotledger.example/depot/internal/bugtest"
)

const testBytesMax = 200

// transcript has each record's place with its object or error, and then any error that ended the file.
func transcript(records iter.Seq2[Record, error]) (lines []string) {
	for record, err := range records {
		switch {
		case err != nil:
			lines = append(lines, "stop at "+err.Error())
		case record.Err != nil:
			lines = append(lines, fmt.Sprintf("%v: bad <%s>: %v", record.Place, record.Text, record.Err))
		default:
			lines = append(lines, fmt.Sprintf("%v: %s", record.Place, record.Object))
		}
	}
	return lines
}

// wantRecords compares the start of each line, whether the file comes whole or a byte at a time.
func wantRecords(t *testing.T, file string, read func(io.Reader) iter.Seq2[Record, error], want []string) {
	t.Helper()
	for _, r := range []io.Reader{strings.NewReader(file), iotest.OneByteReader(strings.NewReader(file))} {
		if got := transcript(read(r)); !slices.EqualFunc(got, want, strings.HasPrefix) {
			t.Fatalf("%q gave\n%q, and not\n%q", file, got, want)
		}
	}
}

func readJSON(r io.Reader) iter.Seq2[Record, error] { return JSON(r, testBytesMax) }

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	io.WriteString(w, text)
	w.Close()
	return packed.String()
}

func readText(file string) (string, error) {
	text, err := Text(strings.NewReader(file))
	if err != nil {
		return "", err
	}
	all, err := io.ReadAll(text)
	return string(all), err
}

func TestEveryEncodingGivesTheSameText(t *testing.T) {
	const want = "Zoë 🚂\r\n"
	little, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(want)
	big, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(want)
	for _, file := range []string{want, "\ufeff" + want, little, big, gzipped(little), gzipped(want[:4]) + gzipped(want[4:])} {
		if got, err := readText(file); got != want || err != nil {
			t.Errorf("%q gave %q and %v", file, got, err)
		}
	}
	for file, want := range map[string]string{"Zo\xeb": "Zo\xeb", "\ufeffZo\xeb": "Zo\xeb", "": "", "a": "a"} {
		if got, err := readText(file); got != want || err != nil {
			t.Errorf("%q gave %q and %v", file, got, err)
		}
	}
}

func TestAGzipFileThatIsCutIsNamedAsTheCause(t *testing.T) {
	for _, text := range []string{"{\"a\":1}\n{\"a\":22}\n", "[{\"a\":1},\n{\"a\":22}]", "a\n1\n22\n"} {
		whole := gzipped(text)
		for cut := 3; cut < len(whole); cut++ {
			var said string
			if text, err := Text(strings.NewReader(whole[:cut])); err != nil {
				said = err.Error()
			} else if StartsAsJSON(text) {
				said = strings.Join(transcript(readJSON(text)), "\n")
			} else {
				said = strings.Join(transcript(CSV(text, testBytesMax, CSVOptions{})), "\n")
			}
			if !strings.Contains(said, "the gzip file is cut short") || strings.Contains(said, `"2"`) {
				t.Errorf("%q cut at %d: %s", text, cut, said)
			}
		}
	}
}

func TestJSONInEveryLayout(t *testing.T) {
	long := strings.Repeat("x", testBytesMax)
	for file, want := range map[string][]string{
		"":                             nil,
		" [ ]\n":                       nil,
		"{\"a\":1}\r\n\r\n{\"a\":2}":   {`line 1: {"a":1}`, `line 3: {"a":2}`},
		"{\n \"a\": 1\n}\n{\n}\n":      {"line 1: {\n \"a\": 1\n}", "line 4: {\n}"},
		`[{"a":1},{"a":1}]`:            {`line 1: {"a":1}`, `line 1, record 2: {"a":1}`},
		"[\n {},\n 7,\n {}\n]\n[{}]\n": {"line 2: {}", "line 3: bad <7>: not a JSON object", "line 4: {}", "line 6: {}"},

		"{\"a\":\n{}\n{}\n":        {`line 1: bad <{"a":>: the JSON is cut short`, "line 2: {}", "line 3: {}"},
		"{\"a\":\"b\r\nno\n[1\n{}": {`line 1: bad <{"a":"b>: the JSON is broken`, "line 2: bad <no>: not a JSON", "line 3: bad <[1>", "line 4: {}"},
		"{}\n{\"a\"":               {"line 1: {}", `line 2: bad <{"a">: the JSON is cut short`},
		"\"a\",\"b\"\n{}":          {`line 1: bad <"a","b">: not a JSON object`, "line 2: {}"},
		"{}\n]\n{}":                {"line 1: {}", "line 2: bad <]>", "line 3: {}"},
		"[{\"a\":\"\xe9\"},{}]":    {"line 1: bad <{\"a\":\"\xe9\"}>: it is not UTF-8", "line 1, record 2: {}"},
		"{\x00}\x00":               {"line 1: bad <{\x00}\x00>: it has NUL bytes"},

		"[\x00{\x00":                     {"stop at line 1: it has NUL bytes"},
		"[{},\n{}":                       {"line 1: {}", "line 2: {}", "stop at line 2: the JSON is cut short"},
		"[{},\n{\n\"a\" 1},\n{}]":        {"line 1: {}", "stop at line 3: the JSON is broken"},
		"{\n\"a\": oops,\n\"b\":\n{}\n}": {"stop at line 2: the JSON is broken"},
		"{}\n{\"a\":\"" + long:           {"line 1: {}", "stop at line 2: too long"},
		"{}\nno" + long:                  {"line 1: {}", "stop at line 2: too long"},
	} {
		wantRecords(t, file, readJSON, want)
	}
}

func TestCSVIsReadExactlyOrItsFaultIsNamed(t *testing.T) {
	for _, c := range []struct {
		file      string
		delimiter rune
		want      []string
	}{
		{"", 0, nil},
		{"id,n\n", 0, nil},
		{"\r\nid, n,\r\n007, 1.50 ,\r\n,,\r\n\r\n\"a,\"\"b\"\"\r\nc\",,\r\n x ,-2e3,", 0,
			[]string{`line 3: {"id":"007","n":1.50}`, `line 6: {"id":"a,\"b\"\r\nc","n":null}`, `line 8: {"id":" x ","n":-2e3}`}},
		{"id;n\nd;1.250\nc;1,5\na,b;1.25\ne;1.250\n", ';',
			[]string{`line 2: bad <d;1.250>: the column "n" has "1.250", whose point`, `line 3: bad <c;1,5>: the column "n" has "1,5"`,
				`line 4: {"id":"a,b","n":1.25}`, `line 5: {"id":"e","n":1.250}`}},
		{"id,n\na\nb,1,2\nc,007\n5\" pipe,1\nZo\xeb,1\n\ufeffid,n\nz,1", 0, []string{
			"line 2: bad <a>: the header has 2 columns, and this row has 1", "line 3: bad <b,1,2>: the header has 2 columns, and this row has 3",
			"line 4: bad <c,007>: the column", `line 5: bad <5" pipe,1>: bare "`, "line 6: bad <Zo\xeb,1>: it is not UTF-8",
			"line 7: bad <\ufeffid,n>: the row repeats the header", `line 8: {"id":"z","n":1}`}},
		{"n, id\n1, \"a, b\"\n2, c", 0, []string{`line 2: {"n":1,"id":"a, b"}`, `line 3: {"n":2,"id":"c"}`}},
		{"id,n,\na,1,lost", 0, []string{`line 2: bad <a,1,lost>: column 3 has "lost", and no name`}},
		{"n,id\r\r\n1,a\r\r\n\r\r\n2,\"b\nc\r\n\"\r\r\n", 0, []string{`line 2: {"n":1,"id":"a"}`, `line 4: {"n":2,"id":"b\nc\r\n"}`}},
		{"\"n\", \"id\"\n1, \"a, b\"\n", 0, []string{`line 2: {"n":1,"id":"a, b"}`}},
		{"id,n\nID,N\n", 0, []string{"line 2: bad <ID,N>: the row repeats the header"}},

		{"id,n\nn,id\n1,2\n", 0, []string{"stop at line 2: the row repeats the header in another order"}},
		{"id,n\n\ufeff\"n\",\"id\"\n1,2\n", 0, []string{"stop at line 2: the row repeats the header in another order"}},
		{"id,n,kind\nid,n,depot\na,1,york\n", 0, []string{`stop at line 2: the row "id,n,depot" looks like another header`}},
		{"id,kind,n\n\ufeffID,depot,2027\na,york,1\n", 0, []string{"stop at line 2: the row"}},
		{"n,id,kind\n1,a,axle\nid,depot,n\n2,york,3\n", 0, []string{`line 2: {"n":1,"id":"a","kind":"axle"}`, "stop at line 3: the row"}},
		{"id,n,kind,site\na,,id,york\nb,7,site,kind\n", 0, []string{`line 2: {"id":"a","n":null,"kind":"id"`, `line 3: {"id":"b","n":7,"kind":"site"`}},
		{"id,n,kind,site\nW-1,,site,kind\n", 0, []string{`line 2: {"id":"W-1","n":null,"kind":"site"`}},
		{"id,n,2026\nn,id,2027\n1,b,5\n", 0, []string{`stop at line 2: the row "n,id,2027" looks like another header`}},
		{"id,n,q1\nn,id,2027/28\n", 0, []string{"stop at line 2: the row"}},
		{"id,n,Jan 26\nn,id,Feb 26\n", 0, []string{"stop at line 2: the row"}},
		{"id,n,1\nn,id,2\n", 0, []string{"stop at line 2: the row"}},
		{"id,kind,at,n,km2026\n1001,id,n,7,2026\n", 0, []string{`line 2: {"id":"1001","kind":"id","at":"n"`}},
		{"id,kind,at,n,2026\nW-1,id,n,,5200\n", 0, []string{`line 2: {"id":"W-1","kind":"id","at":"n"`}},
		{"id;n\na;1", 0, []string{"stop at line 1: the header's cells are separated by semicolons"}},
		{"\"id\";\"n\"\n", 0, []string{"stop at line 1: the header's cells are separated by semicolons"}},
		{"id\tn\n", 0, []string{"stop at line 1: the header's cells are separated by tabs"}},
		{"id,n,id \n", 0, []string{"stop at line 1: the header has a duplicate: columns 1 and 3"}},
		{"\nParts list\nid,n\n", 0, []string{`stop at line 2: the header has no column "id"`}},
		{"id,m\n", 0, []string{`stop at line 1: the header has no column "n"`}},
		{"id,n,x\ra,1,b\r", 0, []string{"stop at line 1: its lines end in a bare CR"}},
		{"PK\x03\x04\x14\x00", 0, []string{"stop at line 1: it has NUL bytes"}},
		{"id,n\n\"a,1\nb,2\n", 0, []string{"stop at line 2: a quote is opened"}},
		{"id,n\n\"a,1\n" + strings.Repeat("b,2\n", testBytesMax), 0, []string{"stop at line 2: too long"}},
	} {
		opts := CSVOptions{Delimiter: c.delimiter, Required: []string{"id"}, Numbers: []string{"n"}}
		wantRecords(t, c.file, func(r io.Reader) iter.Seq2[Record, error] { return CSV(r, testBytesMax, opts) }, c.want)
	}
}

func TestALongFileIsNotHeldInMemory(t *testing.T) {
	const records = 100_000
	tape := newTape(strings.NewReader("["+strings.Repeat(`{"a":"some text"},`, records)+"{}]"), 1<<20)
	r, read := newJSONReader(tape), 0
	for _, err := r.next(); err == nil; _, err = r.next() {
		read++
	}
	if read != records+1 || len(tape.buffer) > 4*bufferBytes {
		t.Errorf("read %d records, with a buffer of %d bytes", read, len(tape.buffer))
	}
}

// Whatever a file holds, each record has a place of its own, and its text is on the line that it names.
func FuzzRecordsAreWhereTheySay(f *testing.F) {
	for _, seed := range []string{"a,b\n\r\r\n1,\"2\n\"\n3\n", "[{},\n1]", "{\"a\":\n{}\nx{}\n{} {}"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, file string) {
		lines := strings.SplitAfter(file, "\n")
		for _, records := range []iter.Seq2[Record, error]{
			readJSON(strings.NewReader(file)), CSV(strings.NewReader(file), testBytesMax, CSVOptions{}),
		} {
			places := map[Place]bool{}
			for record, err := range records {
				if err != nil {
					continue
				}
				first, _, _ := strings.Cut(string(record.Text), "\n")
				if places[record.Place] || !strings.Contains(lines[record.Line-1], first) {
					t.Fatalf("%q is not alone at %v", record.Text, record.Place)
				}
				places[record.Place] = true
			}
		}
	})
}

func TestARowOfCodesIsNoHeaderThoughTheHeaderHasADigit(t *testing.T) {
	bugtest.ExpectFailure(t, "Dusk6b", `looks like another header`, func(t *testing.T) {
		read := func(r io.Reader) iter.Seq2[Record, error] {
			return CSV(r, testBytesMax, CSVOptions{Required: []string{"wagon"}})
		}
		wantRecords(t, "wagon,kind,at,depot,bay2026\nW-1,wagon,depot,York,B7\n", read, []string{`line 2: {"wagon":"W-1"`})
	})
}
