package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// loseWrites has a member of two make some writes while it is cut off, and refills it.
func loseWrites(c *sim.Cluster, write func()) sim.Folder {
	a, b := c.Members[0], c.Members[1]
	c.Converge()
	c.Partition(a)
	write()
	folder := a.SetAside()
	c.Net.Reset(a, b)
	c.Heal()
	c.Converge()
	return folder
}

func TestTheFeedSaysWhatASalvageHasRemovedAddedAndDeleted(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		for _, key := range []string{"counted", "mixed", "removed", "scrapped"} {
			b.Patch(key, `{"x":1,"y":{"a/b":2},"n":{"$inc":1}}`, causal.Context{})
		}
		write := func(author, key, patch string) {
			op := replica.Op{Key: document.Prefix + key, Context: a.Doc(key).Context, Delete: patch == ""}
			if !op.Delete {
				op.Value = []byte(patch)
			}
			_, _, err := a.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Author: author, Ops: []replica.Op{op}})
			c.Must(err)
		}
		write("jo", "counted", `{"n":{"$inc":100}}`)
		folder := loseWrites(c, func() {
			write("jo", "counted", `{"n":{"$inc":5}}`)
			write("sam", "mixed", `{"x":3,"y":null,"n":{"$inc":-2}}`)
			write("ali", "removed", `{"n":null,"x":null}`)
			write("kim", "scrapped", "")
		})
		before, err := changes(b, replica.FeedQuery{Now: true})
		c.Must(err)
		b.Salvage(folder)
		page, err := changes(b, replica.FeedQuery{After: before.Next})
		c.Must(err)
		var got []string
		for _, e := range page.Edits {
			got = append(got, fmt.Sprintf("%s %s %s", causal.ParseByline(e.Author).Name, strings.TrimPrefix(e.Key, document.Prefix), e.Value))
		}
		want := []string{
			`jo counted {"n":{"$inc":5}}`, `sam mixed {"y":{"a/b":null}}`, `sam mixed {"x":3}`, `sam mixed {"n":{"$inc":-2}}`,
			`ali removed {"n":null,"x":null}`, `ali removed {}`, `kim scrapped `, // the empty patch is the copy that keeps the document
		}
		check(c, slices.Equal(got, want), "the feed has %q", got)
	})
}
