//go:build unported

package stories

func loseAFile(c *sim.Cluster, spoil func([]sim.File)) {
	a, b, away := abc(c)
	ctx := c.T.Context()
	fill(a, 0, 50)
	c.Must(a.Node().Replica().Membership().Declare(ctx, roster.Fact{Revoked: "stolen"}))
	c.Converge()
	c.Partition(away)
	erase(a, 0, 5)
	request := replica.Request{IdempotencyKey: "once", Ops: []replica.Op{{Key: wagon, Value: []byte("new"), Context: away.Put(wagon, "replaced", causal.Context{})}}}
	first, session, err := a.Node().Write(ctx, replica.Session{}, request)
	c.Must(err)
	c.Converge(a, b)
	c.Must(a.Stop())
	a.Start() // which flushes
	c.Must(a.Stop())
	files := storeFiles(a)
	slices.SortFunc(files, func(f, g sim.File) int { return bytes.Compare([]byte(f.Path), []byte(g.Path)) })
	spoil(files)

	c.Partition(a)
	a.Start()
	check(c, a.Node().Revoked("stolen") && a.Status().PendingRemovals == 1, "it has forgotten something")
	c.Net.Mend(a, b)
	scrub(c, a)
	c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) && a.Node().Ready() })
	again, _, err := a.Node().Write(ctx, session, request)
	check(c, err == nil && again[0].Dot == first[0].Dot, "a retry gave %v: %v", again, err)
	c.Heal()
	settle(c)
	a.Want(wagon, "new")
	check(c, len(a.Get(key(0)).Context) == 0 && a.Status().FullResyncs == 0, "a tombstone is left, or it took a full resync")
}

