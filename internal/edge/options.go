package edge

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/timegap"
)

// Options says what an edge is, and how it behaves. Those after Parents may be left zero.
type Options struct {
	Dir           string
	Name, Cluster string
	// Token returns the sync token and its prefixes. It is asked every second, so they can change while the edge runs.
	Token func() (text string, prefixes []string, err error)
	// Parents are the addresses of members' APIs, such as https://york:7400.
	Parents []string

	Memory      int64 // the budget for caches and buffers
	LogLimit    int64 // disk for the write-ahead log, which is also how far behind a watch may fall
	MaxSiblings int
	// PinFiles are the prefixes whose files are fetched ahead of need. FileCache bounds the bytes of other files.
	PinFiles  []string
	FileCache int64
	// AcceptStaleData has the edge answer from a folder that is a copy, without first catching up.
	AcceptStaleData bool
	Version         string
	Logger          *slog.Logger
	Expiry          func() time.Time // of the edge's certificate
	Narrow          func() []string  // returns the parents that Transport reaches only with small packets

	FS        vfs.FS
	Transport http.RoundTripper
	Random    func() uint64 // must be safe for concurrent use
	WallClock func() time.Time
	Hardware  timegap.Hardware
}

// The least that an edge can work with.
const memoryMin, logLimitMin = 1 << 20, 1 << 20

func (o *Options) setDefaults() {
	o.Memory, o.LogLimit, o.MaxSiblings = cmp.Or(o.Memory, 64<<20), cmp.Or(o.LogLimit, 64<<20), cmp.Or(o.MaxSiblings, 1024)
	o.Logger, o.FS, o.Transport = cmp.Or(o.Logger, slog.Default()), cmp.Or(o.FS, vfs.Default), cmp.Or(o.Transport, http.DefaultTransport)
	if o.Hardware == nil {
		o.Hardware = timegap.Devices{}
	}
	if o.Random == nil {
		o.Random = timegap.Draw
	}
	if o.WallClock == nil {
		o.WallClock = time.Now
	}
}

// Check says which setting is wrong, if any is.
func (o Options) Check() error {
	switch {
	case len(o.Parents) == 0:
		return errors.New("an edge needs at least one --parent")
	case o.Memory < memoryMin || o.LogLimit < logLimitMin:
		return errors.New("--memory and --log-limit must each be at least 1MiB")
	case o.MaxSiblings < 1:
		return errors.New("--max-siblings must be at least 1")
	}
	for _, parent := range o.Parents {
		u, err := url.Parse(parent)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || u.RawQuery+u.Fragment != "" {
			return fmt.Errorf("--parent: %q is not the address of a member's API, such as https://york.example:7400", parent)
		}
	}
	return nil
}

// memtableBytes allows for two trees during a comparison, each with a memtable or two on their way to the disk.
func (o Options) memtableBytes() int64 { return o.Memory / 16 }

func (o Options) readGrant() (*local.Grant, error) {
	text, prefixes, err := o.Token()
	return &local.Grant{Token: text, Prefixes: wire.Prefixes(prefixes).Minimal()}, err
}
