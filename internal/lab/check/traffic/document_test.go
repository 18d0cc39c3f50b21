package traffic

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/lab/check/history"
)

func TestADocumentNamesTheWritesThatItIsMadeOf(t *testing.T) {
	d := &digits{owners: map[string][]history.WriteID{}}
	for id := range history.WriteID(3) {
		d.take(history.FieldKey("k", "/stock"), 10+id) // 1, 4 and 16
	}
	d.take(history.FieldKey("k", "/brakes/used"), 20)
	conflict := `[{"path":"/status","values":[{"value":"` + textOf(1) + `"},{"value":"` + textOf(2) + `"}]}]`
	for _, test := range []struct{ doc, conflicts, want string }{
		{`{"stock":17,"brakes":{"used":-1}}`, `[]`, "/brakes/used 20, /stock 10, /stock 12"},
		{`{"stock":9}`, `[]`, "/stock 10, /stock 11, /stock 11"},
		{`{"stock":64}`, `[]`, "/stock 0"},
		{`{"stock":"1"}`, `[]`, "/stock 0"},
		{`{"parts":{"7":true,"8":false}}`, `[]`, "/parts 7, /parts 0"},
		{`{"note":"3:garbled"}`, conflict, "/note 0, /status 1, /status 2"},
		{`{"status":"` + textOf(1) + `"}`, conflict, "/status is a conflict, but has a winner or only one value"},
		{`{"other":1}`, `[]`, "a field that no client wrote"},
	} {
		items, _, err := d.decodeDocument(wireItem{Key: "k", wireDocument: wireDocument{Doc: json.RawMessage(test.doc), Conflicts: json.RawMessage(test.conflicts)}})
		var got []string
		if err != nil {
			got = append(got, err.Error())
		}
		for _, item := range items {
			for _, sibling := range item.Siblings {
				got = append(got, fmt.Sprint(strings.TrimPrefix(item.Key, history.FieldKey("k", "")), " ", sibling.Write))
			}
		}
		if strings.Join(got, ", ") != test.want {
			t.Errorf("%s gives %q, want %s", test.doc, got, test.want)
		}
	}
}
