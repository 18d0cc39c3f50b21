//go:build linux

package clients_test

import (
	"fmt"
	"net/http"
)

func queries(u *user) {
	for i, batch := range []string{"B2", "B1", "B2", "B1", "C1"} {
		u.do(request{Call: "patch", Key: fmt.Sprint("part/", i), Patch: raw(fmt.Sprintf(`{"batch":%q,"n":%d}`, batch, i))})
	}
	seen := u.do(request{Call: "get_doc", Key: "part/4"}).Context
	u.do(request{Call: "patch", Key: "part/4", Patch: raw(`{"batch":"B3"}`), Context: seen})
	u.do(request{Call: "patch", Key: "part/4", Patch: raw(`{"batch":"C2"}`), Context: seen})

	where := raw(`{"/batch":{"$prefix":"B"}}`)
	list, count := request{Call: "query", Key: "part/", Where: where}, request{Call: "count", Key: "part/", Where: where}
	groups := request{Call: "groups", Key: "part/", Where: where, Fields: []string{"/batch"}}
	u.want("the index to declare", u.refused("no_index", list).Kind, "by-batch")
	u.want("a count by a scan", u.do(request{Call: "count", Key: "part/", Where: where, Scan: true}).Count, 5)
	u.do(request{Call: "create_index", Index: "by-batch", Key: "part/", Fields: []string{"/batch"}})

	u.proxy.next(loseAnswer)
	u.want("three pages", u.do(list).Keys, []string{"part/1", "part/3", "part/0", "part/2", "part/4"})
	u.want("indexes", u.do(request{Call: "indexes"}).Keys, []string{"by-batch ready"})
	backwards := u.do(request{Call: "query", Key: "part/", Where: where, Reverse: true, Fields: []string{"/n"}})
	u.want("some fields, backwards", []any{backwards.Keys, backwards.Context}, []any{[]string{"part/4", "part/2", "part/0", "part/3", "part/1"}, ""})
	u.want("a count", u.do(count).Count, 5)
	u.want("groups", u.do(groups).Groups, raw(`[{"value":"B1","count":2},{"value":"B2","count":2},{"value":"B3","count":1}]`))

	u.proxy.next(answerWith(http.StatusOK, `{"count":3,"next":"a"}`), answerWith(http.StatusOK, `{"count":4}`))
	u.want("a count in parts", u.do(count).Count, 7)
	u.proxy.next(
		answerWith(http.StatusOK, `{"groups":[{"value":1,"count":1},{"value":10,"count":1},{"value":"🚂","count":1}],"next":"a"}`),
		answerWith(http.StatusOK, `{"groups":[],"next":"b"}`),
		answerWith(http.StatusOK, `{"groups":[{"value":true,"count":1},{"value":1,"count":2},{"value":9,"count":1},{"value":"1","count":1},{"value":"ｚ","count":1}]}`))
	u.want("groups in parts", u.do(groups).Groups, raw(`[{"value":true,"count":1},{"value":1,"count":3},{"value":9,"count":1},
		{"value":10,"count":1},{"value":"1","count":1},{"value":"ｚ","count":1},{"value":"🚂","count":1}]`))

	sums(u)
	sheets(u)

	u.proxy.next(loseAnswer) // a query writes nothing, so it is never in doubt
	u.refused("bad_request", request{Call: "query", Where: raw(`{"/batch":{"$like":"B"}}`)})
	u.refused("bad_request", request{Call: "delete_index", Index: "../members/leeds"})
	u.do(request{Call: "delete_index", Index: "by-batch"})
	u.refused("not_found", request{Call: "delete_index", Index: "by-batch"})
}
