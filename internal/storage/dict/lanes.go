package dict

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// lanesMax is about how many cache misses a processor can wait for at once.
const lanesMax = 16

// A Job is one text for DecodeAll.
type Job struct {
	Encoded []byte
	Length  int
	Text    []byte // the result, which is nil where Decode would fail
}

// A machine is a dictionary as a table of states, so that a step has hardly a branch. A state is the last code, or one of these three.
type machine struct {
	// moves has each state's shares, and then its escape's. The first belongs to none, so that each state's follow one that ends at certainty.
	moves   []move
	states  [states]struct{ first, shares uint32 }
	phrases [states]phrase // written on entering each
}

const (
	stateStart = codesMax + iota
	stateEscaped
	stateMalformed
	states
)

// A move is a share. It has its last point, which unlike its end always fits.
type move struct{ to, last, guide uint16 }

func newMachine(d *Dictionary) *machine {
	m := &machine{moves: []move{{last: certainty - 1}}}
	add := func(state int, o odds, escape uint16) {
		m.states[state].first, m.states[state].shares = uint32(len(m.moves)), uint32(len(o))
		for _, s := range o {
			m.moves = append(m.moves, move{uint16(s.code), s.end - 1, s.guide})
		}
		m.moves = append(m.moves, move{to: escape, last: certainty - 1})
	}
	for c := range copy(m.phrases[:], d.phrases) {
		add(c, d.after[c], stateEscaped)
	}
	add(stateStart, d.after[len(d.phrases)], stateEscaped)
	add(stateEscaped, d.anywhere, stateMalformed)
	return m
}

// A lane is a job in progress.
type lane struct {
	offset, width, point uint32 // as in a rangeDecoder
	in, inEnd            uint32 // its codes that are left, in the buffer. Zeros follow them
	out, outEnd          uint32 // its text that is left
	first, move          uint32 // of its state, and where to look among those
	job                  uint32
}

// codesPadding is the zeros after each job's codes.
const codesPadding = 4

// DecodeAll is Decode for many texts, of well under 4 GiB in all. They are put in a buffer, which it returns to be used again.
//
// Each step of Decode waits for a cache miss whose address comes from the step before.
// Here the texts advance together, a code at a time, so those waits overlap.
func (d *Dictionary) DecodeAll(buf []byte, jobs []Job) []byte {
	room := 0
	for i := range jobs {
		room += len(jobs[i].Encoded) + codesPadding + jobs[i].Length + phraseBytes
	}
	buf = slices.Grow(buf[:0], room)
	m, lanes := d.machine(), make([]lane, 0, lanesMax)
	for next := 0; next < len(jobs) || len(lanes) > 0; {
		for ; next < len(jobs) && len(lanes) < lanesMax; next++ {
			job, in := &jobs[next], len(buf)
			buf = append(append(buf, job.Encoded...), make([]byte, codesPadding)...)
			out, outEnd := len(buf), len(buf)+job.Length
			if buf, job.Text = buf[:outEnd+phraseBytes], buf[out:outEnd:outEnd]; job.Length > 0 {
				lanes = append(lanes, lane{
					in: uint32(in + 4), inEnd: uint32(out - codesPadding), out: uint32(out), outEnd: uint32(outEnd), job: uint32(next),
				})
				lanes[len(lanes)-1].enter(m, stateStart, binary.BigEndian.Uint32(buf[in:]), 1<<32-1)
			}
		}
		lanes = m.step(lanes, buf, jobs)
	}
	return buf
}

// enter leaves the lane at the move that has the guide for its next point.
func (l *lane) enter(m *machine, state uint16, offset, width uint32) {
	s, point := m.states[state], min(offset/(width>>certaintyBits), certainty-1)
	l.offset, l.width, l.point, l.first, l.move = offset, width, point, s.first, s.first+point*s.shares>>certaintyBits
}

// step reads one code or escape in each lane, and returns those that need more.
func (m *machine) step(lanes []lane, buf []byte, jobs []Job) []lane {
	moves := m.moves
	for i := range lanes { // no branch waits for these loads
		lanes[i].move = lanes[i].first + uint32(moves[lanes[i].move].guide)
	}
	for i := range lanes {
		l := &lanes[i]
		at := l.move + (uint32(moves[l.move].last)-l.point)>>31
		l.move = at + (uint32(moves[at].last)-l.point)>>31
	}
	for i := len(lanes) - 1; i >= 0; i-- {
		l := &lanes[i]
		at := l.move
		for uint32(moves[at].last) < l.point {
			at++
		}
		state, start, unit := moves[at].to, uint32(moves[at-1].last+1), l.width>>certaintyBits
		width := unit * (uint32(moves[at].last) + 1 - start)
		lacking, in := uint32(bits.LeadingZeros32(width))&24, min(l.in, l.inEnd) // a range lacks at most 16 bits
		l.enter(m, state, (l.offset-unit*start)<<lacking|(uint32(buf[in])<<8|uint32(buf[in+1]))<<lacking>>16, width<<lacking)
		p, out := &m.phrases[state], int(l.out)
		*(*phrase)(buf[out : out+phraseBytes : out+phraseBytes]) = *p // what is too much is overwritten, or lies after the text
		if l.in, l.out = in+lacking/8, l.out+uint32(p.length()); l.out >= l.outEnd || state == stateMalformed {
			if l.out != l.outEnd {
				jobs[l.job].Text = nil
			}
			*l, lanes = lanes[len(lanes)-1], lanes[:len(lanes)-1]
		}
	}
	return lanes
}
