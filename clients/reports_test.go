//go:build linux

package clients_test

import (
	"fmt"
	"net/http"
)

// sums follows queries, whose parts have n from 0 to 4. The batch of the last is in conflict.
func sums(u *user) {
	total := request{Call: "sum", Key: "part/", Where: raw(`{"/n":{"$ne":1},"/kind":{"$exists":false}}`), Fields: []string{"/n"}, Scan: true}
	groups := request{Call: "sums", Key: "part/", Where: raw(`{"/batch":{"$gt":"B1"}}`), Fields: []string{"/n", "/batch"}}
	u.want("a sum", u.do(total).Keys, []string{"4 9 0"})
	u.want("sums", u.do(groups).Keys, []string{`"B2" 2 2 0`, `"B3" 1 4 0`, `"C2" 1 4 0`})

	inParts := func(first, second string) {
		u.proxy.next(answerWith(http.StatusOK, fmt.Sprintf(`{%s,"next":"a"}`, first)), answerWith(http.StatusOK, "{"+second+"}"))
	}
	inParts(`"count":3,"sum":0.1,"skipped":1`, `"count":0,"sum":-9007199254740993000000000000000.35,"skipped":1`)
	u.want("a sum in parts", u.do(total).Keys, []string{"3 -9007199254740993000000000000000.25 2"})
	inParts(`"groups":[{"value":1,"count":1,"sum":0.1,"skipped":0},{"value":"1","count":1,"sum":5,"skipped":0}]`,
		`"groups":[{"value":true,"count":1,"sum":0,"skipped":1},{"value":1,"count":2,"sum":0.2,"skipped":0},{"value":"1","count":0,"sum":-5,"skipped":1}]`)
	u.want("sums in parts", u.do(groups).Keys, []string{"true 1 0 1", "1 3 0.3 0", `"1" 1 0 1`})

	u.refused("bad_request", request{Call: "sum", Key: "part/", Where: raw(`{}`), Fields: []string{""}, Scan: true})
}

// sheets follows queries too. To the drivers, a CSV with a scan is one of sums.
func sheets(u *user) {
	u.do(request{Call: "patch", Key: "part/1", Patch: raw(`{"note":"=1+é"}`)})
	list := request{Call: "csv", Key: "part/", Where: raw(`{"/batch":"B1"}`), Fields: []string{"/n", "/note"}}
	u.proxy.next(loseAnswer)
	u.want("documents", u.do(list).Kind, "\ufeffkey,/n,/note\npart/1,1,'=1+é\npart/3,3,\n")
	list.Fields, list.Scan = []string{"/n", "/batch"}, true
	u.want("totals", u.do(list).Kind, "\ufeff/batch,count,sum,skipped\nB1,2,4,0\n")
	u.refused("bad_request", request{Call: "csv", Key: "part/", Where: list.Where})
}
