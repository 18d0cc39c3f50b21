package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

const (
	// Each member has the same ports, on an IP of its own. They lie below the
	// range from which the kernel picks the ports of outgoing calls.
	apiPort      = 17400
	declaredPort = 17401
	behindPort   = 17402 // where a member listens when the shaper holds declaredPort
	pprofPort    = 17403

	blockSize     = 4096
	blockAttempts = 20
)

// Block is a run of addresses in 127/8. A listener on its first address tells
// other clusters that it is taken.
type Block struct {
	second, third byte
	claim         net.Listener
}

// ReserveBlock takes a block that no other cluster has.
func ReserveBlock() (b *Block, err error) {
	for range blockAttempts {
		b = &Block{second: byte(2 + rand.IntN(250)), third: byte(rand.IntN(16) * blockSize / 256)}
		if b.claim, err = net.Listen("tcp", netip.AddrPortFrom(b.IP(0), apiPort).String()); err == nil {
			return b, nil
		}
	}
	return nil, fmt.Errorf("reserve loopback addresses: %w", err)
}

// IP returns the address of member i, from 1.
func (b *Block) IP(i int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, b.second, b.third + byte(i/256), byte(i)})
}

// Release frees the addresses.
func (b *Block) Release() { b.claim.Close() }
