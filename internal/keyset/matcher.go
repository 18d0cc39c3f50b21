package keyset

// A Matcher is a Set for testing very many keys in no order. It is a trie, since a binary search mispredicts a branch for most of them.
type Matcher struct {
	// stem is what all of its keys have next. If branches is nil, it has every such key.
	stem string
	// branches has the matcher of what follows each byte that can come after the stem.
	branches *[256]*Matcher
}

// Matcher takes about 2 KiB for each prefix at most.
func (s Set) Matcher() *Matcher {
	if len(s) == 0 {
		return &Matcher{branches: new([256]*Matcher)}
	}
	return s.matcherFrom(0)
}

// matcherFrom leaves out so many bytes, which the prefixes share.
func (s Set) matcherFrom(start int) *Matcher {
	if len(s) == 1 {
		return &Matcher{stem: s[0][start:]}
	}
	fork := start
	for s[0][fork] == s[len(s)-1][fork] { // they differ before either ends, since neither starts with the other
		fork++
	}
	m := &Matcher{stem: s[0][start:fork], branches: new([256]*Matcher)}
	for len(s) > 0 {
		branch := s.Under(s[0][:fork+1])
		m.branches[s[0][fork]], s = branch.matcherFrom(fork+1), s[len(branch):]
	}
	return m
}

// Has reports whether a key is in the set.
func (m *Matcher) Has(key []byte) bool {
	for m != nil {
		n := len(m.stem)
		if len(key) < n || string(key[:n]) != m.stem {
			return false
		} else if m.branches == nil || len(key) == n {
			return m.branches == nil
		}
		m, key = m.branches[key[n]], key[n+1:]
	}
	return false
}
