// Package seed writes a catalog straight into a founder's data folder, which is
// far quicker than sending it through the API and to every peer.
//
// Every founder must be seeded alike before its first start. The cluster is then
// as if its first member had written the records in an earlier run, long enough
// ago for them to be stable.
package seed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	tableRecords = 200_000 // about the size of the store's own tables
	storeMemory  = 8 << 20
	writtenAt    = 1_798_761_600_000 // the start of 2027, in Unix milliseconds
)

// Past is the runs of members that ended before a benchmark begins. Each made one
// edit, which has been replaced since, and has been retired, as it would be in a running cluster.
type Past struct {
	Runs, Members int
	// Absence, unless it is empty, has come since.
	Absence Absence
	// Indexed are the fields on which an index was declared and built.
	Indexed []string
	// Aged is the share of the documents that have been patched many times. It cannot go with an Absence.
	Aged float64
}

// Check returns an error if a catalog cannot have had the past.
func (p Past) Check(catalog records.Catalog) error {
	if !(p.Aged >= 0 && p.Aged <= 1) {
		return errors.New("the share of aged documents must be from 0 to 1")
	} else if (p.Aged > 0 || len(p.Indexed) > 0) && catalog.Values != records.Documents {
		return errors.New("only documents are aged or indexed\ntry: --values documents")
	}
	return nil
}

// retirements returns those of the past runs, the same for every founder. They are the edits of one origin.
func (p Past) retirements(seed uint64) (list []causal.Retirement) {
	const runsEach = 4
	random, by := rand.New(rand.NewPCG(seed, 0)), causal.NewOrigin(1, seed+1)
	for i := range p.Runs {
		if i%runsEach == 0 {
			list = append(list, causal.Retirement{By: causal.Dot{Origin: by, Counter: uint64(len(list) + 1)}})
		}
		last := causal.Dot{Origin: causal.NewOrigin(causal.MemberID(1+i%p.Members), random.Uint64()), Counter: 1}
		r := &list[len(list)-1]
		r.Ends = append(r.Ends, causal.Dropped{Dot: last, Stamp: writtenAt})
	}
	return list
}

// Write fills the data folder of a founder that has never run.
func Write(ctx context.Context, dataDir string, catalog records.Catalog, past Past) error {
	return new(Contents).Write(ctx, dataDir, catalog, past)
}

// Contents is what a seeded store holds, for a program that goes on to edit it.
type Contents struct {
	Clock, Watermark causal.Clock
	// Dictionary may be nil. Needs is the edit that declared it.
	Dictionary *envelope.Dictionary
	Needs      causal.Dot

	origin  causal.Origin
	absence *absenceState
}

// Version returns the dot and the stamp of a record's one version.
func (c *Contents) Version(record int) causal.Dropped {
	if c.absence != nil {
		return c.absence.edit(record, absenceRounds-1)
	}
	return causal.Dropped{Dot: causal.Dot{Origin: c.origin, Counter: uint64(record) + 1}, Stamp: writtenAt}
}

// Write is the package's Write, and sets c to what it wrote.
func (c *Contents) Write(ctx context.Context, dataDir string, catalog records.Catalog, past Past) error {
	if err := c.writeStore(ctx, dataDir, catalog, past); err != nil || len(past.Indexed) == 0 {
		return err
	}
	return buildIndexes(ctx, dataDir, len(past.Indexed))
}

