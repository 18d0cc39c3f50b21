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
		write := func(author, key, patch string) { patchAs(c, a, author, key, patch) }
		write("jo", "counted", `{"n":{"$inc":100}}`)
		folder := strand(c, func(*sim.Member) {
			write("jo", "counted", `{"n":{"$inc":5}}`)
			write("sam", "mixed", `{"x":3,"y":null,"n":{"$inc":-2}}`)
			write("ali", "removed", `{"n":null,"x":null}`)
			write("kim", "scrapped", "")
		})
		before := feedEnd(c, b)
		b.Salvage(folder)
		got, gaps := fedSince(c, b, before)
		want := []string{
			`jo counted {"n":{"$inc":5}}`, `sam mixed {"y":null}`, `sam mixed {"x":3}`, `sam mixed {"n":{"$inc":-2}}`,
			`ali removed {"n":null,"x":null}`, `ali removed {}`, `kim scrapped `, // the empty patch is the copy that keeps the document
		}
		check(c, gaps == 0 && slices.Equal(got, want), "the feed has %q, with %d gaps", got, gaps)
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

// salvageOnBothSides has two members salvage one folder while they are apart, and then ends the cut.
func salvageOnBothSides(c *sim.Cluster, write func(*sim.Member)) {
	folder := strand(c, write)
	isolate(c, c.Members[0])
	for _, m := range c.Members {
		req := m.Bring(folder)
		req.Force = true
		m.SalvageAs(req)
	}
	c.Heal()
}

// fedSince follows a member's feed to its end, and counts the gaps on the way.
func fedSince(c *sim.Cluster, m *sim.Member, after replica.FeedPage) (edits []string, gaps int) {
	for page, more := after, true; more; {
		var err error
		page, err = changes(m, replica.FeedQuery{After: page.Next})
		if gap, refused := errors.AsType[replica.FeedGap](err); refused {
			page.Next, gaps = gap.Resume, gaps+1
			check(c, gaps < 10, "the feed of %s does not get past a gap", m)
			continue
		}
		c.Must(err)
		for _, e := range page.Edits {
			edits = append(edits, fmt.Sprintf("%s %s %s", causal.ParseByline(e.Author).Name, strings.TrimPrefix(e.Key, document.Prefix), e.Value))
		}
		more = page.More
	}
	return edits, gaps
}

func feedEnd(c *sim.Cluster, m *sim.Member) replica.FeedPage {
	page, err := changes(m, replica.FeedQuery{Now: true})
	c.Must(err)
	return page
}

func patchAs(c *sim.Cluster, m *sim.Member, author, key, patch string) {
	op := replica.Op{Key: document.Prefix + key, Context: m.Doc(key).Context, Delete: patch == ""}
	if !op.Delete {
		op.Value = []byte(patch)
	}
	_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Author: author, Ops: []replica.Op{op}})
	c.Must(err)
}

func TestTheFeedListsAnIncrementOnceThoughItWasSalvagedTwice(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		b := c.Members[1]
		before := feedEnd(c, b)
		salvageOnBothSides(c, func(a *sim.Member) { patchAs(c, a, "jo", "stock", `{"pads":{"$inc":4}}`) })
		c.Converge()
		patchAs(c, b, "sam", "later", `{"x":1}`)
		got, gaps := fedSince(c, b, before)
		check(c, gaps == 1 && slices.Equal(got, []string{`jo stock {"pads":{"$inc":4}}`, `sam later {"x":1}`}), "the feed has %q, with %d gaps", got, gaps)
	})
}

