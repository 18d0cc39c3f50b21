package edges_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/cli/bulk"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

func TestAnImportJustAfterACutDoublesNoCounter(t *testing.T) {
	for name, cutOff := range map[string]func(yard) *client.Client{
		"a member": func(y yard) *client.Client { y.Partition(y.b); return y.Client(y.b) },
		"an edge":  func(y yard) *client.Client { y.quarry.Reach(); return y.atQuarry().Client },
		"an edge's parent": func(y yard) *client.Client {
			y.quarry.Reach(y.b)
			y.Rounds(60)
			y.Partition(y.b)
			return y.atQuarry().Client
		},
	} {
		for _, form := range []string{"an export", "an export of 2.0", "a CSV"} {
			t.Run(name+"/"+form, func(t *testing.T) {
				story(t, func(y yard) {
					site := cutOff(y)
					y.at(y.a).add(10)
					file, opts, want := new(bytes.Buffer), bulk.Options{Parallel: 1}, bulk.ErrBehind
					switch form {
					case "an export":
						_, err := bulk.Export(y.T.Context(), y.Client(y.a), "", file)
						y.Must(err)
						want = bulk.ErrLacksIncrements
					case "an export of 2.0":
						file.WriteString(`{"key":"stock/pads","doc":{"n":10}}`)
					case "a CSV":
						file.WriteString("id,n\npads,10\n")
						opts.Key, opts.Numbers = new(bulk.KeyTemplate), []string{"n"}
						y.Must(opts.Key.UnmarshalText([]byte("stock/{id}")))
					}
					run := func() error {
						_, err := bulk.Import(y.T.Context(), site, bytes.NewReader(file.Bytes()), opts)
						return err
					}
					if err := run(); !errors.Is(err, want) {
						y.T.Errorf("just after the cut, the import gives %v", err)
					}
					y.Heal()
					y.quarry.Reach(y.a)
					y.settle()
					opts.BehindFor = 2 * time.Minute
					y.Must(run())
					y.settle()
					doc, err := y.Client(y.a).GetDoc(y.T.Context(), "stock/pads")
					y.Must(err)
					if got := string(bytes.Replace(doc.Doc, []byte(`"id":"pads",`), nil, 1)); got != `{"n":10}` {
						y.T.Errorf("stock/pads is %s", doc.Doc)
					}
				})
			})
		}
	}
}

func TestAnImportAtAnEdgeAllowsForItsParentsLongRounds(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 3, Round: 6 * time.Second}, func(w *edges.World) {
		w.Converge()
		y := yard{World: w, quarry: w.AddEdge("quarry", held, w.Members[0])}
		run := func(doc string) error {
			_, err := bulk.Import(y.T.Context(), y.atQuarry().Client, bytes.NewBufferString(doc), bulk.Options{Parallel: 1})
			return err
		}
		y.settle()
		y.Must(run(`{"key":"stock/hoses","doc":{"n":10}}`))
		y.Partition(w.Members[0])
		if err := run(`{"key":"stock/pads","doc":{"n":10}}`); !errors.Is(err, bulk.ErrBehind) {
			y.T.Errorf("just after the cut, the import gives %v", err)
		}
	})
}

func TestAnImportOfACutOffDepotsExportDoublesNoCounter(t *testing.T) {
	for name, cut := range map[string]func(yard) (from, to *client.Client){
		"of a member, at a member": func(y yard) (_, _ *client.Client) { y.Partition(y.a); return y.Client(y.a), y.Client(y.b) },
		"of an edge, at a member":  func(y yard) (_, _ *client.Client) { y.quarry.Reach(); return y.atQuarry().Client, y.Client(y.b) },
		"of a member, at an edge": func(y yard) (_, _ *client.Client) {
			y.quarry.Reach(y.a)
			y.Partition(y.b)
			return y.Client(y.b), y.atQuarry().Client
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				from, to := cut(y)
				_, err := from.Patch(y.T.Context(), "stock/pads", map[string]any{"n": client.Inc(10)}, "")
				y.Must(err)
				var file bytes.Buffer
				_, err = bulk.Export(y.T.Context(), from, "stock/", &file)
				y.Must(err)
				run := func(patience time.Duration) error {
					_, err := bulk.Import(y.T.Context(), to, bytes.NewReader(file.Bytes()), bulk.Options{Parallel: 1, BehindFor: patience})
					return err
				}
				if _, err := bulk.Import(y.T.Context(), to, bytes.NewReader(file.Bytes()), bulk.Options{Parallel: 1, DryRun: true}); !errors.Is(err, bulk.ErrLacksIncrements) {
					y.T.Errorf("during the cut, a dry run gives %v", err)
				}
				if err := run(0); !errors.Is(err, bulk.ErrLacksIncrements) {
					y.T.Errorf("during the cut, the import gives %v", err)
				}
				y.Heal()
				y.quarry.Reach(y.a)
				for range 2 { // the second undoes a delete
					y.settle()
					y.Must(run(2 * time.Minute))
					y.settle()
					y.at(y.a).wantCount(10)
					doc, err := y.Client(y.a).GetDoc(y.T.Context(), "stock/pads")
					y.Must(err)
					_, err = y.Client(y.a).DeleteDoc(y.T.Context(), doc.Key, doc.Context)
					y.Must(err)
				}
			})
		})
	}
}

func TestAnOldExportOfACutOffDepotDoublesNoCounter(t *testing.T) {
	bugtest.ExpectFailure(t, "Buffer1b", `stock/pads is \{"n":20\}, want \{"n":10\}`, func(t *testing.T) {
		story(t, func(y yard) {
			y.Partition(y.a)
			y.at(y.a).add(10)
			file := bytes.NewBufferString(`{"key":"stock/pads","doc":{"n":10}}`)
			if _, err := bulk.Import(y.T.Context(), y.Client(y.b), file, bulk.Options{Parallel: 1}); !errors.Is(err, bulk.ErrBehind) {
				y.Must(err)
			}
			y.Heal()
			y.settle()
			y.at(y.a).wantCount(10)
		})
	})
}

func TestAnExportBringsBackAnEdgesCountThatWasGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.importAfterGiveUp(document.Prefix + stock)
		y.quarry.Reach(y.a)
		y.Rounds(60)
		y.settle()
		y.atQuarry().add(1)
		y.settle()
		y.at(y.a).wantCount(5)
		y.atQuarry().wantCount(5)
	})
}

func TestAnExportBringsBackAnEdgesCountWhoseReceiptWasGivenUp(t *testing.T) {
	bugtest.ExpectFailure(t, "Rollout8b", `the site lacks increments`, func(t *testing.T) {
		loneStory(t, func(y yard) {
			y.importAfterGiveUp(document.Prefix+stock, roster.EdgePrefix+"receipt/")
			y.at(y.a).wantCount(4)
		})
	})
}

// importAfterGiveUp has the quarry count 4, and imports an export of that once some keys have been given up.
func (y yard) importAfterGiveUp(keys ...string) {
	y.atQuarry().add(4)
	y.settle()
	var file bytes.Buffer
	_, err := bulk.Export(y.T.Context(), y.Client(y.a), "stock/", &file)
	y.Must(err)
	y.giveUp(keys...)
	_, err = bulk.Import(y.T.Context(), y.Client(y.a), &file, bulk.Options{Parallel: 1})
	y.Must(err)
}
