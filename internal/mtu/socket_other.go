//go:build !linux

package mtu

import "net"

func limitSegments(uintptr) {}

func stateOf(*net.TCPConn) state { return state{} }
