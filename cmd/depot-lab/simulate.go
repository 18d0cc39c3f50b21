package main

import (
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/sim/fleet"
)

type simulateCmd struct {
	fleet.Setting `embed:""`
	Tune          map[string]string `mapsep:"," placeholder:"FIELD=VALUE,..." help:"Change fields of protocol.Tuning, as in --tune LingerMax=20ms."`
}

func (c simulateCmd) Run(out io.Writer) error {
	tuning := protocol.DefaultTuning(time.Second, 5*time.Second)
	for name, value := range c.Tune {
		if err := setField(reflect.ValueOf(&tuning).Elem().FieldByName(name), value); err != nil {
			return fmt.Errorf("--tune %s=%s: %w", name, value, err)
		}
	}
	r, err := fleet.Run(c.Setting, tuning)
	if err != nil {
		return err
	}
	c.sheet(r).Print(out)
	return nil
}

func setField(field reflect.Value, value string) error {
	if !field.IsValid() {
		return fmt.Errorf("%T has no such field", protocol.Tuning{})
	}
	if field.Type() == reflect.TypeFor[time.Duration]() {
		d, err := time.ParseDuration(value)
		field.SetInt(int64(d))
		return err
	}
	if field.Kind() == reflect.Bool {
		b, err := strconv.ParseBool(value)
		field.SetBool(b)
		return err
	}
	number, err := strconv.ParseFloat(value, 64)
	field.Set(reflect.ValueOf(number).Convert(field.Type()))
	return err
}

func (c simulateCmd) sheet(r fleet.Result) *report.Sheet {
	s, ms := new(report.Sheet), func(d time.Duration) float64 { return d.Seconds() * 1000 }
	s.Note("simulated", "%d members, %g edits/s, seed %d", c.Members, c.Rate, c.Seed)
	s.Add("everywhere_p50", ms(r.Everywhere.P50), "ms")
	s.Add("everywhere_p90", ms(r.Everywhere.P90), "ms")
	s.Add("everywhere_p99", ms(r.Everywhere.P99), "ms")
	s.Add("everywhere_max", ms(r.Everywhere.Max), "ms")
	s.Add("all_but_six_p99", ms(r.ButSix.P99), "ms")
	s.Note("followed", "%d edits, of which %d were not everywhere at the end", r.Followed, r.Missed)
	w := r.Straggler
	s.Note("straggler", "last for %.0f%%; %.2f times as slow, %.0f%% stolen, %.0f%% live work, %.0f own edits/s, %.0f Mbit/s",
		100*w.Share, w.Slowness, 100*w.Stolen, 100*w.CPU, w.OwnEdits, w.Mbit)
	s.Add("save_p50", ms(r.Save.P50), "ms")
	s.Add("save_p99", ms(r.Save.P99), "ms")
	var hops []string
	for n, share := range r.Hops {
		if share > 0 {
			hops = append(hops, fmt.Sprintf("%d for %.1f%%", n, 100*share))
		}
	}
	s.Note("hops_to_furthest", "%s", strings.Join(hops, ", "))
	s.Add("neighbours", r.Neighbours, "")
	s.Add("linger", ms(r.Linger), "ms")
	s.Add("frames", r.Frames, "a second, sent by each member")
	s.Add("received_twice", 100*r.Twice, "%")
	s.Add("intake_max", float64(r.IntakeMax), "edits, at one member in one second")
	s.Add("uplink", r.Mbit, "Mbit/s")
	s.Add("uplink_max_over_mean", r.MbitMax/r.Mbit, "")
	s.Add("live_cpu", 100*r.CPU, "% of a core")
	s.Add("live_cpu_max", 100*r.CPUMax, "% of a core")
	if r.Level.Max > 0 {
		s.Add("level_again_p50", r.Level.P50.Seconds(), "s")
		s.Add("level_again_max", r.Level.Max.Seconds(), "s")
		s.Add("offline_edits_everywhere_max", r.Offline.Max.Seconds(), "s")
		s.Add("still_behind", float64(r.Behind), "members")
	}
	if r.Agreed > 0 {
		s.Add("rounds_to_agree", r.Agreed.Seconds(), "")
	}
	if len(r.Recovery.Seconds) > 0 {
		describeRecovery(s, r.Recovery)
	}
	return s
}

func describeRecovery(s *report.Sheet, r fleet.Recovery) {
	if r.Goodput > 0 {
		s.Add("taken_in_trouble", r.Goodput, "new edits a second, by the mean member")
		s.Add("twice_in_trouble", 100*r.Twice, "%")
	}
	s.Note("owed_at_its_end", "%.0f edits by the median member, and %.0f by the last", r.Owed, r.OwedMax)
	for i, at := range r.Seconds {
		if i%4 == 0 {
			s.Note(fmt.Sprintf("after_%ds", i),
				"half are %.1f s behind, the last %.1f; %d catching up, %d thin; %d state deltas; %.0f%% twice",
				at.Half.Seconds(), at.Last.Seconds(), at.CatchingUp, at.Thin, at.Deltas, 100*at.Twice)
		}
	}
	if r.Live {
		s.Add("live_again_after", r.After.Seconds(), "s")
	} else {
		s.Note("live_again_after", "never")
	}
}
