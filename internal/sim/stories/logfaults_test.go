package stories

import (
	"bytes"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// logStreams are the folders of the two copies of an own edit. Only the first has other members' edits.
var logStreams = []string{"/" + replica.LogDir + "/window/", "/" + replica.LogDir + "/own/"}

// flipIn flips a bit of one stream, in the entry that holds some text, and reports whether there is one.
func flipIn(m *sim.Member, stream string, text []byte) bool {
	for _, f := range m.Disk.Files(stream) {
		data, _ := disk.ReadFile(m.Disk.FS(), f.Path)
		if at := bytes.Index(data, text); at >= 0 {
			m.Disk.Flip(f.Path, int64(at))
			m.Disk.Flip(f.Path, int64(at+1)) // one bit would be mended
			return true
		}
	}
	return false
}

// flipEntryWith flips a bit of the window, in the entry that holds some text. That loses only another member's edit.
func flipEntryWith(c *sim.Cluster, m *sim.Member, text []byte) {
	c.T.Helper()
	if !flipIn(m, logStreams[0], text) {
		c.T.Fatal("the log does not have that entry")
	}
}

// loseEntryWith damages every copy that the log has of the entry that holds some text.
func loseEntryWith(c *sim.Cluster, m *sim.Member, text []byte) {
	c.T.Helper()
	flipEntryWith(c, m, text)
	flipIn(m, logStreams[1], text)
}

// loseMidLog damages every copy of an entry in the middle of the log.
func loseMidLog(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	f := largestSegment(m)
	data, err := disk.ReadFile(m.Disk.FS(), f.Path)
	c.Must(err)
	block := bytes.LastIndex(data[:len(data)/2+4], data[:4])
	own, err := disk.ReadFile(m.Disk.FS(), m.Disk.Files(logStreams[1])[0].Path)
	c.Must(err)
	// The streams code an entry differently, and share only its value and its note.
	for text := data[block:]; len(text) >= 32; text = text[1:] {
		if bytes.Count(data, text[:32]) == 1 && bytes.Contains(own, text[:32]) {
			loseEntryWith(c, m, text[:32])
			return
		}
	}
	c.T.Fatal("the log has no own entry there")
}

// A logFault damages the log of a member that is down, and leaves a good copy of each own edit.
type logFault func(*sim.Cluster, *sim.Member)

// loseTheWindow has the next start set the log aside, and put back the edits of its own stream.
func loseTheWindow(c *sim.Cluster, m *sim.Member) {
	c.Must(disk.RemoveAll(m.Disk.FS(), sim.DataDir+"/"+replica.LogDir+"/window"))
}

var logFaults = map[string]logFault{
	"a bit of the window":     damageLog,
	"a bit of the own stream": func(c *sim.Cluster, m *sim.Member) { damage(c, m, replica.LogDir+"/own", ".log") },
	"a bit of the witness":    func(_ *sim.Cluster, m *sim.Member) { m.Disk.Flip(m.Disk.Files("/synced")[0].Path, 3) },
	"the whole window":        loseTheWindow,
}

func underEachLogFault(t *testing.T, config sim.Config, story func(*sim.Cluster, logFault)) {
	for name, fault := range logFaults {
		t.Run(name, func(t *testing.T) { sim.Run(t, config, func(c *sim.Cluster) { story(c, fault) }) })
	}
}

// loseNextWrite makes the disk drop both copies of the log's next block.
func loseNextWrite(m *sim.Member) {
	for _, stream := range logStreams {
		m.Disk.LoseWriteAt(sim.On("write", stream))
	}
}
