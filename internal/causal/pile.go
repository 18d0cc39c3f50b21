package causal

// A Pile merges the bans and the counter tables of many changes. Those lists are never changed in place, so adding each
// change's to a long one would copy that every time. A pile merges lists of like length instead. The zero Pile is empty.
type Pile struct {
	headers []Header // each is over twice as long as the next
}

// Take moves those lists out of h.
func (p *Pile) Take(h *Header) {
	if h.listed() == 0 {
		return
	}
	taken := Header{Bans: h.Bans, Sums: h.Sums, Offsets: h.Offsets}
	h.Bans, h.Sums, h.Offsets = nil, nil, nil
	for last := len(p.headers) - 1; last >= 0 && p.headers[last].listed() <= 2*taken.listed(); last-- {
		p.headers[last].merge(&taken)
		taken, p.headers = p.headers[last], p.headers[:last]
	}
	p.headers = append(p.headers, taken)
}

// Into gives c all that has been taken, and empties the pile.
func (p *Pile) Into(c *Change) {
	if len(p.headers) == 0 {
		return
	}
	for last := len(p.headers) - 1; last > 0; last-- {
		p.headers[last-1].merge(&p.headers[last])
	}
	c.Merge(&Change{Header: p.headers[0]})
	p.headers = nil
}

func (h *Header) listed() int { return len(h.Bans) + len(h.Sums) + len(h.Offsets) }
