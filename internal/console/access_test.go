//go:build linux

package console_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheConsoleCanDoOnlyWhatItsTokenCan(t *testing.T) {
	b, d, c := start(t, 1)
	d.add("wagon/1", "mine")
	d.add("payroll/1", "not mine")
	printed, err := c.Depot(t.Context(), "token", "create", "--cluster", c.AdminDir()+"/..", "--rights", "read", "--prefix", "wagon/")
	must(t, err)
	token := strings.TrimSpace(string(printed))

	b.open(d.url)
	b.replace("#token", "", "nonsense\r")
	b.see(".sign-in [role=alert]", "401")
	b.screenshot("sign-in")
	b.replace("#token", "", token+"\r")
	b.press("Values")
	b.want(".keys b", "wagon/1")
	b.press("wagon/1")
	b.replace("textarea", "mine", "changed")
	b.press("Save")
	b.see("[role=alert]", "lacks the write right")
	b.want(".demo")

	_, err = c.Depot(t.Context(), "token", "revoke", token, "--url", d.url)
	must(t, err)
	b.see(".sign-in", "revoked")
	b.await("sessionStorage.length === 0")
}

func TestTheConsoleShowsOnlyWhatARoleGrants(t *testing.T) {
	b, d, c := start(t, 1)
	for _, key := range []string{"order/1", "payroll/1", "stock/leeds/1", "stock/york/1"} {
		d.add(key, "v")
	}
	printed, err := c.Depot(t.Context(), "token", "create", "--cluster", c.AdminDir()+"/..", "--role", "fitter", "--claim", "depot=york")
	must(t, err)
	b.open(d.url)
	b.replace("#token", "", strings.TrimSpace(string(printed))+"\r")
	b.see("body", "the token may do nothing")

	_, err = c.Depot(t.Context(), "role", "set", "fitter", "--read", "order/", "--read", "stock/{depot}/", "--url", d.url)
	must(t, err)
	b.press("Values")
	b.want(".keys b", "order/1", "stock/york/1")
}

func TestATokenInTheAddressIsTakenOutOfIt(t *testing.T) {
	b, d, _ := start(t, 1)
	b.open(d.console("view=records"))
	b.see("footer", "No records")
	b.await(`location.hash === "#view=records"`)
	b.press("Sign out")
	b.see("button", "Sign in")

	b.await(`location.hash = "token=%s"`, d.token) // pasted into an open tab
	b.see(".figures", "1 of 1")
	b.await(`!location.href.includes("token")`)
}

func TestStoredMarkupIsOnlyEverText(t *testing.T) {
	const markup = `</textarea><img id=planted src=x onerror=ran=1><script>ran=1</script>`
	b, d, _ := start(t, 1)
	d.add("1"+markup, markup)
	d.add("2 fields", fmt.Sprintf(`{%q:1,"note":%[1]q}`, markup), `{"note":""}`)
	d.add("3 whole", markup, "plain")
	seeAsText := func(selector string) {
		t.Helper()
		b.see(selector, markup)
		b.await(`!window.ran && !document.getElementById("planted")`)
	}

	b.open(d.console("view=records"))
	seeAsText(".keys b")
	seeAsText(".keys code")
	b.press("1" + markup)
	seeAsText(".record h2")
	b.await(`document.querySelector("textarea").value === %q`, markup)
	b.press("2 fields")
	seeAsText(".differs th")
	seeAsText(".differs code")
	b.press("3 whole")
	seeAsText(".siblings pre")
	b.screenshot("markup")

	d.patch("4"+markup, fmt.Sprintf(`{%q:%[1]q,"note":%[1]q}`, markup), `{"note":""}`)
	b.press("Documents")
	b.press("4" + markup)
	seeAsText(".contested code")
	b.see(".fields label", "<img id=planted")
}
