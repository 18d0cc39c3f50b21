//go:build linux

package clients_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

// evictDuringAPush has a tablet draw pads under an idempotency key, and evicts it while the radio holds that push.
// The function that it returns lets the push reach York, whether or not the tablet still waits, and returns once it is made.
func (y *yard) evictDuringAPush(tab *tab) (deliver func()) {
	held, release, made := make(chan bool), make(chan bool), make(chan bool)
	y.toLeeds.setUp(false)
	y.toYork.faults.Store(wire.PushPath, fault(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		y.toYork.faults.Delete(wire.PushPath)
		body, _ := io.ReadAll(r.Body)
		late := r.WithContext(y.t.Context())
		late.Body = io.NopCloser(bytes.NewReader(body))
		close(held)
		<-release
		answer := httptest.NewRecorder()
		member.ServeHTTP(answer, late)
		close(made)
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Write(answer.Body.Bytes())
	}))
	deliver = sync.OnceFunc(func() { close(release); <-made })
	tab.run(`await ` + drawPads)
	<-held
	y.t.Cleanup(deliver)
	y.evict()
	return deliver
}

func (y *yard) wantOneDraw(tab *tab) {
	tab.run(`await tablet.ready(); await ` + drawPads + `; await tablet.flush().catch(() => tablet.flush())`)
	stock, err := y.atYork.GetDoc(y.t.Context(), y.name+"/a/stock")
	must(y.t, err)
	y.want("the stock after the repeat", stock.Doc, raw(`{"pads":-4}`))
}

func TestAnEvictedTabletAwaitsItsLastPushBeforeItTakesARepeat(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	deliver := y.evictDuringAPush(tab)
	tab.run(`await tablet.ready({ signal: AbortSignal.timeout(6000) }).catch(() => undefined)`) // time enough to fill too soon
	deliver()
	y.wantOneDraw(tab)
}

// restoreDevice has a tablet draw pads after a backup of its device, and then restores that. It returns an offline tab.
func (y *yard) restoreDevice() *tab {
	y.openTab().run(`await tablet.put(P + "7", "stopped"); await tablet.flush(); await tablet.close()`)
	y.killBrowser()
	backup := y.t.TempDir()
	run(y.t, ".", "cp", "-a", y.profile+"/Default", backup)
	y.startBrowser()
	y.openTab().run(`await ` + drawPads + `; await tablet.flush()`)
	y.converge()
	y.killBrowser()
	y.setOnline(false)
	y.profile = backup
	y.startBrowser()
	return y.openTab()
}
