// Package nodestate keeps the little that a node must remember about itself
// apart from its data: above all, whether that data can be trusted.
package nodestate

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/timegap"
)

// FileName is the file's name in the data folder.
const FileName = "standing.json"

// Why a disk is stale.
const (
	Empty      = "the data folder was empty"
	Restored   = "it was restored from a backup"
	Copied     = "the data folder is a copy"
	Founding   = "the data folder is a copy of the one that it was founded with"
	Overtaken  = "the data folder is a copy of the one that it was founded with, and the cluster has begun"
	Outdated   = "the data folder is a copy of the one that it was founded with, over a day ago"
	Outgrown   = "the cluster has begun, and has grown, while this founder's data folder lay unused"
	PutBack    = "another data folder has been served here since this one"
	RolledBack = "the data folder has been rolled back"
	Damaged    = "its data was damaged"
	DamagedLog = "its log was damaged"
	PeerAhead  = "a peer holds edits made here that this disk lacks"
	PeerHeard  = "a peer has heard this member report more than this disk holds"
	Superseded = "the cluster has begun a new generation"
	ClientSeen = "a client has seen more here than this disk holds"
)

// State is the content of the file.
type State struct {
	// Stale says why this disk may lack what the node once showed. The node is
	// then syncing, until it has caught up with all the others (R16).
	Stale string `json:"stale,omitempty"`
	// LogHeld is all that the disk had, if it is stale only by a damaged log that says so exactly.
	LogHeld causal.Clock `json:"log_held,omitempty"`
	// BeyondLog says that a peer has held an earlier disk's edits too, so getting LogHeld back does not end the wait.
	BeyondLog bool `json:"beyond_log,omitempty"`
	// NewLogFrom is the first position of the log that replaced one which was set aside.
	NewLogFrom uint64 `json:"new_log_from,omitempty"`
	// Unchecked are heads that the replica may go past with nobody having judged them: those that a state delta has passed,
	// and own ones in a log that was set aside. They are shown to their authors, and own ones to every peer.
	Unchecked []causal.Head `json:"unchecked,omitempty"`
	// Forked are the origins that have been found forked here, and own ones that are in doubt, for a salvage of this folder.
	Forked []causal.Origin `json:"forked,omitempty"`
	// Explained are the own origins that had edits when the disk last caught up after it was replaced, in order.
	// That loss explains any later edits of theirs that a context has seen, or a peer holds.
	Explained []causal.Origin `json:"explained,omitempty"`
	// ExplainedAt is the Lineage from that time.
	ExplainedAt [2]uint64 `json:"explained_at,omitzero"`
	// Overridden says that stale data was accepted on a replaced disk, which therefore noted nothing as Explained.
	// Adopted are the own origins that it came with, or has since first heard of from a peer. It can hold no second life of those.
	Overridden bool            `json:"overridden,omitempty"`
	Adopted    []causal.Origin `json:"adopted,omitempty"`
	// Unconfirmed says that the disk began to answer without word from every member, and has not had that since.
	// So its generation may not be the cluster's.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Met are the members that a stale disk has linked with during its wait, and BeforeMeeting is its clock before the first.
	// That also covers the edits of a member that was removed by force, once a peer that knows so is seen to hold them.
	Met           []causal.MemberID `json:"met,omitempty"`
	BeforeMeeting causal.Clock      `json:"before_meeting,omitempty"`
	// Refill says that the records are gone, and need a full resync.
	Refill bool `json:"refill,omitempty"`
	// Refused says that the others have stopped waiting for this member, so it needs one too (R11).
	Refused bool `json:"refused,omitempty"`
	// Floor holds the edits that the node must deliver before it answers.
	Floor causal.Clock `json:"floor,omitempty"`
	// Began numbers the latest incarnation, and Mended is above the incarnations whose losses are known of.
	Began  uint64 `json:"began,omitempty"`
	Mended uint64 `json:"mended,omitempty"`
	// MendedIn is the incarnation that raised Mended, which may be above it.
	MendedIn uint64 `json:"mended_in,omitempty"`
	// LevelAt is about when the node was last neither cut off nor catching up, in Unix seconds.
	LevelAt int64 `json:"level_at,omitempty"`
	// RanAt is likewise about when it last ran. A clock that is plainly wrong does not set it.
	RanAt int64 `json:"ran_at,omitempty"`
	// WaitingSince is when the node began to wait with a stale disk, in Unix seconds.
	WaitingSince int64 `json:"waiting_since,omitempty"`
	// DoubtMinutes is how much more running time must pass before an idempotency key that this disk lacks is surely no retry.
	DoubtMinutes int `json:"doubt_minutes,omitempty"`
	// Debuts is its record of when other members were first ready to answer.
	Debuts stability.Debuts `json:"debuts,omitempty"`
	// Revoked lists, in order, the tokens that peers have said are revoked, until the records of that have come.
	Revoked []string `json:"revoked,omitempty"`
	// Forcings has when this member removed each of some others by force.
	Forcings map[causal.MemberID]timegap.Moment `json:"forcings,omitempty"`
	// FoundedAt is when a founder's folder was made, in Unix seconds.
	FoundedAt int64 `json:"founded_at,omitempty"`
	// Spread says that the other founders are on other machines, so a copy of this founder's folder may have been served on one too.
	Spread bool `json:"spread,omitempty"`
	// Grown says that a member was added while this founder's folder lay unused.
	Grown bool `json:"grown,omitempty"`
	// Used says that the log and the store have been made.
	Used bool `json:"used,omitempty"`
	// Clear names folders that must be removed before the replica is opened.
	Clear []string `json:"clear,omitempty"`
	// Cluster is the one that the folder was first served in.
	Cluster string `json:"cluster,omitempty"`
	// Marker is the file that tells this folder from a copy of it.
	Marker Marker `json:"marker,omitzero"`
	// Removed says that a peer has refused this member as removed, and Forced that this is final.
	Removed   bool             `json:"removed,omitempty"`
	Forced    bool             `json:"forced,omitempty"`
	Stability stability.Memory `json:"stability"`
}

