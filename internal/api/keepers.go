package api

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/system/declared"
)

const keepersBytesMax = 16 << 10

var keeperDeclarations = declarable{
	kind: declared.Keepers, bytesMax: keepersBytesMax, check: checkKeepers, settle: settleKeepers,
	checkDelete: func(c adminCall) error { return c.checkFilesStayKept(nil) },
}

func checkKeepers(c *call, body []byte) ([]byte, error) {
	var d keepers.Declaration
	if err := parseJSON(body, &d); err != nil {
		return nil, err
	} else if err := checkSpelling("the prefix", d.Prefix); err != nil {
		return nil, err
	} else if err := c.checkCurrent(); err != nil { // or the roster may lack a member
		return nil, err
	} else if err := d.Complete(c.node.Replica().Roster()); err != nil {
		return nil, err
	} else if err := (adminCall{c}).checkFilesStayKept(&d); err != nil {
		return nil, err
	}
	old, _ := c.backend.LastDeclared().Named(declared.Keepers, c.subject)
	d.Succeed(old)
	return json.Marshal(d)
}

// checkFilesStayKept refuses to delete the declaration that the call names, or to replace it with next, if that would
// leave a file with no keepers. Its holders would keep it, but no other member would know whom to ask for it.
func (c adminCall) checkFilesStayKept(next *keepers.Declaration) error {
	now, err := c.declarations()
	if err != nil {
		return err
	}
	old, found := now.Named(declared.Keepers, c.subject)
	if !found {
		return nil
	}
	var prefixes []string
	for _, e := range now.All(declared.Keepers) {
		if e.Name != c.subject {
			prefixes = append(prefixes, keepers.Settle(e).Prefix)
		}
	}
	if next != nil {
		prefixes = append(prefixes, next.Prefix)
	}
	covered := keyset.Of(prefixes...).Prepend(fileref.Prefix)
	q := replica.Query{Prefix: fileRecords.stored(keepers.Settle(old).Prefix), Limit: 1, KeysOnly: true}
	for more := !covered.Has(q.Prefix); more; {
		page, _, err := c.backend.Scan(c.deadlines.next(), replica.Session{}, q)
		if page.Close(); err != nil {
			return err
		} else if more, q.After = page.Next != "", page.Next; len(page.Items) == 0 {
			continue
		}
		key := page.Items[0].Key
		i := slices.IndexFunc(covered, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
		if i < 0 {
			return conflict.with("that would leave %q with no keepers: first declare others for it, or delete it", clientKey(key))
		}
		q.After = covered[i] + "\xff" // which no key has
	}
	return nil
}

func settleKeepers(e declared.Entry) []byte {
	text, _ := json.Marshal(keepers.Settle(e)) // it has only what was read from JSON
	return text
}
