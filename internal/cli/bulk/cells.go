package bulk

import (
	"bytes"
	"encoding/json"
	"strings"
)

// adoptLineEnds gives a row's cell the value that its field holds, if that differs only in having LF for each CR LF.
// Release 2.0 stored cells so, and the same sheet must not conflict with them.
func (l *line) adoptLineEnds(held facts) {
	var cells map[string]json.RawMessage
	if !l.isRow || !bytes.Contains(l.value, []byte(`\r\n`)) || json.Unmarshal(l.value, &cells) != nil {
		return
	}
	for name, cell := range cells {
		var text string
		if json.Unmarshal(cell, &text) != nil || !strings.Contains(text, "\r\n") {
			continue
		}
		text = strings.ReplaceAll(text, "\r\n", "\n")
		if held.has(factsIn(spell(map[string]string{name: text}))) {
			cells[name] = spell(text)
		}
	}
	if l.whole == nil {
		l.whole = l.value
	}
	l.value = spell(cells)
}
