//go:build unported

package replica

// A busy replica reads few of the records that change, and its next sweep is minutes away.
func TestABusyReplicaFindsTheUsualConflictsWithoutASweep(t *testing.T) {
	for name, key := range map[string]string{"value": wagon, "document": worldDocument} {
		set := func(d *depot, value int, seen causal.Context) {
			d.write(Op{Key: key, Value: fmt.Appendf(nil, `{"a":%d}`, value), Context: append(causal.Context{}, seen...)})
		}
		for cause, edit := range map[string]func(york, leeds *depot, send func(*depot), wait func(int)){
			"two at once": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				set(leeds, 2, causal.Context{})
			},
			"an old context": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				send(york)
				wait(10)
				set(york, 2, causal.Context{})
			},
			"a returning depot's edit, still spreading": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				wait(10)
				send(york)
				wait(20)
				set(leeds, 2, causal.Context{})
			},
			"a returning depot": func(york, leeds *depot, send func(*depot), wait func(int)) {
				set(york, 1, causal.Context{})
				wait(10)
				set(leeds, 2, causal.Context{})
				send(leeds)
				wait(10)
			},
		} {
			t.Run(name+"/"+cause, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					d, york, leeds := newDepot(t, 1, roomy), newDepot(t, 2), newDepot(t, 3)
					wait := func(rounds int) { d.rounds(rounds, 100) }
					wait(5)
					edit(york, leeds, func(from *depot) { d.replay(from) }, wait)
					d.replay(york)
					d.replay(leeds)
					wait(10)
					prefix := key[:len(document.Prefix)]
					d.wantConflicts(prefix, 1, key)

					york.replay(leeds)
					set(york, 3, york.get(key).Context)
					d.replay(york)
					wait(2)
					d.wantConflicts(prefix, 0)
				})
			})
		}
	}
}

