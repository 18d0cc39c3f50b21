package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
)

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
		folder := strand(c, func(*sim.Member) {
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

func TestASalvageDeclaresAndDeletesTheIndexesThatItsFolderDid(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b, ctx := c.Members[0], c.Members[1], c.T.Context()
		a.Patch("part/1", `{"batch":0}`, causal.Context{})
		c.Must(a.Node().DeclareIndex(ctx, replica.Session{}, index.Declaration{Name: "by-colour", Fields: []string{"/colour"}}))
		b.Salvage(strand(c, func(*sim.Member) {
			c.Must(a.Node().DeclareIndex(ctx, replica.Session{}, index.Declaration{Name: "by-batch", Fields: []string{"/batch"}}))
			c.Must(a.Node().DropIndex(ctx, replica.Session{}, "by-colour"))
		}))
		wantBatches(c, b, "map[0:1]")
		wantError(c, "deleting the deleted index", b.Node().DropIndex(ctx, replica.Session{}, "by-colour"), index.ErrNoSuchIndex)
	})
}

func TestAFolderThatIsSalvagedAtTwoMembersAtOnceIsEnteredOnce(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 50 * time.Millisecond, time.Second} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			folder := strand(c, func(a *sim.Member) { a.Put(wagon, "x", causal.Context{}) })
			ended := make(chan error, 2)
			for _, m := range slices.Backward(c.Members) {
				req := m.Bring(folder)
				go func() {
					_, err := m.TrySalvage(req, func(p salvage.Progress) error {
						if p.Step == salvage.StepWriting {
							time.Sleep(5 * c.Config.Round) // as a large folder would take
						}
						return nil
					})
					ended <- err
				}()
				time.Sleep(lag)
			}
			first, second := <-ended, <-ended
			c.Converge()
			c.Members[0].Want(wagon, "x")
			check(c, first == nil || second == nil, "both runs have failed: %v; %v", first, second)
			wantError(c, "the run that gave way", errors.Join(first, second), salvage.ErrRefused)
		})
	}
}
