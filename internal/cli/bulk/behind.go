package bulk

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/client"
)

// ErrBehind refuses to import by a replica's word that it lacks something, when it knows that it lacks edits.
var ErrBehind = errors.New("the site says that it is behind, so the file's values could conflict with edits that it lacks, and its counts be added to theirs")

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

// awaitInTouch returns once the site is known to have been in touch with the cluster since this was first called.
// A site says nothing of a cut for the rounds that it takes to notice one.
func (im *importer) awaitInTouch(ctx context.Context) error {
	im.confirming.Lock()
	defer im.confirming.Unlock()
	for began := time.Now(); !im.confirmed.Load(); {
		waited := time.Since(began)
		status, err := im.depot.Status(ctx)
		switch {
		case err != nil:
			return err
		case im.behind():
			if err := im.awaitCurrent(ctx); err != nil {
				return err
			}
		case status.InTouchSeconds == nil || *status.InTouchSeconds <= waited.Seconds(): // release 2.0 says only whether it is behind
			im.confirmed.Store(true)
		default:
			time.Sleep(behindPoll)
		}
	}
	return nil
}

func (im *importer) behind() bool {
	_, behind := im.depot.Behind()
	return behind && !im.opts.AllowBehind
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
