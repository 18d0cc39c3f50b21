package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/timegap"
)

// The defaults of `depot serve`, for the options that have none of their own.
const (
	DefaultGossipInterval = time.Second
	DefaultRetention      = 7 * 24 * time.Hour
	DefaultLogLimit       = 8 << 30
	DefaultMemory         = 1 << 30
	DefaultMaxSiblings    = 1024
	DefaultFileCache      = 1 << 30
)

// DefaultRepairRate is about 1 Gbit/s, so that the line or the core is the limit. See journal/copy-at-line-speed.md.
const DefaultRepairRate = 128 << 20

// DefaultScrubInterval finds damage well within a week, though a pass is slow or is put off.
const DefaultScrubInterval = 24 * time.Hour

// Options says which member to run, and how.
type Options struct {
	Dir        string // the data folder
	Identity   *identity.Identity
	PeerListen string // by default, it follows from the member's declared address

	GossipInterval, Retention time.Duration
	Linger                    time.Duration // zero chooses by the rate of edits
	Neighbours                int           // zero chooses by the number of members
	LogLimit, Memory          int64
	RepairRate                int64         // bytes a second; zero means DefaultRepairRate
	ScrubInterval             time.Duration // between two scrubs; zero means DefaultScrubInterval
	budget.Machine
	KeepChanges time.Duration // how long the feed keeps stable edits
	MaxSiblings int
	// PinFiles are the prefixes whose files are fetched ahead of need. FileCache bounds the bytes of other files that are fetched.
	PinFiles  []string
	FileCache int64
	// SampleBytes of values are gathered to train a dictionary. Zero means envelope.SampleBytes.
	SampleBytes int
	// RetireAfter is how many of this member's origins must have ended before they are retired. Zero is the default.
	RetireAfter int
	// AcceptStaleData makes an old or empty disk answer without waiting for a peer.
	// It is off since such answers may be wrong. The flag in cmd/depot/serve.go says what it gains and when to use it; see
	// journal/bugs/bug-p13-refill-without-its-write.md.
	AcceptStaleData bool

	// NotResumed is the operator's word that these own heads, which no peer can judge, are those of a disk image.
	NotResumed []causal.Dot

	Version string
	Logger  *slog.Logger

	replica.Simulated

	// FS, Network, WallClock and Hardware are the real ones unless set.
	WallClock func() time.Time
	Hardware  timegap.Hardware
	FS        vfs.FS
	Network   transport.Network
}

// Check returns an error if a setting is out of range.
func (o Options) Check() error {
	switch {
	case o.GossipInterval < time.Millisecond:
		return errors.New("the gossip interval must be at least 1ms")
	case o.Retention < 3*o.GossipInterval:
		return errors.New("the retention must be at least three gossip intervals")
	case o.LogLimit < wal.LimitMin:
		return fmt.Errorf("the log limit must be at least %d KiB", wal.LimitMin>>10)
	case o.Memory < 1<<20:
		return errors.New("the memory budget must be at least 1 MiB")
	case o.KeepChanges < 0:
		return errors.New("changes cannot be kept for a negative time")
	case o.MaxSiblings < 1:
		return errors.New("the limit on siblings must be at least 1")
	case o.Neighbours < 0 || o.Neighbours%2 != 0:
		return errors.New("the number of neighbours must be even, and not negative")
	case o.Linger < 0 || o.RepairRate < 0:
		return errors.New("neither the linger nor the repair rate can be negative")
	}
	return nil
}

// withDefaults fills in what was left unset.
func (o Options) withDefaults() Options {
	o.RepairRate, o.ScrubInterval = cmp.Or(o.RepairRate, DefaultRepairRate), cmp.Or(o.ScrubInterval, DefaultScrubInterval)
	o.SampleBytes = cmp.Or(o.SampleBytes, envelope.SampleBytes)
	o.RetireAfter = cmp.Or(o.RetireAfter, defaultRetireAfter)
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Network == nil {
		o.Network = &transport.TCP{Address: o.PeerListen}
	}
	if o.WallClock == nil {
		o.WallClock = time.Now
	}
	return o
}

func (o Options) folder() datadir.Options {
	return datadir.Options{FS: o.FS, Dir: o.Dir, Identity: o.Identity, Logger: o.Logger, WallClock: o.WallClock, Memory: o.Memory, Retention: o.Retention}
}
