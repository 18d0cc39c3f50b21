package replica

func (d *depot) wantDocument(want string) {
	d.t.Helper()
	if got := string(d.get(worldDocument).Document.JSON); got != want {
		d.t.Fatalf("the document is %.200s, want %s", got, want)
	}
}
