//go:build !linux || !(amd64 || arm64)

package admission

import "net"

func directly(c net.Conn) net.Conn { return c }
