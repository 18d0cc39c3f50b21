package field

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

const (
	// ServingFile appears among a machine's results once all its members and edges serve.
	ServingFile = "serving"
	// StartFile is where a run with no --start is given one: a line with the time in Unix seconds.
	StartFile = "start"
)

// awaitStart says that the machine serves, and learns when the load starts.
func (r *runner) awaitStart(ctx context.Context) error {
	err := os.WriteFile(filepath.Join(r.out, ServingFile), nil, 0o644)
	for r.Start == 0 && err == nil {
		text, _ := os.ReadFile(filepath.Join(r.out, StartFile)) // it is not there at first
		if line, whole := strings.CutSuffix(string(text), "\n"); whole {
			r.Start, err = strconv.ParseInt(line, 10, 64)
		} else {
			err = load.Sleep(ctx, 100*time.Millisecond)
		}
	}
	r.start = time.Unix(r.Start, 0)
	return err
}
