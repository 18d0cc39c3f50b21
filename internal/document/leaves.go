package document

// A Leaf is a field at which a patch writes a value or an empty object, or which it increments.
type Leaf struct {
	Path      string
	Increment bool
	Amount    int64
}

// Leaves returns those of the patch that text begins with, and the rest of the text.
// The leaves that are not increments are the patch's parts, in the order of their numbers.
func Leaves(text []byte) (leaves []Leaf, rest []byte, err error) {
	parser := patchParsers.Get().(*patchParser)
	defer parser.release()
	if rest, err = parser.parse(text); err != nil {
		return nil, nil, err
	}
	leaves = make([]Leaf, 0, len(parser.fields))
	for _, f := range parser.fields {
		if f.isPart() || f.kind == kindIncrement {
			leaves = append(leaves, Leaf{f.path, f.kind == kindIncrement, f.amount})
		}
	}
	return leaves, rest, nil
}