// Inherited returns the own origins that this disk is known to have taken from an earlier one.
func (s State) Inherited() []causal.Origin { return slices.Concat(s.Explained, s.Adopted) }

// Adopt adds an origin to Adopted.
func (s *State) Adopt(origin causal.Origin) {
	if !slices.Contains(s.Adopted, origin) {
		s.Adopted = append(slices.Clip(s.Adopted), origin)
	}
}

// MarkerPrefix begins the name of every marker.
const MarkerPrefix = "marker-"

// A Marker is a file's name, and what the file system knows it by.
type Marker struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
	// Serial counts the markers that the folder had before this one.
	Serial uint64 `json:"serial,omitempty"`
	// ByChangeTime is a founding marker's identity where there is no statx, since the folder may first be served there.
	ByChangeTime string `json:"by_change_time,omitempty"`
}

// A File is a State and its place on the disk. It is safe for concurrent use.
type File struct {
	files  vfs.FS
	dir    string
	saving signal.Mutex

	mu             sync.Mutex
	state          State
	durable        State // as last loaded or saved; saving guards changes to it too
	changes, saved uint64
}

// New returns the file in dir, with the given content, not yet saved.
func New(files vfs.FS, dir string, s State) *File {
	return &File{files: files, dir: dir, saving: signal.NewMutex(), state: s, changes: 1}
}

// Load reads the file in dir.
func Load(files vfs.FS, dir string) (*File, error) {
	f := New(files, dir, State{})
	f.saved = f.changes
	err := disk.Load(files, f.path(), &f.state)
	f.durable = f.state
	return f, err
}

func (f *File) path() string { return f.files.PathJoin(f.dir, FileName) }

// Get returns the node state. Its slices and maps must not be changed.
func (f *File) Get() State {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.state
}

// Durable is Get, but returns the state as it is on the disk.
func (f *File) Durable() State {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.durable
}

// Change alters the node state at once. It reaches the disk at the next Save.
func (f *File) Change(change func(*State)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.state)
	f.changes++
}

// Save makes every change so far durable. It does nothing if they are. If it cannot record that
// the member must not answer, it removes the marker, which needs no room, and which a start takes for an old disk.
func (f *File) Save() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	state, changes := f.state, f.changes
	f.mu.Unlock()
	if changes == f.saved {
		return nil
	}
	if err := disk.Save(f.files, f.path(), state); err != nil {
		if state.forbidsMoreThan(f.durable) {
			err = errors.Join(err, f.RemoveMarkers(""))
		}
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saved, f.durable = changes, state
	return nil
}

// forbidsMoreThan reports whether a start from an earlier state would give some answer that this one forbids.
func (s State) forbidsMoreThan(earlier State) bool {
	newlyRevoked := slices.ContainsFunc(s.Revoked, func(id string) bool { return !slices.Contains(earlier.Revoked, id) })
	return s.Stale != "" && s.Stale != earlier.Stale || !s.Whole() && earlier.Whole() || s.Removed && !earlier.Removed || newlyRevoked
}

// RemoveMarkers durably removes all but the one that is named.
func (f *File) RemoveMarkers(but string) error {
	names, err := f.files.List(f.dir)
	for _, name := range names {
		if strings.HasPrefix(name, MarkerPrefix) && name != but {
			err = errors.Join(err, disk.RemoveAll(f.files, f.files.PathJoin(f.dir, name)))
		}
	}
	return err
}
