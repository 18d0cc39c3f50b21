package bulk

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/client"
)

// ErrBehind refuses to import by a replica's word that it lacks something, when it knows that it lacks edits.
var ErrBehind = errors.New("the member is behind, so the file's values could conflict with edits that it lacks, and its counts be added to theirs")

// behindPoll is how often a replica that is behind is asked again.
const behindPoll = 250 * time.Millisecond

// awaitCurrent returns once the replica's last answer has not said that it is behind.
func (im *importer) awaitCurrent(ctx context.Context) error {
	for giveUp := time.Now().Add(im.opts.BehindFor); im.behind(); {
		if !time.Now().Before(giveUp) {
			return ErrBehind
		}
		time.Sleep(behindPoll)
		if _, err := im.depot.Status(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) behind() bool {
	_, behind := im.depot.Behind()
	return behind && !im.opts.DryRun && !im.opts.AllowBehind
}

// read looks up keys while the replica is current.
func (im *importer) read(ctx context.Context, keys client.Keys) (client.Records, error) {
	for {
		if records, err := im.depot.Read(ctx, keys); err != nil || !im.behind() {
			return records, err
		} else if err := im.awaitCurrent(ctx); err != nil {
			return client.Records{}, err
		}
	}
}
