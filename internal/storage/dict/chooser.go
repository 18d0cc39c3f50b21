package dict

const (
	// Texts differ, and one whose codes are within driftPercent of the last trial's is not worth packing twice.
	driftPercent = 125
	// A trial was fooled if such a text loses by fooledPercent. Every text
	// is then packed both ways, until waryTrials have passed without another.
	fooledPercent, waryTrials = 115, 64
)

// Terms say when a Chooser prefers a book.
type Terms struct {
	// Percent is how large the codes may be, against the usual packing.
	Percent int
	// The first trial comes after FirstBytes of text, and the others about TrialBytes apart.
	FirstBytes, TrialBytes int
	// OneBook keeps to a book once it has been used.
	OneBook bool
}

// A Chooser packs a series of texts, each with a learner's book or in its caller's usual way.
// Now and then it tries both, and it uses the book until the next trial if that won.
type Chooser struct {
	terms       Terms
	learner     *Learner
	tried, used *Encoder
	untilTrial  int     // bytes
	ratioMax    float64 // of codes to text, or zero if the book lost the last trial
	wary        bool
}

// NewChooser returns a chooser of l's books. Showing texts to l is left to the caller.
func NewChooser(l *Learner, terms Terms) *Chooser {
	return &Chooser{terms: terms, learner: l, untilTrial: terms.FirstBytes}
}

// Used returns the book of the last text that was phrased, or nil.
func (c *Chooser) Used() *Encoder { return c.used }

// Pack appends text's codes to b, if they are to be used. Otherwise it appends nothing,
// and has called usual, which packs text elsewhere and returns the size.
func (c *Chooser) Pack(b, text []byte, usual func() int) (_ []byte, phrased bool) {
	ratioMax := c.ratioMax
	c.untilTrial -= len(text)
	trial := c.untilTrial <= 0
	if trial {
		c.beginTrial()
	}
	if c.tried == nil || !trial && ratioMax == 0 {
		usual()
		return b, false
	}
	start := len(b)
	b = c.tried.Encode(b, text)
	size := len(b) - start
	ratio := float64(size) / float64(len(text))
	if likeTrial := ratio <= ratioMax; trial || c.wary || !likeTrial {
		allowed := usual() * c.terms.Percent / 100
		if likeTrial && size > allowed*fooledPercent/100 {
			c.wary = true
			c.learner.fooled()
		}
		if size > allowed || size >= len(text) {
			return b[:start], false
		}
	}
	if c.used = c.tried; trial {
		c.ratioMax = ratio * driftPercent / 100
	}
	return b, true
}

func (c *Chooser) beginTrial() {
	l := c.learner
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.used == nil || !c.terms.OneBook {
		c.tried = l.best
	}
	// At even intervals, trials could all fall on the same one of two kinds that take turns.
	c.untilTrial = c.terms.TrialBytes/2 + int(l.dice.Uint64()%uint64(c.terms.TrialBytes))
	c.ratioMax, c.wary, l.wary = 0, l.wary > 0, max(l.wary-1, 0)
}

// fooled warns all of l's choosers, since one may end before it has made a second trial.
func (l *Learner) fooled() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wary = waryTrials
}
