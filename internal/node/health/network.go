package health

// Network is what is known of why a member might have no links.
type Network struct {
	// Listening is the address that is bound for peers, and ListenError says why there is none.
	Listening   string
	ListenError error
	// CallFailure says why its latest call failed, if that did.
	CallFailure string
	// Narrow has the addresses that only small packets reach.
	Narrow []string
}

// causes returns clauses to follow a problem.
func (n Network) causes() (text string) {
	if n.CallFailure != "" {
		text += "; " + n.CallFailure
	}
	if n.ListenError != nil {
		text += "; this member cannot take calls: " + n.ListenError.Error()
	} else if n.Listening != "" {
		text += "; this member takes calls at " + n.Listening
	}
	return text
}

func narrowLine(f Facts) *Condition { return NarrowLine(f.Network.Narrow) }

// NarrowLine returns the condition of a member or an edge that reaches some addresses only with small packets, or nil.
func NarrowLine(addresses []string) *Condition {
	if len(addresses) == 0 {
		return nil
	}
	return &Condition{"packets_dropped", Info, "the line to " + List(addresses) + " seems to drop large packets in silence",
		"this site gets through with smaller ones, but browsers and other programs on that line may hang",
		"lower the MTU of the tunnel or clamp its MSS, or set net.ipv4.tcp_mtu_probing=1 at both ends"}
}

func notListening(f Facts) *Condition {
	if f.Network.ListenError == nil || f.Removed {
		return nil
	}
	return &Condition{"not_listening", Warning, "other members cannot call this one: " + f.Network.ListenError.Error(),
		"it serves its clients, links by its own calls where it can, and tries again every second",
		"bring the address up or free the port, or give it another --peer-listen"}
}
