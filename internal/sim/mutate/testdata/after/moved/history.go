package moved

type History struct{}

func (History) Covers(clock, dot int) bool {
	return dot <= // a comment, and a line break
		clock
}
