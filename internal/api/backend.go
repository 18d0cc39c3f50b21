package api

import (
	"context"
	"time"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/system/declared"
)

// Keys is the part of a [Backend] that a [node.Node] offers as it is.
// In each call, after is the moment of the client's last answer, or zero.
type Keys interface {
	Get(ctx context.Context, after replica.Session, key string) (replica.Item, replica.Session, error)
	GetMany(ctx context.Context, after replica.Session, keys []string) (replica.Page, replica.Session, error)
	Write(ctx context.Context, after replica.Session, r replica.Request) ([]replica.Result, replica.Session, error)
	Scan(ctx context.Context, after replica.Session, q replica.Query) (replica.Page, replica.Session, error)
	CheckSession(replica.Session) error
	Files() *files.Site
	AdmitFile(ctx context.Context, key string) error

	Behind() (time.Duration, bool)
	Ready() bool
	Members() []node.MemberStatus
	Revoked(tokenID string) bool
	// Now returns the time by which tokens expire.
	Now() time.Time
	// Declared returns the roles, issuers and schemas in force. With an error it returns LastDeclared, which never waits.
	Declared(context.Context) (*declared.Snapshot, error)
	LastDeclared() *declared.Snapshot
}

// A Backend is whatever serves keys. The handlers that read, write and watch them know nothing else.
type Backend interface {
	Keys
	// Follow watches the keys with a prefix, from the moment from or else from now.
	Follow(ctx context.Context, after replica.Session, prefix string, from replica.Session, noContexts bool) (Watcher, replica.Session, error)
	// WrittenAt names the site that accepted a version from its client.
	WrittenAt(*causal.Version) string
	// RenewSession is CheckSession, and returns the present moment.
	RenewSession(replica.Session) (replica.Session, error)
	// Require passes a feature of level 4.
	Require(feature string) error
	// StatusDocument returns the answer to /v1/status.
	StatusDocument() any
}

// A Watcher is an open watch. Its methods are as those of a [replica.Watcher].
// It is an alias, so that a backend need not import this package.
type Watcher = interface {
	Confine(keyset.Set)
	Rewind(positions uint64)
	Await(context.Context) error
	Next(context.Context) ([]replica.Change, error)
	Close()
}

// Credentials are what a server signs and checks with: a member's identity, or an edge's.
type Credentials interface {
	Cluster() string
	Signer() *signed.Signer
	Tokens() *token.Verifier
	Expiry() time.Time
}

// A member is a Node as a Backend.
type member struct{ Node }

func (m member) Follow(ctx context.Context, after replica.Session, prefix string, from replica.Session, noContexts bool) (Watcher, replica.Session, error) {
	watcher, at, err := m.Watch(ctx, after, prefix, from)
	if err != nil {
		return nil, at, err
	}
	watcher.NoContexts = noContexts
	return watcher, at, nil
}

func (m member) WrittenAt(v *causal.Version) string { return m.MemberName(v.Dot.Origin.Member()) }

func (m member) RenewSession(after replica.Session) (replica.Session, error) {
	if err := m.CheckSession(after); err != nil {
		return replica.Session{}, err
	}
	return m.Replica().Session(), nil
}

func (m member) Require(feature string) error { return m.Replica().Format().Require(feature) }

func (m member) StatusDocument() any {
	status := m.Status()
	status.InTouchSeconds = time.Since(m.InTouchAt()).Truncate(time.Millisecond).Seconds()
	return status
}
