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

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

type reportCmd struct {
	Dirs []string `arg:"" type:"existingdir" help:"Folders that hold the results, at any depth."`
	Mbit float64  `default:"100" help:"Each member's line, to work out what a return needs."`
	Cut  []string `sep:"none" placeholder:"MACHINE,MACHINE=FROM-TO" help:"A cut that the probes have missed, as in 11,12=60s-3m."`
	// Wrong saves the figures of a run whose audit has failed. It is off since such figures do not count. Turn it on to
	// look for the cause. See journal/one-fill-for-a-run.md.
	Wrong bool `help:"Print the figures although the audit has failed, and say so above them."`
}

func (c reportCmd) Run(out io.Writer) error {
	results, err := readResults(c.Dirs)
	if err != nil {
		return err
	}
	cuts, err := parseCuts(c.Cut)
	if err != nil {
		return err
	}
	run, err := report.NewField(results, cuts)
	if err != nil {
		return err
	}
	verdict, err := run.Verdict()
	if err != nil && !c.Wrong {
		return fmt.Errorf("the run was wrong, and has no figures:\n%w\ntry: --wrong, to look for the cause", err)
	} else if err != nil {
		verdict = "**THE RUN WAS WRONG, and its figures do not count.**\n\n- " + strings.ReplaceAll(err.Error(), "\n",
			"\n- ")
	}
	run.PrintTable(out, verdict, c.Mbit)
	return err
}

// readResults takes a member's result from the last folder that has one, so that a machine may be fetched twice.
func readResults(dirs []string) (results []*load.Result, err error) {
	places := map[int]int{}
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, load.FileSuffix) {
				return err
			}
			result, err := load.ReadFile(path)
			if err != nil {
				return err
			} else if i, seen := places[result.Member]; seen && results[i].Plan.Start.Equal(result.Plan.Start) {
				results[i] = result
			} else {
				places[result.Member], results = len(results), append(results, result)
			}
			return nil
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

func parseCuts(flags []string) (map[int][]report.Period, error) {
	cuts := map[int][]report.Period{}
	for _, flag := range flags {
		machines, period, _ := strings.Cut(flag, "=")
		first, last, _ := strings.Cut(period, "-")
		from, fromErr := time.ParseDuration(first)
		to, toErr := time.ParseDuration(last)
		for text := range strings.SplitSeq(machines, ",") {
			machine, err := strconv.Atoi(text)
			if errors.Join(err, fromErr, toErr) != nil || to <= from {
				return nil, fmt.Errorf("%s is not a list of machines and a period of the run, as in 11,12=60s-3m", flag)
			}
			cuts[machine] = append(cuts[machine], report.Period{From: from, To: to})
		}
	}
	return cuts, nil
}
