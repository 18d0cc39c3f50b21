package db

import (
	"context"
	"fmt"

	"depotledger.example/depot/internal/codec"
)

// A format's number begins the tree's metadata, and covers all that an edge stores.
const (
	// formatUsual is that of release 3.0. Format 1 logged only clients' writes twice, and had no checkpoints. It becomes
	// this at its first.
	formatUsual = 2
	// formatRaised may have bylines of level 4.
	formatRaised = 3
)

// A Loss is what damage has cost a DB. Each includes the one before.
type Loss uint8

const (
	NoLoss Loss = iota
	// OthersLost says that the kept keys are exact, and that any other may be old or missing.
	OthersLost
	// KeptLost says that some kept keys may be old or missing too, since every copy of some batch is damaged.
	KeptLost
)

// A progress is how much of the log the tree holds. It is the tree's metadata.
type progress struct {
	position uint64
	loss     Loss // that the owner has yet to deal with
	raised   bool
}

func (p progress) encode() []byte {
	format := []byte{formatUsual}
	if p.raised {
		format[0] = formatRaised
	}
	return codec.AppendUint(codec.AppendUint(format, p.position), uint64(p.loss))
}

func parseProgress(metadata []byte) (progress, error) {
	if len(metadata) == 0 {
		return progress{}, nil
	} else if metadata[0] == 0 || metadata[0] > formatRaised {
		return progress{}, fmt.Errorf("the store has format %d, and this version reads only up to %d", metadata[0], formatRaised)
	}
	r := codec.NewReader(metadata[1:])
	p := progress{r.Uint(), Loss(r.Uint()), metadata[0] == formatRaised}
	if metadata[0] == 1 { // which had a count there
		p.loss = NoLoss
	}
	return p, r.Done()
}

// RaiseFormat has release 3.0 refuse the folder from now on, and returns once that is durable. It needs Lock.
func (d *DB) RaiseFormat(ctx context.Context) error {
	if stored, err := parseProgress(d.Tree.Metadata()); stored.raised || err != nil {
		return err
	}
	d.applying.Lock()
	d.applied.raised = true
	d.applying.Unlock()
	return d.Flush(ctx)
}

// Loss returns what has been lost since the last ClearLoss, in this process or an earlier one. Only Open and Lock raise it.
func (d *DB) Loss() Loss {
	d.applying.Lock()
	defer d.applying.Unlock()
	return d.applied.loss
}

// ClearLoss says that the batches so far have dealt with the Loss. It needs Lock.
func (d *DB) ClearLoss() {
	d.applying.Lock()
	d.applied.loss = NoLoss
	d.applying.Unlock()
	d.freeze()
}

func (d *DB) noteLoss(loss Loss) {
	d.applying.Lock()
	defer d.applying.Unlock()
	d.applied.loss = max(d.applied.loss, loss)
}
