package health

func otherProtocol(f Facts) *Condition {
	if len(f.OtherProtocol) == 0 {
		return nil
	}
	return &Condition{"protocol_mismatch", Warning, "this member has no format in common with " + List(f.OtherProtocol),
		"no edits pass between this member and them; both sides go on taking writes, as in a partition",
		"finish the upgrade: install the later release wherever depot version shows an earlier one"}
}

func tooOld(f Facts) *Condition {
	if len(f.TooOld) == 0 {
		return nil
	}
	return &Condition{"release_too_old", Critical, "release 2.0 is running at " + List(f.TooOld),
		"this release runs beside 3.0 only; those members may merge a delete or name an edit otherwise than the rest",
		"install release 3.0 or this one there"}
}
