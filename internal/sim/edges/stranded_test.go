package edges_test

import "testing"

// strand has a cut-off home make some writes and lose its disk, of which there is a backup.
// The edge has them made again. The function that it returns restores the backup.
func (y yard) strand(write func()) (restore func()) {
	y.Partition(y.a)
	write()
	y.Rounds(3)
	backup := y.a.Backup()
	y.quarry.Reach()
	y.a.SetAside()
	y.Net.Reset(y.a, y.b)
	y.Net.Reset(y.a, y.c)
	y.Heal()
	y.Converge()
	return func() {
		y.a.Restore(backup)
		y.a.Start()
		y.Converge()
		y.settle()
	}
}

func TestAWriteThatWasMadeAgainShowsOnceWhenItsHomesBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		y.quarry.Reach(y.a)
		y.Rounds(20)
		y.at(y.c).want(wagon, "stopped")
		restore()
		y.at(y.c).want(wagon, "stopped")
	})
}

func TestAWriteThatWasMadeAgainAndReplacedStaysGoneWhenItsHomesBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.atQuarry().put(wagon, "stopped", "") })
		y.quarry.Reach(y.a)
		y.Rounds(20)
		y.at(y.c).want(wagon, "stopped")
		y.at(y.c).replace(wagon, "fit")
		restore()
		y.at(y.c).want(wagon, "fit")
	})
}

func TestALostValueThatAnEdgeReplacedStaysGoneWhenItsBackupIsRestored(t *testing.T) {
	story(t, func(y yard) {
		restore := y.strand(func() { y.at(y.a).put(wagon, "stopped", "") })
		y.atQuarry().want(wagon, "stopped")
		y.atQuarry().replace(wagon, "fit")
		y.quarry.Reach(y.a)
		y.settle()
		restore()
		y.at(y.c).want(wagon, "fit")
	})
}
