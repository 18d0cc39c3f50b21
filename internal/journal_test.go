package internal

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// entryHead is a journal entry's title, its date, and the first words of its status.
var entryHead = regexp.MustCompile(`\A# (.+)\n\n(\S+)\. (?:(In force|Fixed|Open)[.,]|(Replaced by) \[.+\]\(.+\)|(Withdrawn): \S)`)

func TestEveryJournalEntryHasADateAStatusAndALineInTheIndex(t *testing.T) {
	index := string(read(t, "../journal/README.md"))
	entries, _ := filepath.Glob("../journal/*.md")
	for _, entry := range entries {
		name := filepath.Base(entry)
		if name == "README.md" {
			continue
		}
		head := entryHead.FindStringSubmatch(string(read(t, entry)))
		if head == nil {
			t.Errorf("journal/%s must begin with a title, and then a date and a status: see journal/README.md", name)
			continue
		}
		title, date, status := head[1], head[2], strings.Join(head[3:], "")
		if _, err := time.Parse(time.DateOnly, date); err != nil {
			t.Errorf("journal/%s: %v", name, err)
		}
		if row := "| [" + title + "](" + name + ") | " + date + " | " + status; !strings.Contains(index, "\n"+row) {
			t.Errorf("journal/README.md needs a line that begins:\n%s", row)
		}
	}
}
