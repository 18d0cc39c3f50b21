//go:build linux

package clients_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

// A real member cannot be resumed here, so this checks what the tablet sends. The stories of edges check the rest.
func TestATabletsWriteCitesTheHeadsOfTheViewThatItsContextSaw(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	var cited sync.Map // how many citations each key's write has
	y.toYork.faults.Store(wire.PushPath, fault(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, _ := wire.Inflate(bytes.NewReader(body), func(int) error { return nil })
		push, _ := wire.ParsePush(request)
		for _, op := range push.Ops {
			cited.Store(op.Writes[0].Key, len(op.Writes[0].Cited))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		member.ServeHTTP(w, r)
	}))
	y.toLeeds.setUp(false)
	y.converge()
	leeds := y.Members()[1]
	leeds.Pause() // so that York's writes stay unstable
	for _, key := range []string{"van/a/present", "van/a/former", "van/a/fresh"} {
		_, err := y.atYork.Put(t.Context(), key, []byte("first"), "")
		must(t, err)
	}
	tab := y.openTab()
	tab.run(`await tablet.ready();
		globalThis.replace = async (key, read) => tablet.put(P + key, "x", (read ?? await tablet.get(P + key)).context);
		globalThis.old = await tablet.get(P + "a/former");
		await replace("a/present");
		await tablet.put(P + "a/new", "x");
		const done = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
		const db = await done(indexedDB.open("depot-ledger/default"));
		const installs = async () => (await done(db.transaction("meta").objectStore("meta").get("head"))).installs;
		const before = await installs();
		await tablet.configure({ prefixes: [P + "a/"] });
		await eventually(async () => (await installs()) > before);
		await replace("a/former", old);
		await replace("a/fresh");
		await tablet.flush()`)
	leeds.Resume()
	count := func(key string) int {
		n, _ := cited.Load(key)
		return n.(int)
	}
	y.want("over an unstable write", count("van/a/present"), 1)
	y.want("over nothing", count("van/a/new"), 0)
	y.want("with a context from before an install", count("van/a/former") > 1, true)
	y.want("with one from after it", count("van/a/fresh"), 1)
}
