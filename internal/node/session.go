package node

import "depotledger.example/depot/internal/replica"

// CheckSession returns the error that a call would get from a client whose last answer came at the moment after.
func (n *Node) CheckSession(after replica.Session) error {
	_, err := n.admit(after)
	return err
}
