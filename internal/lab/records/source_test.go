package records

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

func TestValuesFromAFileAreItsObjectsAndNameTheirWrite(t *testing.T) {
	file := func(text string) Values {
		path := filepath.Join(t.TempDir(), "lines")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		return Values(path)
	}
	c := Catalog{Seed: 1, Records: 100, Values: file("{\"line\": 1}\n {\"line\": 2}")}
	if err := c.Check(); err != nil {
		t.Fatal(err)
	}
	lines := map[int]bool{}
	for i := range c.Records {
		value := c.AppendValue(nil, c.Key(i), NewID(3, i))
		var object struct{ Line int }
		if id, err := c.Identify(c.Key(i), value); err != nil || id != NewID(3, i) || json.Unmarshal(value, &object) != nil {
			t.Fatalf("%s is not JSON that names its write: %v", value, err)
		}
		lines[object.Line] = true
	}
	if !lines[1] || !lines[2] {
		t.Errorf("the values came from the lines %v, want both", lines)
	}
	for _, c.Values = range []Values{file(""), file("[1]\n"), file("{}\n"), file("{\"torn\":\n"), "no-such-file"} {
		if c.Check() == nil {
			t.Errorf("%s passed", c.Values)
		}
	}
}
