package load

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/lab/records"
)

const (
	// FileSuffix ends the name of a stored result.
	FileSuffix  = ".result"
	fileVersion = 3
)

// FileName returns what a member's stored result is called.
func FileName(member int) string { return fmt.Sprintf("%04d%s", member, FileSuffix) }

// file is a Result as it is stored. Hundreds are gathered over a network, so the
// long lists are turned into columns of small numbers.
type file struct {
	Version int
	Result  Result

	Replaced column // sorted, each less the one before

	Fates, Saved column

	// The readings, to the millisecond. Each of the first three is less the one before.
	Times, Edits, StoreMiB, Conditions column
	Costs                              []column // one for each counter

	PauseGaps, PauseLengths column // in milliseconds

	// The sightings, to the millisecond.
	Gaps    column
	Counts  column // of values
	Keys    column
	Writers column
	Serials column // each less its writer's last
}

// WriteFile stores the result. The file appears whole or not at all.
func (r *Result) WriteFile(path string) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(pack(*r)); err != nil {
		return fmt.Errorf("encode the result: %w", err)
	}
	if err := os.WriteFile(path+".partial", compressor().EncodeAll(encoded.Bytes(), nil), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".partial", path)
}

// ReadFile loads a result stored by WriteFile.
func ReadFile(path string) (*Result, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var f file
	if encoded, err = zstd.DecodeTo(nil, encoded); err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&f)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a result: %w", path, err)
	}
	if f.Version != fileVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, f.Version, fileVersion)
	}
	return f.unpack(), nil
}

func pack(r Result) file {
	f := file{Version: fileVersion, Result: r}
	f.Result.Ledger.Replaced, f.Result.Sightings = nil, nil
	var before records.ID
	for _, id := range slices.Compact(slices.Sorted(slices.Values(r.Ledger.Replaced))) {
		f.Replaced, before = append(f.Replaced, int64(id-before)), id
	}
	for _, fate := range r.Ledger.Fates {
		f.Fates = append(f.Fates, int64(fate))
	}
	f.Saved, f.Result.Ledger.Fates, f.Result.Saved = r.Saved, nil, nil
	f.packReadings()
	f.packPauses()
	at, serials := int64(0), map[int]int{}
	for _, s := range r.Sightings {
		f.Gaps, at = append(f.Gaps, s.At.Milliseconds()-at), s.At.Milliseconds()
		if f.Counts = append(f.Counts, int64(len(s.Values))); len(s.Values) == 0 {
			f.Keys = append(f.Keys, int64(s.Key))
		}
		for _, id := range s.Values {
			f.Writers = append(f.Writers, int64(id.Writer()))
			f.Serials = append(f.Serials, int64(id.Serial()-serials[id.Writer()]))
			serials[id.Writer()] = id.Serial()
		}
	}
	return f
}

func (f file) unpack() *Result {
	r := &f.Result
	var id records.ID
	for _, gap := range f.Replaced {
		id += records.ID(gap)
		r.Ledger.Replaced = append(r.Ledger.Replaced, id)
	}
	for _, fate := range f.Fates {
		r.Ledger.Fates = append(r.Ledger.Fates, Fate(fate))
	}
	r.Saved = f.Saved
	f.unpackReadings()
	f.unpackPauses()
	at, serials := time.Duration(0), map[int64]int64{}
	for i, count := range f.Counts {
		at += time.Duration(f.Gaps[i]) * time.Millisecond
		s := Sighting{At: at}
		if count == 0 {
			s.Key, f.Keys = records.Key(f.Keys[0]), f.Keys[1:]
		}
		for j, writer := range f.Writers[:count] {
			serials[writer] += f.Serials[j]
			s.Values = append(s.Values, records.NewID(int(writer), int(serials[writer])))
		}
		f.Writers, f.Serials = f.Writers[count:], f.Serials[count:]
		r.Sightings = append(r.Sightings, s)
	}
	return r
}

func (f *file) packReadings() {
	var before Reading
	f.Costs = make([]column, len(before.Counters()))
	for _, r := range f.Result.Readings {
		f.Times = append(f.Times, r.At.Milliseconds()-before.At.Milliseconds())
		f.Edits, f.StoreMiB = append(f.Edits, r.Edits-before.Edits), append(f.StoreMiB, r.StoreMiB-before.StoreMiB)
		f.Conditions, before = append(f.Conditions, int64(r.Condition)), r
		for i, counter := range r.Counters() {
			f.Costs[i] = append(f.Costs[i], *counter)
		}
	}
	f.Result.Readings = nil
}

func (f *file) unpackReadings() {
	var r Reading
	for n, gap := range f.Times {
		r.At += time.Duration(gap) * time.Millisecond
		r.Edits, r.StoreMiB, r.Condition = r.Edits+f.Edits[n], r.StoreMiB+f.StoreMiB[n], Condition(f.Conditions[n])
		for i, counter := range r.Counters() {
			*counter = f.Costs[i][n]
		}
		f.Result.Readings = append(f.Result.Readings, r)
	}
}

func (f *file) packPauses() {
	if f.Result.Placement == nil {
		return
	}
	placement, at := *f.Result.Placement, int64(0)
	for _, pause := range placement.Pauses {
		f.PauseGaps, at = append(f.PauseGaps, pause.Due.Milliseconds()-at), pause.Due.Milliseconds()
		f.PauseLengths = append(f.PauseLengths, pause.Took.Milliseconds())
	}
	placement.Pauses, f.Result.Placement = nil, &placement
}

func (f *file) unpackPauses() {
	var at time.Duration
	for i, gap := range f.PauseGaps {
		at += time.Duration(gap) * time.Millisecond
		pause := Timing{at, time.Duration(f.PauseLengths[i]) * time.Millisecond}
		f.Result.Placement.Pauses = append(f.Result.Placement.Pauses, pause)
	}
}
