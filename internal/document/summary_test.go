package document_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

func TestAWriteReplacesAllThatWasReadThoughItsContextHasNoRoomForTheSums(t *testing.T) {
	d := newDepot(t, 1000)
	d.hearFrom(40, eachPart(1000, `{"$inc":1}`))
	d.write(`{"checked":"no"}`, causal.Context{})
	ctx := d.readShort()
	d.write(eachPart(1000, `{"$inc":2}`), causal.Context{}) // which the read has not seen
	ctx = d.write(`{"checked":"yes","brake-pad-0999":100}`, ctx)
	d.wantField("checked", "yes")
	d.wantField(partName(999), "102")
	d.write(`{"brake-pad-0998":100}`, ctx)
	d.wantField(partName(998), "102")
	d.write("", d.readShort())
	d.shows("")
}

func TestAContextWithNoRoomForItsSumsIsRefusedWhereTheyCannotBeFound(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.write(eachPart(1000, `{"$inc":1}`), causal.Context{})
	york.write(`{"other":{"$inc":1}}`, causal.Context{})
	york.hearFrom(40, eachPart(1000, `{"$inc":1}`))
	ctx := york.readShort()
	leeds.mustReadAgain(`{"brake-pad-0000":100}`, ctx)
	ctx = leeds.write(`{"brake-pad-0000":{"$inc":1}}`, ctx)
	crewe.mustReadAgain("", ctx)

	york.write(eachPart(1000, `{"$inc":1}`), causal.Context{}) // whose earlier sums the context names
	york.write(`{"brake-pad-0001":100}`, ctx)
	york.wantField(partName(1), "101")

	// The oldest run has gone on, and the context had no room to say how far it had come.
	goesOn := causal.Edit{Key: key, Versionless: true, Sums: causal.Counts{{Path: "/" + partName(2), Amount: causal.Amount{Low: 2}}}}
	york.Apply(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(700, 2), Counter: 2}, Time: 3, Edits: []causal.Edit{goesOn}})
	york.mustReadAgain(`{"brake-pad-0002":100}`, ctx)
	york.write(`{"n":{"$inc":1}}`, ctx)
}

// Leeds's clock is years behind. Crewe has not changed the document before, and one more run begins after the read.
func TestAContextWithNoRoomForItsRunsServesWhileOthersGoOnWriting(t *testing.T) {
	for _, c := range []struct {
		runs        int // the first just fit
		patch, want string
	}{{20_100, "", `{"n":1111,"note":"new"}`}, {27_000, `{"n":5}`, `{"n":1116,"note":"new"}`}} {
		d, leeds, crewe := newDepot(t, 1000), newDepot(t, 1), newDepot(t, 2)
		d.Wall, leeds.Wall = 1<<40, 1
		leeds.write(`{"n":{"$inc":7}}`, causal.Context{})
		d.take(leeds)
		d.write(`{"n":{"$inc":7},"note":"old"}`, causal.Context{})
		d.hearFrom(c.runs, `{"n":{"$inc":1}}`)
		ctx := d.readShort()

		d.write(`{"n":{"$inc":1},"note":"new"}`, d.readShort())
		leeds.write(`{"n":{"$inc":10}}`, causal.Context{})
		crewe.write(`{"n":{"$inc":100}}`, causal.Context{})
		d.take(leeds)
		d.take(crewe)
		d.hearFrom(1, `{"n":{"$inc":1000}}`)
		d.write(c.patch, ctx)
		d.shows(c.want)
	}
}

func TestAContextWithNoRoomForItsRunsIsRefusedWhereThoseHaveChanged(t *testing.T) {
	d := newDepot(t, 1000)
	d.hearFrom(1, `{"m":{"$inc":1}}`)
	d.hearFrom(27_000, `{"n":{"$inc":1}}`)
	old := d.readShort()
	newDepot(t, 1).mustReadAgain(`{"n":5}`, old)
	twin := &depot{d.Clone(), t}
	twin.write(`{"n":5}`, twin.write(`{"n":{"$inc":1}}`, old))
	twin.shows(`{"m":1,"n":5}`)

	// An increment comes late, from a run that ended among those which the context does not name.
	late := newDepot(t, 700)
	late.Wall = 1
	late.write(`{"n":{"$inc":1}}`, causal.Context{})
	d.take(late)
	d.mustReadAgain(`{"n":5}`, old)

	old = d.readShort()
	d.write(`{"m":3}`, old)
	d.write(`{"n":5}`, old) // a set changes no sum
	d.shows(`{"m":3,"n":5}`)
}

