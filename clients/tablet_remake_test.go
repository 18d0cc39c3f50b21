//go:build linux

package clients_test

import "testing"

func TestATabletsRemakeLeavesItsNextSaveInDoubt(t *testing.T) {
	t.Parallel()
	y, tab := tabletBeforeAGiveUp(t)
	exists := func(key string) bool {
		doc, err := y.atYork.GetDoc(t.Context(), "doubt/wagon/"+key)
		must(t, err)
		return doc.Exists()
	}
	tab.run(`await tablet.patch(P + "wagon/5", { fault: "brakes" }); await tablet.flush()`) // so that there is a receipt to give up
	y.converge()
	y.setOnline(false)
	tab.run(`for (const key of ["wagon/6", "wagon/7"]) await tablet.patch(P + key, { fault: "doors" })`)
	y.giveUp(tab, `"made":`)
	y.setOnline(true)
	tab.run(`
		await eventually(async () => /-2 is in doubt/.test(await stated("waiting")));
		await tablet.unblock({ remake: true });
		await eventually(async () => !(await stated("pending")) || /-3 is in doubt/.test(await stated("waiting")));`)
	y.want("the documents", []bool{exists("6"), exists("7")}, []bool{true, false})
	tab.run(`await tablet.unblock({ remake: true })`)
	y.want("the second, once it is remade too", exists("7"), true)
}
