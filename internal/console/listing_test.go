//go:build linux

package console_test

import "testing"

func TestListsFollowTheDepotAndAgreeWithTheirCount(t *testing.T) {
	b, d, _ := start(t, 1)
	d.patch("wagon/1", `{"status":"fit"}`, `{"status":"stopped"}`)
	b.open(d.console("view=conflicts"))
	b.want(".keys b", "wagon/1")
	d.add("bay/1", "one", "other")
	b.want(".keys b", "wagon/1", "bay/1")
	b.see(".tally", "2 records with a conflict.")
	b.want("nav .badge", "2")

	b.press("Watch live")
	b.see(".notice", "Watching")
	b.want(".keys b", "wagon/1", "bay/1")
	d.patch("wagon/1", `{"status":"fit"}`)
	d.patch("wagon/2", `{"status":"fit"}`, `{"status":"stopped"}`)
	b.want(".keys b", "wagon/2", "bay/1")
	b.replace("[name=prefix]", "", "bay/\r")
	b.want(".keys b", "bay/1")
	b.see(".tally", "2 records with a conflict in all, and 1 under bay/")

	b.press("Documents")
	b.want(".keys b", "wagon/1", "wagon/2")
	d.patch("wagon/3", `{"status":"fit"}`)
	b.want(".keys b", "wagon/1", "wagon/2", "wagon/3")
	b.press("Watch live")
	b.see(".notice", "Watching")
	d.patch("wagon/3", `{"status":"stopped"}`)
	b.want(".keys b", "wagon/3", "wagon/1", "wagon/2")
	b.screenshot("live")
}