// Leeds has yet to get the value that the object is to replace, and the context does not name it.
func TestAnObjectReplacesAValueThatItsContextHasNoRoomForOrIsRefused(t *testing.T) {
	york, leeds := newDepot(t, 700), newDepot(t, 1)
	york.Wall = 1
	york.write(`{"brakes":"none"}`, causal.Context{})
	york.hearFrom(27_000, `{"n":{"$inc":1}}`)
	ctx := york.readShort()
	leeds.write(`{"brakes":{"pads":{"$inc":4}}}`, ctx)
	leeds.mustReadAgain(`{"n":{"pads":{"$inc":4}}}`, ctx)
	leeds.write(`{"n":{"$inc":1}}`, ctx)
	leeds.take(york)
	leeds.shows(`{"brakes":{"pads":4},"n":27001}`)
	york.write(`{"brakes":{"pads":{"$inc":4}}}`, ctx)
	york.shows(`{"brakes":{"pads":4},"n":27000}`)
}

// York's sums go on after the read, which had no room for them all.
func TestAContextWithNoRoomForItsSumsReplacesOnlyWhatItSawOrIsRefused(t *testing.T) {
	york := newDepot(t, 1)
	york.write(`{"old":{"$inc":1}}`, causal.Context{})
	york.write(`{"old":null,`+eachPart(2000, `{"$inc":5}`)[1:], york.read())
	york.hearFrom(40, eachPart(1000, `{"$inc":1}`))
	ctx := york.readShort()
	york.write(eachPart(2000, `{"$inc":1}`), causal.Context{})
	york.hearFrom(100, eachPart(1000, `{"$inc":1}`))
	york.write("", ctx)
	york.wantField(partName(0), "101")
	york.wantField(partName(1999), "1")
}

// Each of 30 depots goes on with all its 1,000 sums between the read and the delete. No header could say how far each had come.
func TestADocumentInWhichMoreSumsChangeThanAContextHasRoomForIsDeletedOnceItsWritersPause(t *testing.T) {
	d, others := newDepot(t, 1000), make([]*depot, 30)
	addAll := func() {
		for i := range others {
			if others[i] == nil {
				others[i] = newDepot(t, causal.MemberID(1+i))
			}
			others[i].write(eachPart(1000, `{"$inc":1}`), causal.Context{})
		}
		d.take(others...)
	}
	addAll()
	ctx := d.readShort()
	addAll()
	d.mustReadAgain("", ctx)
	d.wantField(partName(0), "60")
	d.write("", d.readShort())
	addAll()
	d.wantField(partName(0), "30")
}

func TestAContextWithNoRoomForItsSumsServesWhetherOrNotTheSpentOnesHaveBeenDropped(t *testing.T) {
	document.ShrinkLimits(t, 2000, 16)
	for _, readerDrops := range []bool{true, false} {
		york, reader, writer := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		york.write(eachPart(100, `{"$inc":1}`), causal.Context{})
		york.write("", york.read())
		york.Make(causal.Edit{Key: causal.EndKey, Versionless: true})
		york.Origin++
		york.Wall++
		york.write(eachPart(100, `{"$inc":2}`), causal.Context{})
		for _, d := range []*depot{reader, writer} {
			d.take(york)
			d.Watermark.Join(d.Clock)
			if (d == reader) == readerDrops {
				d.Compact(key)
			}
		}
		if here, there := len(reader.Record(key).Sums), len(writer.Record(key).Sums); here+there != 300 {
			t.Fatalf("they have %d and %d sums", here, there)
		}
		writer.write("", reader.read())
		writer.shows("")
	}
}
