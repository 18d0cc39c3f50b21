package records

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Counter is the field that one patch in ten increments.
const Counter = "uses"

// patchMembers returns the members of the value that a write would give a key, as far as its
// patch has them: the write's name, and one or two others. It also says whether the patch increments.
func (c Catalog) patchMembers(key Key, id ID) (members []string, increments bool) {
	value := string(c.AppendValue(make([]byte, 0, 320), key, id))
	members = strings.Split(value[1:len(value)-1], ",") // no generated text has a comma
	r, others := rand.New(rand.NewPCG(c.Seed^uint64(id), uint64(key))), members[1:]
	r.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return members[:2+r.IntN(2)], r.IntN(10) == 0
}

// Patch returns what the write id changes in a document that exists.
func (c Catalog) Patch(key Key, id ID) json.RawMessage {
	members, increments := c.patchMembers(key, id)
	if increments {
		members = append(members, `"`+Counter+`":{"$inc":1}`)
	}
	return json.RawMessage("{" + strings.Join(members, ",") + "}")
}

// IdentifyFields returns the writes that a document names, given each value of each field.
// Every write names itself in one field, so until a later write has seen it, all that it wrote must be there.
func (c Catalog) IdentifyFields(key Key, fields map[string][]json.RawMessage) (ids []ID, _ error) {
	for _, job := range fields["job"] {
		id := parseID(bytes.Trim(job, `"`))
		members, _ := c.patchMembers(key, id)
		for _, member := range members {
			name, value, _ := strings.Cut(member[1:], `":`)
			if !slices.ContainsFunc(fields[name], func(v json.RawMessage) bool { return string(v) == value }) {
				return nil, fmt.Errorf("%s names write %s, and lacks its %s: %s", key, job, member, fields[name])
			}
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s has fields, and names no write: %s", key, fields)
	}
	return ids, nil
}

// IndexedFields are those that a run with one, two or three indexes has them on. About half of the patches name one.
var IndexedFields = []string{"odometer", "status", "depot"}

// IndexName returns the name of the index on one of the IndexedFields.
func IndexName(field string) string { return "by-" + field }
