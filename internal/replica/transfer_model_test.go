package replica

import (
	"errors"
	"flag"
	"time"

	"depotledger.example/depot/internal/causal"
)

// historySteps is the length of each history.
const historySteps = 250

var histories = flag.Int("histories", 60, "how many histories of interrupted transfers to play")

func quick(o *Options) { o.Round = 10 * time.Millisecond }

// A feedPlace is a client's place in a depot's feed.
type feedPlace struct {
	at  FeedPosition
	had causal.Clock
}

// pull takes a whole state delta.
func (d *depot) pull(sender *depot) {
	in, err := d.Transfers().BeginIncoming(d.ctx, sender.opts.Member, false)
	must(d.t, err)
	must(d.t, sender.Transfers().TakeSnapshot(d.ctx, "last"))
	snapshot, err := sender.Transfers().OpenSnapshot("last")
	must(d.t, err)
	must(d.t, in.Accept(d.ctx, snapshot.Offer(in.Ask)))
	must(d.t, errors.Join(snapshot.Send(in.Ask, in.Offer.Full, "", in.Add), snapshot.Close(), sender.Transfers().DropSnapshot("last"), in.Install(d.ctx)))
}
