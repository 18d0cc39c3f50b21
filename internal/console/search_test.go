//go:build linux

package console_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

// fleet makes wagons 1000 to 1119, of which the odd ones are stopped, and one whose status is in conflict.
func (d *depot) fleet() {
	var ops []client.Op
	for i := range 120 {
		doc := fmt.Appendf(nil, `{"status":%q,"km":%d,"parts":{"pad-%[2]d":true}}`, []string{"fit", "stopped"}[i%2], i)
		ops = append(ops, client.Op{Doc: true, Key: fmt.Sprint("wagon/", 1000+i), Value: doc})
	}
	_, err := d.Batch(d.t.Context(), ops)
	must(d.t, err)
	d.patch("wagon/0", `{"status":"<b>fit</b>","km":9007199254740993}`, `{"status":"stopped"}`)
	d.patch("fitter/ann", `{"depot":"york"}`)
}

func (b *tab) find(text string) {
	b.t.Helper()
	b.replace("[name=prefix]", "", text+"\r")
}

func TestASupervisorFindsWagonsByStatusOrNumber(t *testing.T) {
	b, d, _ := start(t, 1)
	d.fleet()
	b.open(d.console("view=documents"))
	b.find("1077")
	b.want(".results tbody a", "wagon/1077")
	b.find("pad-99")
	b.want(".results tbody a", "wagon/1099")

	b.find("Stopped")
	b.want(".found b", "61 documents")
	b.see(".results .contested", "<b>fit</b>")
	b.see(".results td", "9007199254740993")
	b.see(".unindexed", "depot index create by-status --prefix=wagon/ /status")
	b.fitsAPhone("search-phone")
	b.press("Declare an index")
	b.want(".unindexed")
	b.want(".found b", "61 documents")
	b.press("Show more")
	b.await(`document.querySelectorAll(".results tbody tr").length === 61`)

	b.press("wagon/1001")
	b.replace(".fields li:last-child textarea", "", "fit\r")
	b.want(".found b", "60 documents")
	b.find("fit")
	b.want("nav.chips a", "status begins with fit, in wagon/", "key begins with fit")
	b.press("key begins with fit")
	b.want(".results tbody a", "fitter/ann")
	b.find("leeds")
	b.see(".elsewhere", "did not find")
	b.press("depot in fitter/")
	b.want(".found b", "0 documents")

	b.press("Clear")
	b.press("Search by fields")
	b.replace("[name=field]", "", "km")
	b.replace("[name=value]", "", "9007199254740993\r")
	b.want(".results tbody a", "wagon/0")
}

func TestIndexesAreDeclaredListedAndDeleted(t *testing.T) {
	b, d, _ := start(t, 1)
	b.open(d.console("view=indexes"))
	b.replace("[name=name]", "", "by-batch\tpart/\tbatch, due\r")
	b.want(".readiness", "ready")
	b.see(".indexes td", "batch, due")
	b.fitsAPhone("indexes-phone")
	b.replace("[name=name]", "", "by-batch\tpart/\tkind\r")
	b.see("[role=alert]", "409")
	b.press("Delete…")
	b.press("Delete at every depot")
	b.see(".indexes", "none yet")
}

func TestAReaderOfOnePrefixCanSearchButNotDeclare(t *testing.T) {
	b, d, c := start(t, 1)
	d.fleet()
	_, err := d.CreateIndex(t.Context(), client.IndexSpec{Name: "by-depot", Prefix: "fitter/", Fields: []string{"/depot"}})
	must(t, err)
	token, err := c.Depot(t.Context(), "token", "create", "--cluster", c.AdminDir()+"/..", "--prefix", "wagon/")
	must(t, err)
	d.token = strings.TrimSpace(string(token))
	b.open(d.console("view=documents&find=stopped"))
	b.want(".found b", "61 documents")
	b.press("Declare an index")
	b.see("[role=alert]", "Only an administrator")
}

// The proxy stands for a depot with so many documents that a build lasts, and a scan comes in parts.
func TestASearchThatHasNotReadEverythingSaysSo(t *testing.T) {
	b, d, _ := start(t, 1)
	d.fleet()
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		body, _ := io.ReadAll(r.Body)
		switch has := func(text string) bool { return bytes.Contains(body, []byte(text)) }; {
		case has("/status") && has(`"scan":false`):
			refuse(w, http.StatusServiceUnavailable, `"code":"index_building","index":"by-status"`)
		case has("/status") && !has(`"after"`):
			w.Header().Set("Depot-Session", d.Session())
			io.WriteString(w, `{"items":[],"count":0,"next":"half"}`)
		default:
			body = bytes.Replace(body, []byte(`"half"`), []byte(`""`), 1)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			depot.ServeHTTP(w, r)
		}
	})
	b.open(d.console("view=documents&find=stopped"))
	b.see(".unindexed", "by-status is being built")
	b.want(".found b", "0 documents so far")
	b.press("Keep looking")
	b.want(".found b", "61 documents")
	b.want(".unread")
}

func TestAnOpenSearchFollowsOrShowsItsAge(t *testing.T) {
	b, d, _ := start(t, 1)
	d.fleet()
	b.open(d.console(`view=documents&under=wagon/&where=[["status","is","held"]]`))
	b.want(".found b", "0 documents")
	b.see(".age", "As of") // with no index, each search reads every document
	d.patch("wagon/1", `{"status":"held"}`)
	b.press("Refresh")
	b.want(".found b", "1 document")

	b.press("Declare an index")
	b.want(".age")
	d.patch("wagon/2", `{"status":"held"}`)
	b.want(".found b", "2 documents")
}

func TestASearchReadsANumberAsPeopleTypeIt(t *testing.T) {
	b, d, _ := start(t, 1)
	for i, km := range []string{"0.25", "0.75", "31", "1000", "1001"} {
		d.patch(fmt.Sprint("wagon/", i), `{"km":`+km+`}`)
	}
	b.open(d.console(`view=documents&where=[["km","$gt","0"]]`))
	b.want(".found b", "5 documents")
	for _, c := range [][2]string{{"+30", "3 documents"}, {".5", "4 documents"}, {"1,000", "1 document"}, {"1,5", "No answer"}} {
		b.await(`document.querySelector(".refine").open = true`)
		b.replace("[name=value]", "", c[0]+"\r")
		b.want(".found b", c[1])
	}
	b.see("[role=alert]", "write it as 1.5")
}
