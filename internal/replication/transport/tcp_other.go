//go:build !linux

package transport

import "net"

func tune(int) (bbr bool) { return false }

func unacknowledgedByTCP(net.Conn) int { return 0 }

func restartIdleBBR(net.Conn) (restarted bool) { return false }
