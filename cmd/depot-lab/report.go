package main

import (
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

type reportCmd struct {
	Dirs    []string `arg:"" type:"existingdir" help:"Folders that hold the results, at any depth."`
	Away    []string `sep:"none" placeholder:"NAME,NAME=FROM-TO" help:"Members that were out of reach for a time, counted from the start, as in d017,d204=60s-3m."`
	Partial bool     `help:"Print figures although some members have no audited result, and say so among them."`
}

func (c reportCmd) Run(out io.Writer) error {
	away, err := parseAway(c.Away)
	if err != nil {
		return err
	}
	results, err := readResults(c.Dirs)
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
	run.PrintSlowest(out, spreads)
	sheet := run.Sheet(spreads)
	bench.SetHollinTargets(sheet, run.Plan.Rate)
	if len(unfinished) == 0 {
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
	return results, nil
}

func parseAway(flags []string) (map[string][]report.Period, error) {
	away := map[string][]report.Period{}
	for _, flag := range flags {
		names, period, _ := strings.Cut(flag, "=")
		first, last, _ := strings.Cut(period, "-")
		from, fromErr := time.ParseDuration(first)
		to, toErr := time.ParseDuration(last)
		if fromErr != nil || toErr != nil || to <= from {
			return nil, fmt.Errorf("--away %s is not like d017,d204=60s-3m", flag)
		}
		for name := range strings.SplitSeq(names, ",") {
			away[name] = append(away[name], report.Period{From: from, To: to})
		}
	}
	return away, nil
}
