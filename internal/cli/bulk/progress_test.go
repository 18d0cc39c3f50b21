package bulk

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

func importWithProgress(ctx context.Context, depot *client.Client, root string, lines []string, opts Options) (Tally, error) {
	progress, err := OpenProgress(root, "hollin", "parts.jsonl")
	if err != nil {
		return Tally{}, err
	}
	opts.Parallel, opts.Progress = 1, progress
	tally, err := Import(ctx, depot, file(lines), opts)
	return tally, errors.Join(err, progress.Close())
}

// eachKind runs a test on three lines of documents, and of values. remove deletes a key as a crew would.
func eachKind(t *testing.T, test func(t *testing.T, m member, lines []string, remove func(key string))) {
	for kind, rest := range map[string]string{"documents": `"doc":{"km":1}}`, "values": `"value":"fit"}`} {
		t.Run(kind, func(t *testing.T) {
			m := startMember(t)
			crew := m.client(t)
			test(t, m, []string{`{"key":"a",` + rest, `{"key":"b",` + rest, `{"key":"c",` + rest}, func(key string) {
				doc, err := crew.GetDoc(t.Context(), key)
				must(t, err)
				item, err := crew.Get(t.Context(), key)
				must(t, err)
				if doc.Exists() {
					_, err = crew.DeleteDoc(t.Context(), key, doc.Context)
				} else {
					_, err = crew.Delete(t.Context(), key, item.Context)
				}
				must(t, err)
			})
		})
	}
}

func TestAnImportThatIsRunAgainLeavesDeletedRecords(t *testing.T) {
	eachKind(t, func(t *testing.T, m member, lines []string, remove func(string)) {
		depot, root := m.client(t), t.TempDir()
		run := func(lines []string, opts Options, want Tally, wantErr error) {
			t.Helper()
			if got, err := importWithProgress(t.Context(), depot, root, lines, opts); got != want || !errors.Is(err, wantErr) {
				t.Fatalf("the import gave %+v and %v; want %+v and %v", got, err, want, wantErr)
			}
		}
		run(lines, Options{DryRun: true}, Tally{Imported: 3}, nil)
		mustImport(t, depot, lines[:1], Options{Parallel: 1}, Tally{Imported: 1}) // so that the first is only found
		run(lines[:2], Options{}, Tally{Imported: 1, Skipped: 1}, nil)
		remove("a")
		remove("b")

		// The file has been put right, and its lines are in other places.
		mended := slices.Concat(lines[2:], lines[:2])
		run(mended, Options{DryRun: true}, Tally{Imported: 1, InDoubt: 2}, errMissing)
		run(mended, Options{}, Tally{Imported: 1, InDoubt: 2}, errMissing)
		run(mended, Options{SkipExisting: true}, Tally{Skipped: 1, InDoubt: 2}, errMissing)
		run(mended, Options{SkipDeleted: true}, Tally{Skipped: 3, Deleted: 2}, nil)
		wantExport(t, depot, lines[2:])
		run(mended, Options{RestoreDeleted: true}, Tally{Imported: 2, Skipped: 1}, nil)
		wantExport(t, depot, lines)
	})
}

// interruptFirstBatch runs an import that never hears what became of its first batch.
func interruptFirstBatch(t *testing.T, m member, root string, lines []string, lands bool) {
	api := m.API
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/batch" {
			api.ServeHTTP(w, r)
			return
		} else if lands {
			api.ServeHTTP(httptest.NewRecorder(), r)
		}
		interrupt()
	})
	if _, err := importWithProgress(ctx, m.client(t), root, lines, Options{}); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the interrupted import gave %v", err)
	}
}

func TestAnImportLearnsWhatBecameOfABatchThatWasInFlight(t *testing.T) {
	for _, lands := range []bool{false, true} {
		eachKind(t, func(t *testing.T, m member, lines []string, remove func(string)) {
			depot, root := m.client(t), t.TempDir()
			interruptFirstBatch(t, m, root, lines, lands)
			want, wantErr := lines, error(nil)
			if lands {
				remove("a")
				want, wantErr = lines[1:], errUnanswered
			}
			if _, err := importWithProgress(t.Context(), depot, root, lines, Options{SkipExisting: true}); !errors.Is(err, wantErr) {
				t.Errorf("the second run gave %v; want %v", err, wantErr)
			}
			wantExport(t, depot, want)
		})
	}
}

func TestABatchThatNeverLandedIsNotSkippedForAKeyThatAnotherFileMade(t *testing.T) {
	eachKind(t, func(t *testing.T, m member, lines []string, _ func(string)) {
		depot, root := m.client(t), t.TempDir()
		interruptFirstBatch(t, m, root, lines, false)
		mustImport(t, depot, lines[:1], Options{Parallel: 1}, Tally{Imported: 1})
		for range 2 { // the doubt lasts
			got, err := importWithProgress(t.Context(), depot, root, lines, Options{SkipExisting: true, SkipDeleted: true})
			if got != (Tally{Skipped: 1, InDoubt: 2}) || !errors.Is(err, errUnanswered) {
				t.Fatalf("the import gave %+v and %v", got, err)
			}
		}
		for _, opts := range []Options{{RestoreDeleted: true}, {}} {
			_, err := importWithProgress(t.Context(), depot, root, lines, opts)
			must(t, err)
		}
		wantExport(t, depot, lines)
		if left, _ := filepath.Glob(filepath.Join(root, "*", flightPattern)); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	})
}

func TestADocumentWithNoneOfItsFieldsIsNoTraceOfABatch(t *testing.T) {
	m, root := startMember(t), t.TempDir()
	depot, lines := m.client(t), []string{`{"key":"a","doc":{"km":1}}`, `{"key":"b","doc":{"km":1}}`}
	interruptFirstBatch(t, m, root, lines, false)
	crews := `{"key":"a","doc":{"note":{"km":2}}}`
	mustImport(t, depot, []string{crews}, Options{Parallel: 1}, Tally{Imported: 1})
	_, err := importWithProgress(t.Context(), depot, root, lines, Options{SkipExisting: true})
	must(t, err)
	wantExport(t, depot, []string{crews, lines[1]})
}

func TestProgressOutlastsATornWriteAndIsKeptForEachClusterUntilItIsStale(t *testing.T) {
	root := t.TempDir()
	open := func(cluster string) *Progress {
		p, err := OpenProgress(root, cluster, "/tmp/parts.csv")
		must(t, err)
		t.Cleanup(func() { must(t, p.Close()) })
		return p
	}
	first := open("hollin")
	must(t, first.note([]lineID{7, 8}))
	must(t, os.Truncate(filepath.Join(first.dir, savedName), idBytes+3))
	must(t, open("hollin").note([]lineID{9}))
	if got := open("hollin").earlier; !slices.Equal(got, []lineID{7, 9}) || open("another").had(7) {
		t.Errorf("it remembers %v", got)
	}
	must(t, os.Chtimes(first.dir, time.Time{}, time.Now().Add(-progressKept-time.Hour)))
	if open("hollin").had(7) {
		t.Error("stale progress was kept")
	}
}
