package replica

import (
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/transfer"
	"depotledger.example/depot/internal/view/feed"
	"depotledger.example/depot/internal/view/watch"
)

// These are the parts' own.
type (
	Session          = engine.Session
	Tally            = engine.Tally
	Escrow           = engine.Escrow
	Doubt            = engine.Doubt
	HeadGap          = engine.HeadGap
	ForkError        = engine.ForkError
	Simulated        = engine.Simulated
	Quarantine       = engine.Quarantine
	Quarantined      = engine.Quarantined
	StoreDamage      = engine.StoreDamage
	Origins          = engine.Origins
	Heads            = engine.Heads
	Wait             = engine.Wait
	Op               = kv.Op
	Request          = kv.Request
	Item             = kv.Item
	Query            = kv.Query
	Result           = kv.Result
	Page             = kv.Page
	Tag              = kv.Tag
	Precondition     = kv.Precondition
	Sealing          = kv.Sealing
	Part             = transfer.Part
	Offer            = transfer.Offer
	Ask              = transfer.Ask
	IncomingDelta    = transfer.IncomingDelta
	Snapshot         = transfer.Snapshot
	IncomingProgress = transfer.IncomingProgress
	IncomingState    = transfer.IncomingState
	IncomingTerms    = transfer.IncomingTerms
	Transfers        = transfer.Transfers
	Watcher          = watch.Watcher
	Change           = watch.Change
	Undecodable      = dictionary.Undecodable
	Trainer          = dictionary.Trainer
	Damage           = repair.Damage
	FeedQuery        = feed.Query
	FeedPage         = feed.Page
	FeedPosition     = feed.Position
	FeedGap          = feed.Gap
	FeedEdit         = feed.Edit
)

// These are the parts' own.
const (
	LogDir             = engine.LogDir
	StoreDir           = engine.StoreDir
	Migrator           = engine.Migrator
	RecentEntries      = engine.RecentEntries
	IncomingDir        = transfer.IncomingDir
	SnapshotsDir       = transfer.SnapshotsDir
	DictionariesDir    = dictionary.Dir
	RepairDir          = repair.Dir
	ManyBytesMax       = kv.ManyBytesMax
	ContextVersionsMax = kv.ContextVersionsMax
)

// These are the parts' own.
var (
	ErrDiskFull            = engine.ErrDiskFull
	ErrOutcomeUnknown      = engine.ErrOutcomeUnknown
	ErrDamaged             = engine.ErrDamaged
	ErrSessionLost         = engine.ErrSessionLost
	ErrDiskFailed          = engine.ErrDiskFailed
	ErrOtherLife           = engine.ErrOtherLife
	ErrOverloaded          = engine.ErrOverloaded
	ErrClosed              = engine.ErrClosed
	ErrTimeGap             = engine.ErrTimeGap
	ErrStaging             = engine.ErrStaging
	ErrLeaving             = engine.ErrLeaving
	ErrRetirementsLost     = engine.ErrRetirementsLost
	ReadEscrows            = engine.ReadEscrows
	DrawOrigin             = engine.DrawOrigin
	StandInOrigin          = engine.StandInOrigin
	ErrRevoked             = kv.ErrRevoked
	ErrTooManySiblings     = kv.ErrTooManySiblings
	ErrTooManyBytes        = kv.ErrTooManyBytes
	ErrPreconditionFailed  = kv.ErrPreconditionFailed
	ErrIdempotencyMismatch = kv.ErrIdempotencyMismatch
	ErrOtherSender         = kv.ErrOtherSender
	SiblingBytesMax        = kv.SiblingBytesMax
	ClientKey              = kv.ClientKey
	SealOps                = kv.SealOps
	ErrPositionGone        = feed.ErrPositionGone
	ErrNoRoom              = transfer.ErrNoRoom
	DictionaryKey          = dictionary.Key
	CloseAll               = watch.CloseAll
)
