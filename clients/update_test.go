//go:build linux

package clients_test

import "encoding/json"

// In missingOperands, a form's empty cell has become the operand of an operator.
func missingOperands(u *user) {
	const key = "operands"
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"n":12}`)})
	for _, operator := range []string{"$inc", "$max", "$min"} {
		u.refused("bad_request", request{Call: "update", Key: key, Patch: raw(`{"n":{"` + operator + `":null}}`)})
	}
	read := u.do(request{Call: "get_doc", Key: key})
	u.want("the document", read.Doc, raw(`{"n":12}`))

	u.do(request{Call: "delete_doc", Key: key, Context: read.Context})
	u.do(request{Call: "update", Key: key, Patch: raw(`{}`)})
	u.want("a deleted document, after an update that changes nothing", u.do(request{Call: "get_doc", Key: key}).Doc, nil)
}

func updatesBesideAConflict(u *user) {
	const key = "contested"
	seen := u.do(request{Call: "patch", Key: key, Patch: raw(`{"status":"running"}`)}).Context
	update := func(name string, patch json.RawMessage) request {
		return request{Call: "update", Key: key, Patch: patch, Options: options{IdempotencyKey: name}}
	}
	exam := raw(`{"status":"fit","exams":{"$inc":1}}`)
	u.do(update("an exam", exam))
	u.do(request{Call: "patch", Key: key, Patch: raw(`{"status":"stopped"}`), Context: seen})

	u.refused("outcome_unknown", update("an exam", exam)) // it was made
	u.refused("unseen_conflict", update("another exam", exam))
	u.refused("unseen_conflict", update("", raw(`{"status":null}`)))
	u.refused("unseen_conflict", update("", raw(`{"status":null,"scrapped":true}`)))
	u.want("the document", u.do(request{Call: "get_doc", Key: key}).Doc, raw(`{"exams":1}`))
}
