// Package versus measures what one replica, on one core, spends on another's writes: in Depot Ledger, NATS,
// PostgreSQL or Valkey. It starts both servers itself, on loopback addresses of their own.
package versus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

// Trial describes one run.
type Trial struct {
	System   string        `arg:"" enum:"depot,nats,postgres,valkey" help:"depot, nats, postgres or valkey. Its programs must be on the PATH."`
	Records  int           `default:"2000000" help:"Records in the store."`
	Rate     int           `default:"25000" help:"Edits a second."`
	Batch    int           `default:"100" help:"Edits in each call."`
	Duration time.Duration `default:"2m" help:"How long that load lasts."`
	Backlog  int           `default:"500000" help:"Edits that are then made while the replica is frozen."`
	Seed     uint64        `default:"1" help:"The same seed gives the same keys and values."`
}

// A system is a writer and its replica. The replica applies edits in the order in which the writer made them.
type system interface {
	startWriter(ctx context.Context) error
	startReplica(ctx context.Context) (pid int, err error)
	// write replaces distinct records at the writer. Calls that overlap share no key.
	write(ctx context.Context, keys, values []string) error
	// read and scan ask the replica.
	read(ctx context.Context, key string) (string, error)
	scan(ctx context.Context, visit func(key, value string)) error
	// wireBytes counts what has passed between the two, both ways.
	wireBytes() int64
	close()
}

func (t Trial) check() error {
	if t.Rate < 1 || t.Batch < 1 || t.Batch > fillBatch || t.Backlog < 1 || t.Duration < time.Second {
		return fmt.Errorf("--rate and --backlog must be above zero, --batch from 1 to %d, and --duration a second or more", fillBatch)
	} else if t.Records < leastRecords {
		return fmt.Errorf("--records must be at least %d", leastRecords)
	}
	return records.Catalog{Records: t.Records}.Check()
}

// Run keeps the servers' files in a temporary folder, and gives the replica the last of this process's cores.
// It returns figures only if the replica ends with the right value in every record.
func (t Trial) Run(ctx context.Context) (*report.Sheet, error) {
	cores, err := process.Cores()
	if err := errors.Join(err, t.check()); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "depot-versus-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := os.Chmod(dir, 0o711); err != nil { // PostgreSQL may run as another user
		return nil, err
	}
	at := site{dir: dir, writerCores: cores[:max(1, len(cores)-1)], replicaCores: cores[len(cores)-1:]}
	if err := process.PinSelf(at.writerCores); err != nil {
		return nil, err
	}
	defer process.PinSelf(cores)
	s := map[string]system{
		"depot": &depot{site: at}, "nats": &natsKV{pair: pair{site: at}},
		"postgres": &postgres{pair: pair{site: at}}, "valkey": &valkey{pair: pair{site: at}},
	}[t.System]
	defer s.close()
	if err := s.startWriter(ctx); err != nil {
		return nil, fmt.Errorf("start the writer: %w", err)
	}
	return t.measure(ctx, s)
}

func (t Trial) measure(ctx context.Context, s system) (*report.Sheet, error) {
	load, sheet := newLoad(s, records.Catalog{Seed: t.Seed, Records: t.Records}), &report.Sheet{}
	sheet.Note("machine", "%s", process.Machine())
	if err := load.fill(ctx); err != nil {
		return nil, fmt.Errorf("fill the writer: %w", err)
	}

	began := time.Now()
	replica, err := s.startReplica(ctx)
	if err != nil {
		return nil, fmt.Errorf("start the replica: %w", err)
	} else if err := load.level(ctx); err != nil {
		return nil, err
	}
	sheet.Add("copy", time.Since(began).Seconds(), "s")

	if err := t.steady(ctx, load, replica, sheet); err != nil {
		return nil, err
	}

	if err := process.SignalFamily(replica, syscall.SIGSTOP); err != nil {
		return nil, err
	}
	if err := errors.Join(load.edit(ctx, t.Backlog, fillBatch, 0), process.SignalFamily(replica, syscall.SIGCONT)); err != nil {
		return nil, err
	}
	began = time.Now()
	if err := load.level(ctx); err != nil {
		return nil, err
	}
	sheet.Add("backlog", float64(t.Backlog)/time.Since(began).Seconds(), "edits/s")
	return sheet, load.verify(ctx)
}

// steady adds the replica's costs at the trial's rate.
func (t Trial) steady(ctx context.Context, load *load, replica int, sheet *report.Sheet) error {
	edits := t.Duration.Seconds() * float64(t.Rate)
	before, beforeErr := process.UsageOfFamily(replica)
	began, wire := time.Now(), load.wireBytes()
	if err := load.edit(ctx, int(edits), t.Batch, time.Second/time.Duration(t.Rate)); err != nil {
		return err
	}
	levelErr := load.level(ctx)
	after, afterErr := process.UsageOfFamily(replica)
	sheet.Add("rate", edits/time.Since(began).Seconds(), "edits/s")
	sheet.Add("cpu_per_edit", float64((after.CPU-before.CPU).Microseconds())/edits, "µs")
	sheet.Add("written_per_edit", float64(after.DiskWritten-before.DiskWritten)/edits, "bytes")
	sheet.Add("wire_per_edit", float64(load.wireBytes()-wire)/edits, "bytes")
	sheet.Add("resident", float64(after.Resident)/(1<<20), "MiB")
	return errors.Join(beforeErr, levelErr, afterErr)
}
