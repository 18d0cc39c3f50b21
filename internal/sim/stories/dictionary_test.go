package stories

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
)

// learning makes a cluster train on some twenty values of prose.
func learning(config sim.Config) sim.Config {
	config.SampleBytes = 8 << 10
	return config
}

func prose(language uint64, i int) string {
	return string(sim.AppendProse(nil, rand.New(rand.NewPCG(language, uint64(i))), language, 30))
}

func proseKey(language uint64, i int) string { return fmt.Sprint(language, "/", key(i)) }

// speak writes the first n values of a language.
func speak(m *sim.Member, language uint64, n int) {
	for i := range n {
		m.Put(proseKey(language, i), prose(language, i), m.Get(proseKey(language, i)).Context)
	}
}

func wantProse(language uint64, n int, members ...*sim.Member) {
	for _, m := range members {
		for i := range n {
			m.Want(proseKey(language, i), prose(language, i))
		}
	}
}

func inUse(m *sim.Member) *envelope.Dictionary { return m.Node().Replica().Dictionaries().InUse() }

func dictionaryFiles(m *sim.Member) []sim.File { return m.Disk.Files(replica.DictionariesDir + "/") }

// teach has m write in a language until it uses a new dictionary, and then write 30 values with that.
func teach(c *sim.Cluster, m *sim.Member, language uint64) {
	c.T.Helper()
	before := inUse(m)
	for round := 0; inUse(m) == before; round++ {
		check(c, round < 30, "%s has no dictionary for language %d", m, language)
		speak(m, language, 30)
		c.Rounds(1)
	}
	speak(m, language, 30)
}

func TestOneMemberTrainsForAllAndOnlyWhenTheDataChangesInKind(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 5}), func(c *sim.Cluster) {
		writer, away := c.Members[3], c.Members[4]
		settle(c)
		c.Partition(away)
		c.Rounds(10)
		for language := range uint64(3) {
			for range 30 {
				speak(writer, language, 30)
				speak(away, 10+language, 30)
				c.Rounds(1)
			}
			check(c, len(dictionaryFiles(writer)) == int(language)+1, "%d kinds of data took %d dictionaries", language+1, len(dictionaryFiles(writer)))
			speak(writer, language, 1)
			log := writer.Node().Replica().Log()
			last, err := log.From(log.Head()).Next()
			c.Must(err)
			check(c, len(last[0].Batch) < len(prose(language, 0))/3, "an edit of language %d takes %d bytes", language, len(last[0].Batch))
		}
		check(c, inUse(away) == nil, "a depot that was cut off trained on its own values")
		c.Heal()
		c.Converge()
		c.Rounds(2)
		for _, m := range c.Members {
			check(c, inUse(m).ID == inUse(writer).ID, "%s uses another dictionary", m)
		}
	})
}

func TestDictionariesStayFewThoughTheDataKeepsChanging(t *testing.T) {
	t.Parallel()
	for _, roundsEach := range []uint64{3, 1} { // with one, every training would gain
		sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
			a := c.Members[0]
			for round := range uint64(200) {
				speak(a, round/roundsEach, 30)
				c.Rounds(1)
			}
			check(c, len(dictionaryFiles(a)) <= 8, "there are %d", len(dictionaryFiles(a)))
		})
	}
}

func TestAnEditWaitsForItsDictionary(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		_, b, late := abc(c)
		c.Partition(late)
		teach(c, b, 1)
		// They are offered as a link might, before any other member's.
		for cursor := b.Node().Replica().Log().From(1); ; {
			entries, err := cursor.Next()
			if c.Must(err); len(entries) == 0 {
				break
			}
			for _, e := range entries {
				if e.First.Origin.Member() == b.ID {
					_, err := late.Node().Replica().Deliver(c.T.Context(), [][]byte{e.Batch})
					c.Must(err)
				}
			}
		}
		wantProse(1, 30, late)
		check(c, !late.Clock().CoversAll(b.Clock().OfMember(b.ID)), "it has every edit, without their dictionary")
		c.Heal()
		c.Converge()
	})
}

