package node

import "depotledger.example/depot/internal/format"

// Format returns the member's level and disk number.
func (n *Node) Format() *format.InUse { return n.folder.Format() }
