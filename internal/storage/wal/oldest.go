package wal

// Oldest returns a cursor over all that the log holds, beginning with the own edits that have left the window.
func (l *Log) Oldest() *Cursor {
	window, _ := l.window.oldest()
	kept, _ := l.kept.oldest()
	c := l.From(window.first)
	c.kept = &reader{stream: l.kept, position: kept.first}
	return c
}