// The member that was away has the originals before the salvage's edits, and the others have them after.
func TestTheFeedListsNoEditAgainWhenItsOriginalFollowsAForcedSalvage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		before, beforeAway := feedEnd(c, b), feedEnd(c, away)
		isolate(c, b)
		for range 3 {
			patchAs(c, a, "jo", "stock", `{"pads":{"$inc":4}}`)
		}
		c.Await("the increments to spread", sim.ConvergeRounds, func() bool { return c.Level(a, away) })
		c.Rounds(3) // in which they reach its disk
		c.Must(away.Stop())
		req := b.Bring(a.SetAside())
		c.Must(a.Stop())
		req.Force = true
		b.SalvageAs(req)
		c.Heal()
		away.Start()
		c.Await("the originals", 3*sim.ConvergeRounds, func() bool { return c.Level(b, away) })
		patchAs(c, b, "sam", "later", `{"x":1}`)
		c.Await("the last write", sim.ConvergeRounds, func() bool { return c.Level(b, away) })
		const four, later = `jo stock {"pads":{"$inc":4}}`, `sam later {"x":1}`
		got, gaps := fedSince(c, b, before)
		check(c, gaps == 1 && slices.Equal(got, []string{`jo stock {"pads":{"$inc":12}}`, later}), "the feed has %q, with %d gaps", got, gaps)
		got, gaps = fedSince(c, away, beforeAway)
		check(c, gaps == 1 && slices.Equal(got, []string{four, four, four, later}), "the feed that was away has %q, with %d gaps", got, gaps)
		a.Start()
		c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
	})
}

func TestSalvagesThatCannotHaveEnteredOneEditTwiceLeaveNoGap(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		b := c.Members[1]
		before := feedEnd(c, b)
		var folders []sim.Folder
		for i := range c.Members {
			folders = append(folders, strand(c, func(a *sim.Member) { a.Put(key(i), "x", causal.Context{}) }))
		}
		isolate(c, b)
		for i, m := range c.Members {
			req := m.Bring(folders[i])
			req.Force = true
			m.SalvageAs(req)
		}
		c.Heal()
		c.Converge()
		got, gaps := fedSince(c, b, before)
		check(c, gaps == 0 && len(got) == 2, "the feed has %q, with %d gaps", got, gaps)
	})
}

func TestAValueThatWasSalvagedTwiceNeverShowsTwice(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		for i := range 4 { // since a sweep may happen to come at once
			salvageOnBothSides(c, func(a *sim.Member) {
				a.Put(key(i), "x", causal.Context{})
				a.Patch(key(i), `{"x":1}`, causal.Context{})
			})
			always(c, sim.ConvergeRounds, func(m *sim.Member) {
				check(c, len(m.Values(key(i))) == 1 && !m.Doc(key(i)).Conflicted(), "%s shows the value twice", m)
			})
		}
	})
}

func TestTheFeedGivesEachSalvagedRemovalAndIncrementItsOwnAuthor(t *testing.T) {
	t.Parallel()
	const first = `{"parts":{"A":{"kind":"pad","size":1},"B":{"kind":"hose"}},"n":{"$inc":1}}`
	for name, story := range map[string]struct{ patches, want []string }{
		"two increments": {
			[]string{`bob {"n":{"$inc":1}}`, `cat {"n":{"$inc":10}}`, `bob {"n":{"$inc":2}}`},
			[]string{`bob w {"n":{"$inc":3}}`, `cat w {"n":{"$inc":10}}`},
		},
		"a removal and an addition": {
			[]string{`bob {"parts":{"A":null}}`, `cat {"parts":{"C":true}}`},
			[]string{`bob w {"parts":{"A":null}}`, `cat w {"parts":{"C":true}}`},
		},
		"two removals, and one that finds nothing": {
			[]string{`bob {"parts":{"A":null}}`, `cat {"parts":{"A":null,"B":null}}`},
			[]string{`bob w {"parts":{"A":null}}`, `cat w {"parts":{"B":null}}`, `cat w {"parts":{}}`},
		},
		"a change and then a removal": {
			[]string{`bob {"parts":{"A":{"size":2}}}`, `cat {"parts":{"A":{"size":null}}}`},
			[]string{`cat w {"parts":{"A":{"size":null}}}`, `cat w {"parts":{"A":{}}}`},
		},
		"a delete and a new document": {
			[]string{`bob `, `cat {"x":1}`},
			[]string{`bob w {"n":null,"parts":null}`, `cat w {"x":1}`},
		},
		"a removal and a delete": {[]string{`bob {"n":null}`, `cat `}, []string{`cat w `}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
				b := c.Members[1]
				patchAs(c, b, "ann", "w", first)
				folder := strand(c, func(a *sim.Member) {
					for _, written := range story.patches {
						author, patch, _ := strings.Cut(written, " ")
						patchAs(c, a, author, "w", patch)
					}
				})
				before := feedEnd(c, b)
				b.Salvage(folder)
				got, _ := fedSince(c, b, before)
				check(c, slices.Equal(got, story.want), "the feed has %q, want %q", got, story.want)
			})
		})
	}
}

