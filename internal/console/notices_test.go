//go:build linux

package console_test

import (
	"testing"

	"depotledger.example/depot/client"
)

func (d *depot) deleteDocument(key string) {
	d.t.Helper()
	doc, err := d.GetDoc(d.t.Context(), key)
	must(d.t, err)
	_, err = d.Batch(d.t.Context(), []client.Op{{Doc: true, Delete: true, Key: key, Context: doc.Context}})
	must(d.t, err)
}

func TestAnEditorIsToldOfADelete(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"note":"none","status":"fit"}`)
	b.open(d.console("view=documents&key=k"))
	b.replace(field("/note"), "", "worn")
	d.deleteDocument("k")
	b.see(".remarks", "has been deleted since you opened it")
	b.press("Save 1 field")
	b.see(".remarks .warning", "Another edit has removed the rest of the record.")
}

func TestOneWhoTypesOverACounterIsToldThatNewerIncrementsCount(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"count":1}`)
	b.open(d.console("view=documents&key=k"))
	b.replace(field("/count"), "", "100")
	d.patch("k", `{"count":{"$inc":3}}`)
	b.see(".remarks", "is added to the number that you type")
	b.press("Save 1 field")
	d.holdsDocument("k", `{"count":103}`)
}

func TestLoadingTheLatestNamesEachEditThatCannotGoAlong(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("k", `{"brakes":"old","note":"x"}`)
	b.open(d.console("view=documents&key=k"))
	b.press("Remove brakes")
	b.replace(field("/note"), "", "\b")
	b.addField("axle", `{"wear":2,"kind":"new"}`)
	d.patch("k", `{"brakes":{"pads":4},"note":"one","axle":{"kind":"new","wear":2}}`, `{"note":"two"}`)
	b.press("Load the latest")
	b.see(".remarks", "You were removing brakes, which is now an object.")
	b.see(".remarks", "You had cleared note, which is now in conflict.")
	b.want(".fields .edited")
	b.see("button:disabled", "Save")
}

func TestASpaceAtTheEndOfAKeyOrANameIsQuestioned(t *testing.T) {
	b, d, _ := start(t, 1)
	b.open(d.console("view=documents"))
	b.replace("[name=key]", "", "wagon/7 \r")
	b.see(".remarks", "“wagon/7 ” begins or ends with a space")
	b.addField("note ", "1")
	b.see(".fields .warning", "begins or ends with a space")
	b.replace(".new input", "", `"note "`)
	b.press("Save 1 field")
	b.want(".fields label", `"note "`)
}
