package envelope

import "depotledger.example/depot/internal/storage/dict"

// expandedBytesMax bounds an Expander's memory, and the time that one Expand takes.
const expandedBytesMax = 32 << 10

// An Expander serves those who decode a long run of values. It decodes some dozens together, which is
// faster than one at a time, and replaces their envelopes with plain ones.
//
// Decode gives the same for an envelope before and after. So an Expander may leave any as
// it is, and does that with each one which has an error to report. One goroutine at a time may use it.
type Expander struct {
	codec      *Codec
	dictionary *Dictionary // of all the jobs
	jobs       []dict.Job
	places     []*[]byte // of their envelopes
	bytes      int       // of their values
	texts      []byte
}

// NewExpander returns one that has nothing to do.
func (c *Codec) NewExpander() *Expander { return &Expander{codec: c} }

// Add gives the next Expand an envelope to replace.
func (x *Expander) Add(stored *[]byte) {
	var o opened
	err := o.open(*stored)
	if err != nil || o.tag != tagCoded || x.bytes+o.length > expandedBytesMax {
		return
	}
	if len(x.jobs) == 0 {
		x.dictionary, err = x.codec.find(o.dictionary)
	}
	if err == nil && x.dictionary.ID == o.dictionary {
		x.jobs, x.places = append(x.jobs, dict.Job{Encoded: o.payload, Length: o.length}), append(x.places, stored)
		x.bytes += o.length
	}
}

// Expand replaces the envelopes that have been added. It leaves their bytes alone. The new ones last until the next Expand.
func (x *Expander) Expand() {
	if len(x.jobs) == 0 {
		return
	}
	x.texts = x.dictionary.coder.DecodeAll(x.texts, x.jobs)
	for i, job := range x.jobs {
		if len(job.Text) > 0 && job.Text[0] < tagMin { // and so is its own envelope
			*x.places[i] = job.Text
		}
	}
	clear(x.jobs)
	clear(x.places)
	x.jobs, x.places, x.bytes = x.jobs[:0], x.places[:0], 0
}