func TestTheFeedGuessesNoAuthorForAFolderWithNoLog(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		b := c.Members[1]
		patchAs(c, b, "ann", "w", `{"parts":{"A":{"kind":"pad"}}}`)
		folder := strand(c, func(a *sim.Member) {
			patchAs(c, a, "bob", "w", `{"parts":{"A":null},"n":{"$inc":1}}`)
			patchAs(c, a, "cat", "w", `{"parts":{"B":true},"n":{"$inc":10}}`)
			a.Restore(a.Backup())
			a.Start()
		})
		before := feedEnd(c, b)
		b.Salvage(folder)
		got, _ := fedSince(c, b, before)
		want := []string{` w {"parts":{"A":null}}`, `cat w {"parts":{"B":true}}`, ` w {"n":{"$inc":11}}`}
		check(c, slices.Equal(got, want), "the feed has %q, want %q", got, want)
	})
}

func TestASalvageDeletesAnIndexWhoseTombstoneItsFolderHasTrimmed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a, ctx := c.Members[0], c.T.Context()
		declare := func(name string) {
			c.Must(a.Node().DeclareIndex(ctx, replica.Session{}, index.Declaration{Name: name, Fields: []string{"/" + name}}))
		}
		declare("deleted")
		declare("kept")
		backup := a.Backup()
		c.Must(a.Node().DropIndex(ctx, replica.Session{}, "deleted"))
		fill(a, 0, 300)
		c.Rounds(3 * sim.ConvergeRounds)
		restart(c, a)
		c.Rounds(3 * sim.ConvergeRounds)
		left, err := a.Node().Replica().Store().Get(index.DeclarationPrefix + "deleted")
		check(c, err == nil && left.Empty(), "the tombstone has not been trimmed: %v", err)
		folder := a.SetAside()
		a.PowerCut()
		a.Restore(backup)
		a.Options.AcceptStaleData = true
		a.Start()
		c.Converge()
		declare("later")
		a.Salvage(folder)
		wantError(c, "deleting the deleted index", a.Node().DropIndex(ctx, replica.Session{}, "deleted"), index.ErrNoSuchIndex)
		c.Must(a.Node().DropIndex(ctx, replica.Session{}, "kept"))
		c.Must(a.Node().DropIndex(ctx, replica.Session{}, "later"))
	})
}

func TestTheFeedHasTheRemovalThatASalvagedMaxFollows(t *testing.T) {
	t.Parallel()
	for first, want := range map[string][]string{
		`{"km":null}`:         {`bob w {"km":null}`, `cat w {"km":{"$max":12}}`},
		``:                    {`bob w {"km":null}`, `cat w {"km":{"$max":12}}`},
		`{"km":{"$max":200}}`: {`bob w {"km":{"$max":200}}`, `cat w {"km":{"$max":12}}`},
	} {
		sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
			b := c.Members[1]
			patchAs(c, b, "ann", "w", `{"km":{"$max":100}}`)
			folder := strand(c, func(a *sim.Member) {
				patchAs(c, a, "bob", "w", first)
				patchAs(c, a, "cat", "w", `{"km":{"$max":12}}`)
			})
			before := feedEnd(c, b)
			b.Salvage(folder)
			got, _ := fedSince(c, b, before)
			check(c, slices.Equal(got, want), "after %s the feed has %q, want %q", first, got, want)
		})
	}
}
