package api

import "testing"

func TestStockIsAddedUpByPart(t *testing.T) {
	d := running(t)
	for key, patch := range map[string]string{
		"york/1": `{"part": "pad", "count": {"$inc": 7}}`, "leeds/1": `{"part": "pad", "count": 9007199254740993.5}`,
		"york/2": `{"part": "axle", "count": 2}`, "leeds/2": `{"part": "axle", "count": "some"}`,
	} {
		d.revise("stock/"+key, patch)
	}
	const byPart = `{"prefix": "stock/", "group": "/part", "sum": "/count"`
	const groups = `{"groups":[{"value":"axle","count":2,"sum":2,"skipped":1},{"value":"pad","count":2,"sum":9007199254741000.5,"skipped":0}]`
	d.find(byPart+"}").refused(400, noIndex).mentions(`"fields":["/part","/count"]`)
	d.find(byPart + `, "scan": true}`).mentions(groups + "}")
	d.declare("stock", `{"prefix": "stock/", "fields": ["/part", "/count"]}`)
	d.find(byPart + "}").mentions(groups + `,"index":"stock"}`)
	d.find(`{"prefix": "stock/york/", "where": {"/part": {"$gt": ""}}, "sum": "/count"}`).mentions(`{"count":2,"sum":9,"skipped":0,"index"`)
	d.find(`{"prefix": "stock/", "where": {"/part": "none"}, "sum": "/count"}`).mentions(`{"count":0,"sum":0,"skipped":0,`)
}
