package roster

// Nameless returns Unrecorded, if anybody has been admitted who may not know those.
func (r *Roster) Nameless() []Member {
	if len(r.recorded) == 0 || len(r.departures) == 0 {
		return nil
	}
	return r.Unrecorded()
}
