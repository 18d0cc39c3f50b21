//go:build !linux

package admission

import "net"

func hasLeft(net.Conn) bool { return false }
