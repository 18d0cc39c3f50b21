package main

import (
	"reflect"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"depotledger.example/depot/internal/node"
)

// The simulation runs with these constants, so that it tests what ships.
func TestTheDefaultsOfServeAreThoseOfTheNode(t *testing.T) {
	var c serveCmd
	parser := kong.Must(&c, kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)))
	if _, err := parser.Parse([]string{"--dir", t.TempDir()}); err != nil {
		t.Fatal(err)
	}
	got := c.nodeOptions()
	got.Machine = node.Options{}.Machine // which is no setting, and cannot be compared
	want := node.Options{
		Dir: got.Dir, Version: got.Version, GossipInterval: node.DefaultGossipInterval, Retention: node.DefaultRetention,
		LogLimit: node.DefaultLogLimit, Memory: node.DefaultMemory, RepairRate: node.DefaultRepairRate, MaxSiblings: node.DefaultMaxSiblings,
		FileCache: node.DefaultFileCache,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}
