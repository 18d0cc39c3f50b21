package field

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
)

const (
	// logBytesKept is how much of each end of a member's log goes among the results.
	logBytesKept = 8 << 10
	// checkAfterStop is how long a run that has been stopped may spend on its indexes and edges.
	checkAfterStop = 10 * time.Second
)

// finish checks a member's indexes and its edge, and adds to its load's result what only the machine knows.
func (r *runner) finish(ctx context.Context, s *site) (*load.Result, error) {
	result, err := load.ReadFile(filepath.Join(s.Dir, load.FileName(s.Index)))
	if err != nil {
		return nil, err
	}
	p := s.placement
	p.Machine, p.HasEdge, p.Indexes, p.DataBytes, p.Setup = r.index, s.edge != nil, r.Indexes, s.DataBytes(), r.setup()
	result.Name, result.Machine, result.Placement = s.Name, process.Machine(), &p
	if result.Final == (load.Final{}) {
		return result, nil
	}
	checking, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Patience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(checkAfterStop, cancel) })()
	for {
		switch err := r.Verify(checking, s.client, s.edge, result.Plan); {
		case err == nil:
			return result, nil
		case errors.Is(err, bench.ErrDiffers):
			result.Wrong = append(result.Wrong, err.Error())
			return result, nil
		case load.Sleep(checking, lookEvery) != nil: // an index that is behind refuses queries for a while
			p.Unverified = err.Error()
			return result, nil
		}
	}
}

// setup describes the settings that bear on the figures, and are not in the plan.
func (m *Machine) setup() string {
	setup := fmt.Sprintf("Logs are limited to %s", m.LogLimit)
	if m.Split != 0 {
		setup += fmt.Sprintf(", and to %s for the split", m.SplitLogLimit)
	}
	if setup += "."; m.ShareTables {
		setup += " A machine's members share their first tables, and so their cached pages."
	}
	if m.Aged > 0 {
		setup += fmt.Sprintf(" %g%% of the documents start aged.", 100*m.Aged)
	}
	if len(m.Serve) > 0 {
		setup += fmt.Sprintf(" Members run with %v.", m.Serve)
	}
	return setup
}

// store writes the results that there are. The first of them carries the machine's probes.
func (r *runner) store(results []*load.Result, probes *load.Probes, script *load.Script) (err error) {
	for _, result := range results {
		if result != nil {
			result.Placement.Probes, probes = probes, nil
			script.Abridge(result)
			err = errors.Join(err, result.WriteFile(filepath.Join(r.out, load.FileName(result.Member))))
		}
	}
	return err
}

// keepLog puts both ends of a member's log among the results, if it has one.
func (r *runner) keepLog(s *site) error {
	log, err := os.ReadFile(filepath.Join(s.Dir, "serve.log"))
	if err != nil {
		return nil
	} else if len(log) > 2*logBytesKept {
		log = fmt.Appendf(nil, "%s\n...\n%s", log[:logBytesKept], log[len(log)-logBytesKept:])
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err = w.Write(log)
	return errors.Join(err, w.Close(), os.WriteFile(filepath.Join(r.out, s.Name+".log.gz"), packed.Bytes(), 0o644))
}
