package dict

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

// wantAsDecode checks that DecodeAll gives what Decode does, and fails where that does.
func wantAsDecode(t rapid.TB, d *Dictionary, buf []byte, jobs ...Job) []byte {
	t.Helper()
	buf = d.DecodeAll(buf, jobs)
	for _, job := range jobs {
		if want, err := d.Decode(job.Encoded, job.Length); !bytes.Equal(job.Text, want) || (job.Text == nil) != (err != nil) {
			t.Fatalf("%x gives %q among others, and alone %q, %v", job.Encoded, job.Text, want, err)
		}
	}
	return buf
}

func TestTextsDecodeTogetherAsTheyDoAlone(t *testing.T) {
	dictionaries, buf := []*Dictionary{train(t, nil), train(t, orders(1, 20)), train(t, orders(1, 2000))}, []byte(nil)
	noise := rapid.SliceOf(rapid.OneOf(rapid.Byte(), rapid.Just(byte(0xff)))) // high bytes reach the escapes
	rapid.Check(t, func(t *rapid.T) {
		d := dictionaries[rapid.IntRange(0, len(dictionaries)-1).Draw(t, "dictionary")]
		var jobs []Job
		for _, text := range orders(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 4*lanesMax).Draw(t, "texts")) {
			text = append(text[:rapid.IntRange(0, len(text)).Draw(t, "known")], noise.Draw(t, "unknown")...)
			job := Job{Encoded: d.Encode(nil, text), Length: len(text)}
			switch rapid.IntRange(0, 3).Draw(t, "fault") {
			case 1:
				job.Encoded = noise.Draw(t, "codes")
			case 2:
				job.Length = rapid.IntRange(0, 300).Draw(t, "length")
			}
			jobs = append(jobs, job)
		}
		buf = wantAsDecode(t, d, buf, jobs...)
	})
}
