package health

// Network is what is known of why a member might have no links.
type Network struct {
	// Listening is the address that is bound for peers, and ListenError says why there is none.
	Listening   string
	ListenError error
	// CallFailure says why its latest call failed, if that did.
	CallFailure string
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

func notListening(f Facts) *Condition {
	if f.Network.ListenError == nil || f.Removed {
		return nil
	}
	return &Condition{"not_listening", Warning, "other members cannot call this one: " + f.Network.ListenError.Error(),
		"it serves its clients, links by its own calls where it can, and tries again every second",
		"bring the address up or free the port, or give it another --peer-listen"}
}
