package console_test

import (
	"encoding/json"
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
)

func TestASealAndItsAmendmentAreShown(t *testing.T) {
	b, york, c := start(t, 2)
	const key = "order/2"
	ctx, first, second := t.Context(), c.Members()[:1], c.Members()[1:]
	must(t, cluster.StartAll(ctx, second))
	leeds := connect(t, second[0].URL, c.Token)
	york.patch(key, `{"tread":31,"serial":12345678901234567890,"note":"<img src=x>"}`)
	must(t, c.Converge(ctx, c.Members()))
	read, err := leeds.GetDoc(ctx, key)
	must(t, err)

	// The two never run together, so neither hears of the other's write.
	must(t, second[0].Stop())
	_, err = york.Seal(ctx, key, nil, read.ETag)
	must(t, err)
	b.open(york.console("view=documents&key=" + key))
	b.see(".seals .good", "as it was signed")
	b.see(".seals li", "Sealed at d000")
	b.see(".keys", "sealed")
	b.want(".fields label", "note", "serial", "tread")
	b.await(`document.querySelector(".record fieldset").disabled`)
	b.await(`document.querySelector(".seals pre").textContent.includes("12345678901234567890")`)
	b.screenshot("sealed")
	b.open("about:blank")

	must(t, first[0].Stop())
	must(t, cluster.StartAll(ctx, second))
	_, err = leeds.Patch(ctx, key, json.RawMessage(`{"tread":22,"note":null}`), read.Context)
	must(t, err)
	must(t, cluster.StartAll(ctx, first))
	b.open(york.console("view=conflicts&docs=true&key=" + key))
	b.see(".seals .warning", "has been amended")
	b.want(".keys .badge", "amended")
	b.want(".seals ins", `"<img src=x>"`, "31")
	b.want(".seals del", "22")
	b.screenshot("amended")
	b.fitsAPhone("amended-phone")
}
