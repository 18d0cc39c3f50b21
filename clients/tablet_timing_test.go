//go:build linux

package clients_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"
)

var tabletDocuments = flag.Int("tablet.documents", 0, "time a tablet that holds so many")

// This gives the figures in journal/tablet.md. It checks the answers, and holds no time to a limit.
func TestTimeATablet(t *testing.T) {
	if *tabletDocuments == 0 {
		t.Skip("give -tablet.documents")
	}
	y := newYard(t, newTabletStage(t), "van")
	y.fill(*tabletDocuments, func(i int) string {
		return fmt.Sprintf(`{"serial":%d,"kind":"brake block","batch":"B%04d","status":"fitted","fitted":{"wagon":%d,"by":%q},"note":%q}`,
			i, i%977, i/40, rand.Text(), rand.Text()+rand.Text())
	})
	y.converge()
	y.setOnline(false)
	tab := y.openTab()
	tab.run(`globalThis.timing = await import("/tablet/timing.mjs")`)
	reconnect := func(what string, to *radio, until string) {
		to.setUp(true)
		t.Logf("%s: %s ms", what, tab.run(`return timing.once(async () => { await tablet.configure({}); await `+until+` })`))
	}
	reconnect("fill", y.toYork, `tablet.ready()`)
	t.Logf("it pulled %d bytes, and stores %s", y.toYork.pulledBytes.Load(), tab.run(`return (await navigator.storage.estimate()).usage`))
	y.setOnline(false)
	t.Logf("offline, in ms: %s", tab.run(fmt.Sprintf(`return timing.offline(%d)`, *tabletDocuments)))
	reconnect("sending 3,000 saves", y.toYork, `tablet.flush()`)
	y.wantEverywhere(tab, "hot", `{"n":1000,"last":999,"first":0}`)
	y.setOnline(false)
	y.patch(y.leeds, "moved", `{}`)
	reconnect("move", y.toLeeds, `eventually(() => doc("moved"), {})`)
}