func TestAnExpiredDepotComesBackWithEditsInAnOldDictionary(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3, Retention: shortRetention}), func(c *sim.Cluster) {
		a, b, away := abc(c)
		teach(c, away, 1)
		settle(c)
		c.Partition(away)
		speak(away, 1, 60)
		teach(c, b, 2)
		c.Await("c to expire", 90, func() bool { return len(a.Status().Expired) > 0 })
		settle(c, a, b)
		joiner := c.Join(a)
		c.Heal()
		c.Converge()
		wantProse(1, 60, a, joiner)
		wantProse(2, 30, away, joiner)
	})
}

func TestABackupBringsItsDictionaries(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		teach(c, a, 1)
		a.Restore(a.Backup())
		override(c, a)
		wantProse(1, 30, a)
		check(c, len(dictionaryFiles(a)) == 1, "the dictionary has no second copy")
	})
}

func TestADictionarysFileIsWrittenAgainFromItsRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		teach(c, a, 1)
		speak(a, 1, 300) // so that the last is in another block than the dictionary
		check(c, len(dictionaryFiles(a)) > 0, "the dictionary is in use, and has no file")
		file := dictionaryFiles(a)[0]
		a.Disk.Flip(file.Path, file.Size/2)
		restart(c, a)
		wantProse(1, 30, a)
		c.Rounds(10)
		spoilDictionaryRecord(c, a)
		restart(c, a)
		a.Want(proseKey(1, 299), prose(1, 299))
	})
}

// spoilDictionaryRecord flips a bit of the dictionary that m uses, in the store, which must have been compacted.
func spoilDictionaryRecord(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	for _, f := range storeFiles(m) {
		data, err := disk.ReadFile(m.Disk.FS(), f.Path)
		c.Must(err)
		if at := bytes.Index(data, inUse(m).Record); at >= 0 {
			m.Disk.Flip(f.Path, int64(at))
			return
		}
	}
	check(c, false, "no table of %s holds the dictionary", m)
}

// loseDictionary spoils a member's copies of the dictionary, apart from its file if that is to be left.
func loseDictionary(c *sim.Cluster, m *sim.Member, fileToo bool) {
	if spoilDictionaryRecord(c, m); fileToo {
		m.Disk.Flip(dictionaryFiles(m)[0].Path, 0)
	}
	m.PowerCut()
}

// The trainer's disk is gone, and the only other copy of the dictionary's edit is in a damaged log.
func TestEditsWhoseDictionaryIsLostAreKeptAsideAndNamed(t *testing.T) {
	t.Parallel()
	for _, fileToo := range []bool{false, true} {
		sim.Run(t, learning(sim.Config{Members: 4}), func(c *sim.Cluster) {
			trainer, b, other := abc(c)
			c.Partition(trainer, b)
			c.Rounds(10)
			teach(c, b, 1)
			trainer.Wipe()
			trainer.Options.SampleBytes = 0 // or the same values would teach it the same dictionary
			speak(b, 1, 40)
			record, file := inUse(b).Record, dictionaryFiles(b)[0]
			b.PowerCut()
			for _, f := range b.Disk.Files(replica.LogDir + "/") {
				data, err := disk.ReadFile(b.Disk.FS(), f.Path)
				if c.Must(err); bytes.Contains(data, record) {
					b.Disk.Flip(f.Path, int64(bytes.Index(data, record)))
				}
			}
			if damageStore(c, b); fileToo {
				b.Disk.Flip(file.Path, 0)
			}
			c.Heal()
			trainer.Start()
			b.Start()
			c.Rounds(2 * sim.ConvergeRounds)
			other.Items() // nothing that it shows is unreadable
			check(c, has(b, "log_unreadable") && len(b.Disk.Files("salvage-")) > 0, "the edits that cannot be delivered are gone")
			check(c, disk.Exists(b.Disk.FS(), file.Path), "the dictionary's file is gone, which a salvage needs")
		})
	}
}
