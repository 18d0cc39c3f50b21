//go:build linux

package clients_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
)

// clientOfRelease3 compiles that release's TypeScript client, and returns its dist folder.
func clientOfRelease3(t *testing.T) string {
	need(t, "Node and npm", "npm", "--version")
	dir := t.TempDir()
	run(t, "..", "sh", "-c", `git archive "$0" clients/js | tar -x -C "$1"`, cluster.Release30, dir)
	dir = filepath.Join(dir, "clients", "js")
	run(t, dir, "npm", "ci", "--prefer-offline", "--no-audit")
	run(t, dir, "npm", "run", "build")
	return filepath.Join(dir, "dist")
}

// openOldTab is openTab for the page of release 3.0.
func (y *yard) openOldTab() *tab {
	page := &tab{t: y.t, ctx: y.browser}
	page.run(fmt.Sprintf(`
		await import("/tablet/page.mjs");
		const old = await import("/old/index.js");
		Object.assign(globalThis, { inc: old.inc, max: old.max, P: %q });
		globalThis.tablet = await old.Tablet.open({ parents: [%q, %q], token: %q, prefixes: [P], author: "j.patel" });
		await tablet.ready();`, y.name+"/", y.toYork.URL, y.toLeeds.URL, y.grant.Token))
	return page
}

// One tablet is upgraded offline, before its parent. The other keeps the old page until after the raise.
func TestTabletsOfRelease3AreUpgradedBeforeOrAfterTheirParents(t *testing.T) {
	need(t, "the repository's history", "git", "cat-file", "-e", cluster.Release30)
	t.Parallel()
	earlier, err := cluster.BuildRelease(t.Context(), t.TempDir(), cluster.Release30)
	must(t, err)
	later, err := buildOnce()
	must(t, err)
	s := serveTablet(t, newStageOf(t, earlier))
	s.pages.Handle("/old/", http.StripPrefix("/old/", http.FileServer(http.Dir(clientOfRelease3(t)))))
	early, late := newYard(t, s, "early"), newYard(t, s, "late")
	const draw = `await tablet.patch(P + "stock", { pads: inc(-1) });`

	// upgradePage replaces the page while it is offline, with each kind of write in its outbox.
	upgradePage := func(y *yard, old *tab) *tab {
		y.setOnline(false)
		before := old.run(keyedSaves + `
			await tablet.patch(P + "wagon", { status: "stopped", km: max(130) }, (await tablet.getDoc(P + "wagon")).context);
			await tablet.delete(P + "gone", (await tablet.put(P + "gone", "x")).context);` + everythingShown + `
			const pending = await stated("pending");
			await tablet.close();
			return [keyed, shown, pending];`)
		page := y.openTab()
		page.run(keyedSaves + everythingShown + fmt.Sprintf(`same([keyed, shown, await stated("pending")], %s)`, before))
		y.setOnline(true)
		y.wantEverywhere(page, "wagon", `{"status":"stopped","km":130}`)
		return page
	}
	tabs := map[*yard]*tab{}
	for _, y := range []*yard{early, late} {
		y.patch(y.atYork, "wagon", `{"status":"fit"}`)
		tabs[y] = y.openOldTab()
		tabs[y].run(draw)
		y.wantEverywhere(tabs[y], "stock", `{"pads":-1}`)
	}
	// drawAtBoth has each tablet and a member take one pad.
	pads := map[*yard]int{early: -1, late: -1}
	drawAtBoth := func() {
		for y, page := range tabs {
			page.run(draw)
			y.patch(y.leeds, "stock", `{"pads":{"$inc":-1}}`)
			pads[y] -= 2
			y.wantEverywhere(page, "stock", fmt.Sprintf(`{"pads":%d}`, pads[y]))
		}
	}
	const keyedPads = 5
	tabs[early], pads[early] = upgradePage(early, tabs[early]), pads[early]-keyedPads
	drawAtBoth()
	for _, m := range s.Members() {
		must(t, m.Stop())
		m.Install(later)
		must(t, s.Start(t.Context()))
		drawAtBoth()
	}
	late.await("the raise", func() bool { _, err := late.atYork.Upgrade(t.Context()); return err == nil })
	drawAtBoth()
	drawAtBoth() // now that each has pulled writes of level 4
	tabs[late], pads[late] = upgradePage(late, tabs[late]), pads[late]-keyedPads
	drawAtBoth()
}
