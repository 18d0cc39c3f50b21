package main

import (
	"context"
	"io"

	"github.com/alecthomas/kong"

	"depotledger.example/depot/internal/lab/bench"
)

// benchCmd gives each benchmark its standard size.
type benchCmd struct {
	Depot   bench.Depot      `kong:"cmd,help='One depot at full size on one core, among stand-ins for 599 others.',set='members=8',set='records=40000000',set='rate=25000',set='duration=10m',set='sample=30',set='patience=30m'"`
	Feed    bench.Feed       `kong:"cmd,help='That depot, fed by a program that plays its neighbours on one or two cores.',set='members=8',set='records=40000000',set='rate=25000',set='duration=10m',set='sample=30',set='patience=30m'"`
	Query   bench.Query      `kong:"cmd,help='A depot under the full load builds three indexes, keeps them, and answers queries.',set='members=2',set='records=40000000',set='rate=25000',set='duration=1h',set='sample=30',set='patience=30m'"`
	Crews   bench.CrewsFirst `kong:"cmd,help='The crews of a one-core member, beside something that wants all of it.',set='members=2',set='records=200000',set='rate=400',set='duration=60s',set='sample=30'"`
	Outage  bench.Outage     `kong:"cmd,help='That depot is away for a while, and catches up.',set='members=4',set='records=40000000',set='rate=25000',set='duration=30s',set='sample=30',set='patience=30m'"`
	Refill  bench.Refill     `kong:"cmd,help='An empty depot copies every record from a busy one.',set='members=5',set='records=8000000',set='rate=25000',set='duration=15s',set='sample=30',set='patience=30m'"`
	Return  bench.Return     `kong:"cmd,help='A depot returns after 12 hours, or empty, to one that is fed the full load.',set='members=8',set='records=8000000',set='rate=25000',set='duration=15s',set='sample=30',set='patience=30m'"`
	Rejoin  bench.Rejoin     `kong:"cmd,help='A depot returns from a cut or a kill to several that are fed the full load.',set='members=4',set='records=2000000',set='rate=25000',set='duration=90s',set='sample=250',set='memory=512MiB'"`
	Absence bench.Absence    `kong:"cmd,help='Twelve hours with a member away, at a hundredth of their size.',set='members=3',set='records=400000',set='rate=10000',set='duration=60s',set='sample=30',set='memory=32MiB',set='log_limit=82MiB'"`
	CatchUp bench.CatchUp    `kong:"cmd,help='Depots return at the full rate: after 20 s down, a 90 s cut and a 300 s cut.',set='members=7',set='records=10000000',set='rate=25000',set='duration=5s',set='memory=400MiB',set='patience=30m'"`
	Small   bench.Small      `kong:"cmd,help='The memory of a small cluster that has just started.',set='members=3',set='records=200000',set='rate=300',set='duration=15s'"`
	Aged    bench.Aged       `kong:"cmd,help='A cluster with a million past runs, against a new one.',set='members=3',set='records=200000',set='rate=300',set='duration=20s'"`
	Wide    bench.Wide       `kong:"cmd,help='600 members, some of them away.',set='members=600',set='records=20000',set='rate=1000',set='warmup=15s',set='duration=45s',set='sample=20',set='memory=32MiB'"`
	Storm   bench.Storm      `kong:"cmd,help='600 members all edit one record.',set='members=600',set='records=20000',set='rate=1000',set='duration=60s',set='sample=20',set='memory=32MiB'"`
	Zipf    bench.Zipf       `kong:"cmd,name='storm-zipf',help='16 members, with updates skewed by Zipf 0.99.',set='members=16',set='records=2000000',set='rate=25000',set='duration=60s'"`
	Split   bench.Split      `kong:"cmd,help='600 members in two halves until the logs have rolled, then healed under load.',set='members=600',set='records=20000',set='rate=1000',set='duration=90s',set='sample=20',set='memory=32MiB',set='log_limit=2MiB'"`
	Kill    bench.Kill       `kong:"cmd,name='split-kill',help='A tenth of 600 members killed under load.',set='members=600',set='records=20000',set='rate=1000',set='duration=50s',set='sample=20',set='memory=32MiB'"`
	Thin    bench.Thin       `kong:"cmd,help='One member on a thin line: how its own edits get out, and what it says.',set='members=9',set='records=20000',set='rate=100',set='duration=60s'"`
	Starved bench.Starved    `kong:"cmd,help='The others, beside a relay that has a tenth of a core.',set='members=16',set='records=20000',set='rate=2000',set='duration=60s',set='sample=100',set='memory=64MiB'"`
	Edges   bench.Edges      `kong:"cmd,help='One member as the parent of edges, the first of them on 2 Mbit/s.',set='members=2',set='records=3200000',set='rate=2000',set='duration=10m',set='sample=30'"`
	Crowd   bench.Crowd      `kong:"cmd,name='edge-crowd',help='A cluster with 1,000 edges that write, against one with none.',set='members=8',set='records=20000',set='rate=200',set='duration=30s',set='sample=20'"`
	Opening bench.Opening    `kong:"cmd,help='A new member starts while another is cut off.',set='members=5',set='records=20000',set='rate=100',set='duration=30s'"`
	Hollin  bench.Hollin     `kong:"cmd,help='A small rehearsal of the run across machines.',set='members=12',set='records=200000',set='rate=5000',set='duration=60s',set='loss=0.1'"`
}

// Run measures whichever benchmark was named, and prints its figures last.
func (benchCmd) Run(ctx context.Context, command *kong.Context, out io.Writer) error {
	sheet, err := command.Selected().Target.Interface().(bench.Benchmark).Measure(ctx, out)
	if err != nil {
		return err
	}
	sheet.Print(out)
	return sheet.Check()
}
