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
	checkEntries(t, "journal")
	checkEntries(t, "journal/bugs")
}

func TestEntriesOnBugsAreInTheirOwnFolder(t *testing.T) {
	strays, _ := filepath.Glob("../journal/bug-*.md")
	for _, entry := range strays {
		t.Errorf("move journal/%s to journal/bugs/, and its line to the index there", filepath.Base(entry))
	}
}

// checkEntries holds each entry of a folder of the journal to that folder's index.
func checkEntries(t *testing.T, folder string) {
	index := string(read(t, "..", folder, "README.md"))
	entries, _ := filepath.Glob(filepath.Join("..", folder, "*.md"))
	for _, entry := range entries {
		name := filepath.Base(entry)
		if name == "README.md" {
			continue
		}
		head := entryHead.FindStringSubmatch(string(read(t, entry)))
		if head == nil {
			t.Errorf("%s/%s must begin with a title, and then a date and a status: see journal/README.md", folder, name)
			continue
		}
		title, date, status := head[1], head[2], strings.Join(head[3:], "")
		if _, err := time.Parse(time.DateOnly, date); err != nil {
			t.Errorf("%s/%s: %v", folder, name, err)
		}
		if row := "| [" + title + "](" + name + ") | " + date + " | " + status; !strings.Contains(index, "\n"+row) {
			t.Errorf("%s/README.md needs a line that begins:\n%s", folder, row)
		}
	}
}
