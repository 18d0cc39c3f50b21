//go:build linux

package clients_test

import (
	"fmt"
	"strings"
)

func honoursSeals(y *yard) {
	seal := func(key string) {
		doc, err := y.atYork.GetDoc(y.t.Context(), y.name+"/"+key)
		must(y.t, err)
		_, err = y.atYork.Seal(y.t.Context(), doc.Key, nil, doc.ETag)
		must(y.t, err)
	}
	// The tablet must spell and hash these as a member does. Their lengths lie around the end of a block of SHA-256.
	intact := []string{`{"z":[{"b":1.0,"a":1e2},null,true],"\ue000":"\u0078\/","😀":"<\u2028\n\u007f","10":-0,"9":{},"__proto__":1}`}
	for _, length := range []int{47, 48, 55, 56, 5000} {
		intact = append(intact, fmt.Sprintf(`{"a":%q}`, strings.Repeat("x", length)))
	}
	for i, patch := range intact {
		y.patch(y.atYork, fmt.Sprint("intact/", i), patch)
		seal(fmt.Sprint("intact/", i))
	}
	y.patch(y.atYork, "order", `{"tread":31}`)
	tab := y.openTab()
	tab.run(`await eventually(() => doc("order"), { tread: 31 })`)
	y.setOnline(false)
	tab.run(`await tablet.update(P + "order", (order) => { order.tread = 22 })`)
	seal("order")
	y.setOnline(true)
	tab.run(fmt.Sprintf(`
		await tablet.flush();
		await eventually(async () => (await tablet.getDoc(P + "order")).amended, true);
		for (let i = 0; i < %d; i++) {
			const { sealed, amended } = await tablet.getDoc(P + "intact/" + i);
			same([i, sealed, Boolean(amended)], [i, true, false]);
		}
		const order = await tablet.getDoc(P + "order"), listed = [];
		for await (const { key } of tablet.scanDocs({ prefix: P, conflicts: true })) listed.push(key);
		same(listed, [order.key]);
		await refused("sealed", tablet.patch(order.key, { _seal: null }, order.context));
		await refused("sealed", tablet.deleteDoc(order.key, order.context));
		await refused("bad_request", tablet.patch(P + "forged", order.doc));
		await tablet.patch(P + "crate", { _seal: "lead" });
		await tablet.patch(P + "crate", { kg: 4 });`, len(intact)))
	y.wantEverywhere(tab, "crate", `{"_seal":"lead","kg":4}`)
	seals, err := y.leeds.Seals(y.t.Context(), y.name+"/order")
	must(y.t, err)
	y.want("the seal", []any{len(seals), seals[0].Doc, seals[0].Differs}, []any{1, raw(`{"tread":31}`), []string{"/tread"}})
}
