package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

type reportCmd struct {
	Dirs []string `arg:"" type:"existingdir" help:"Folders that hold the results, at any depth."`
	Away []string `sep:"none" placeholder:"NAME,NAME=FROM-TO" help:"Members that were out of reach for a time, counted from the start, as in d017,d204=60s-3m."`
	Cut  []string `sep:"none" placeholder:"MACHINE,MACHINE=FROM-TO" help:"The same for all the members of some machines. Either flag also takes Unix times."`
	// Partial saves the figures of a run that lost some members. It is off since those may flatter it. Turn it on if the run cannot be repeated.
	// The gain was not measured, and there is no journal entry.
	Partial bool `help:"Print figures although some members have no audited result, and say so among them."`
}

func (c reportCmd) Run(out io.Writer) error {
	results, err := readResults(c.Dirs)
	if err != nil {
		return err
	}
	away, err := c.absences(results)
	if err != nil {
		return err
	}
	run, err := report.NewRun(results, report.Excuses{Named: away, OwnWord: true})
	if err != nil {
		return err
	}
	unfinished := run.Unfinished()
	if len(unfinished) > 0 && !c.Partial {
		return fmt.Errorf("members %v have no audited result\ntry: wait and gather again, or give --partial", unfinished)
	}
	unaccounted, err := run.Verify()
	if err != nil {
		return fmt.Errorf("the run was wrong, and has no figures:\n%w", err)
	}
	spreads := run.Spreads()
	run.PrintTimeline(out, spreads)
	if results[0].Placement != nil {
		run.PrintCores(out)
	}
	run.PrintSlowest(out, spreads)
	sheet := run.Sheet(spreads)
	bench.SetHollinTargets(sheet, run.Plan.Rate)
	if len(unfinished) == 0 && results[0].Final.Prefix != "" {
		sheet.Note("verdict", "nothing lost, and %d replicas with equal clocks; each equals the others in its slice of about %d keys", len(results), results[0].Final.Keys)
	} else if len(unfinished) == 0 {
		sheet.Note("verdict", "nothing lost, and %d equal replicas of %d keys", len(results), results[0].Final.Keys)
	} else {
		sheet.Note("verdict", "PARTIAL: members %v were not checked, and %d values are gone that only they could have replaced",
			unfinished, unaccounted)
	}
	sheet.Print(out)
	return nil
}

func readResults(dirs []string) (results []*load.Result, err error) {
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, load.FileSuffix) {
				return err
			}
			result, err := load.ReadFile(path)
			results = append(results, result)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(results) == 0 {
		return nil, errors.New("there are no results in those folders")
	}
	return results, nil
}

// absences returns the periods of --away and --cut, by the member's name.
func (c reportCmd) absences(results []*load.Result) (map[string][]report.Period, error) {
	start := results[0].Plan.Start
	away, awayErr := parsePeriods(c.Away, start)
	cut, cutErr := parsePeriods(c.Cut, start)
	if err := errors.Join(awayErr, cutErr); err != nil {
		return nil, err
	}
	for machine, periods := range cut {
		found := false
		for _, r := range results {
			if r.Placement != nil && strconv.Itoa(r.Placement.Machine) == machine {
				away[r.Name], found = append(away[r.Name], periods...), true
			}
		}
		if !found {
			return nil, fmt.Errorf("no result is from machine %q", machine)
		}
	}
	return away, nil
}

func parsePeriods(flags []string, start time.Time) (map[string][]report.Period, error) {
	parse := func(text string) (time.Duration, error) {
		if unix, err := strconv.ParseFloat(text, 64); err == nil && unix > 0 {
			return time.UnixMilli(int64(unix * 1000)).Sub(start), nil
		}
		return time.ParseDuration(text)
	}
	periods := map[string][]report.Period{}
	for _, flag := range flags {
		names, period, _ := strings.Cut(flag, "=")
		first, last, _ := strings.Cut(period, "-")
		from, fromErr := parse(first)
		to, toErr := parse(last)
		if fromErr != nil || toErr != nil || to <= from || to <= 0 {
			return nil, fmt.Errorf("%s is not a list and a period of the run, as in d017,d204=60s-3m", flag)
		}
		for name := range strings.SplitSeq(names, ",") {
			periods[name] = append(periods[name], report.Period{From: from, To: to})
		}
	}
	return periods, nil
}