func (c *Contents) writeStore(ctx context.Context, dataDir string, catalog records.Catalog, past Past) (err error) {
	scratch, err := os.MkdirTemp(dataDir, "seed-")
	if err != nil {
		return fmt.Errorf("%s is not a founder's data folder: %w", dataDir, err)
	}
	defer os.RemoveAll(scratch)
	s, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(dataDir, replica.StoreDir), Memory: storeMemory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if len(s.Progress().Clock) > 0 {
		return fmt.Errorf("%s already holds records", dataDir)
	}

	origin := causal.NewOrigin(1, catalog.Seed)
	all := causal.Clock{origin: uint64(catalog.Records)}
	tables, err := declareIndexes(s, scratch, catalog.Seed, past.Indexed, all)
	if err != nil {
		return err
	}
	dictionary := train(catalog)
	if dictionary != nil {
		dot := causal.Dot{Origin: causal.NewOrigin(1, ^catalog.Seed), Counter: 1}
		all.Raise(dot)
		c.Needs = dot
		tables = append(tables, filepath.Join(scratch, "dictionary.sst"))
		if err := writeRecord(s, tables[len(tables)-1], replica.DictionaryKey(dictionary.ID), dictionary.Record, dot); err != nil {
			return err
		}
	}
	ages := ageing{catalog, past.Aged}
	retired := append(past.retirements(catalog.Seed), ages.retirements()...)
	progress := store.Progress{Clock: all, Lives: causal.Lives{}, Retiring: retired}
	for _, r := range progress.Retiring {
		all.Raise(r.By)
	}
	progress.Watermark = all.Clone()
	absence := past.Absence.state(catalog.Records)
	if absence != nil {
		dot := causal.Dot{Origin: causal.NewOrigin(1, catalog.Seed+2), Counter: 1}
		baseline := absence.enter(&progress, dot).Edit()
		tables = append(tables, filepath.Join(scratch, "baseline.sst"))
		if err := writeRecord(s, tables[len(tables)-1], baseline.Key, baseline.Value, dot); err != nil {
			return err
		}
	}
	c.Clock, c.Watermark, c.Dictionary, c.origin, c.absence = progress.Clock.Clone(), progress.Watermark.Clone(), dictionary, origin, absence
	writers, writing := errgroup.WithContext(ctx)
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < catalog.Records && writing.Err() == nil; first += tableRecords {
		path := filepath.Join(scratch, fmt.Sprintf("%d.sst", first))
		tables = append(tables, path)
		writers.Go(func() error { return writeTable(s, path, ages, dictionary, origin, absence, first) })
	}
	if err := errors.Join(writers.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("seed %s: %w", dataDir, err)
	}
	return s.Ingest(ctx, tables, filepath.Join(scratch, "progress.sst"), progress)
}

// train returns the dictionary that a cluster would have learned from the catalog, if any.
func train(catalog records.Catalog) *envelope.Dictionary {
	var sample [][]byte
	var keys []string
	for bytes, random := 0, rand.New(rand.NewPCG(catalog.Seed, 1)); bytes < envelope.SampleBytes; {
		if len(sample) == catalog.Records {
			return nil
		}
		i := random.IntN(catalog.Records)
		sample = append(sample, catalog.AppendValue(nil, catalog.Key(i), records.NewID(records.Founder, i)))
		bytes, keys = bytes+len(sample[len(sample)-1]), append(keys, catalog.Key(i).String())
		if catalog.Values == records.Documents {
			keys[len(keys)-1] = document.Prefix + keys[len(keys)-1]
		}
	}
	if d := envelope.NewCodec(nil).Improve(nil, sample, func() {}); d != nil {
		return d.Keyed(d.Generation, keys) // or the cluster would renew it at once
	}
	return nil
}

func writeRecord(s *store.Store, path, key string, value []byte, dot causal.Dot) error {
	table, err := s.NewTable(path)
	if err != nil {
		return err
	}
	change := causal.Change{Adds: []causal.Version{{Dot: dot, Time: writtenAt, Value: value}}}
	return errors.Join(table.Change(key, change), table.Close())
}

func writeTable(
	s *store.Store, path string, catalog ageing, d *envelope.Dictionary, origin causal.Origin, absence *absenceState,
	first int,
) error {
	table, err := s.NewTable(path)
	if err != nil {
		return err
	}
	change := causal.Change{Adds: []causal.Version{{Time: writtenAt}}}
	version, codec := &change.Adds[0], envelope.NewCodec(nil)
	var value []byte
	prefix := ""
	if catalog.Values == records.Documents {
		prefix = document.Prefix
	}
	for i := first; i < min(first+tableRecords, catalog.Records) && err == nil; i++ {
		key := catalog.Key(i)
		version.Dot = causal.Dot{Origin: origin, Counter: uint64(i) + 1}
		value = catalog.AppendValue(value[:0], key, records.NewID(records.Founder, i))
		version.Value = codec.Append(version.Value[:0], value, d)
		if absence != nil {
			absence.unsettle(i, &change)
		}
		stored := change
		if catalog.share > 0 {
			stored.Adds = catalog.versions(i, *version, func(patch []byte) []byte {
				return codec.Append(nil, patch, d)
			})
		}
		err = table.Change(prefix+key.String(), stored)
	}
	return errors.Join(err, table.Close())
}
