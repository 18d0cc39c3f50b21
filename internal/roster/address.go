package roster

import (
	"cmp"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
)

// A Move gives a member another address. Of a member's moves the one with the highest
// number counts, and of two that were made on different sides of a partition, the same one everywhere.
type Move struct {
	ID      causal.MemberID `json:"id"`
	Number  uint64          `json:"number"`
	Address string          `json:"address"`
}

// NextMove returns the move of a member that overrides those in r.
func (r *Roster) NextMove(id causal.MemberID, address string) Move {
	return Move{ID: id, Number: r.moves[id].Number + 1, Address: address}
}

func (r *Roster) learnMove(m Move) {
	if last := r.moves[m.ID]; cmp.Or(cmp.Compare(m.Number, last.Number), cmp.Compare(m.Address, last.Address)) > 0 {
		r.moves[m.ID] = m
	}
}

// applyMoves leaves out a member whose admission has not arrived.
func (r *Roster) applyMoves() {
	for id, move := range r.moves {
		if m, known := r.all[id]; known {
			m.Address = move.Address
			r.all[id] = m
		}
	}
}

// ErrAddressTaken says that two members would have one address.
var ErrAddressTaken = errors.New("each member needs an address of its own")

// CheckAddress returns an ErrAddressTaken if one of the others has m's address.
func CheckAddress(m Member, others []Member) error {
	address := canonicalAddress(m.Address)
	for _, other := range others {
		if other.ID != m.ID && canonicalAddress(other.Address) == address {
			return fmt.Errorf("%s is already at %s: %w", other.Name, other.Address, ErrAddressTaken)
		}
	}
	return nil
}

// CheckAddresses is CheckAddress for each of a list's members.
func CheckAddresses(members []Member) error {
	for i, m := range members {
		if err := CheckAddress(m, members[:i]); err != nil {
			return err
		}
	}
	return nil
}
