package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
)

func TestTheFeedHasAGapWhereARoleGainsKeys(t *testing.T) {
	d := running(t)
	var many []string
	for i := range reachPrefixesMax + 1 {
		many = append(many, fmt.Sprintf("read yard/%d/", i))
	}
	for i, c := range []struct {
		before, after []string
		prefix        string
		status        int
	}{
		{[]string{"read order/"}, []string{"read order/", "read staff/"}, "", 410},
		{[]string{"read order/"}, []string{"read "}, "", 410},
		{[]string{"read order/york/"}, []string{"read order/"}, "order/", 410},
		{[]string{"read order/"}, []string{"read order/", "read staff/"}, "order/", 200},
		{[]string{"read order/", "read staff/"}, []string{"read order/york/", "write stock/"}, "", 200},
		{many, many, "", 200},
		{many, append([]string{"read order/"}, many...), "yard/1/", 200},
		{many, append([]string{"read order/"}, many...), "", 410},
	} {
		d.grant(c.before...)
		_, position := d.fitter().changes("prefix="+c.prefix, "now")
		d.grant(c.after...)
		d.put(fmt.Sprint("order/", i), "v")
		var gap struct{ Resume string }
		d.must(json.Unmarshal(d.fitter().do("GET", "/v1/changes?prefix="+c.prefix+"&after="+position, "").is(c.status).body, &gap))
		if c.status == 200 {
			continue
		} else if lines, _ := d.fitter().changes("prefix="+c.prefix, gap.Resume); len(lines) != 1 {
			t.Errorf("case %d: after the gap, the feed gives %q", i, lines)
		}
	}
}

func TestAWaitForTheFeedEndsAtAGapIfItsRoleGainsKeys(t *testing.T) {
	d := running(t)
	d.grant("read order/")
	fitter, waited := d.fitter(), make(chan *http.Response)
	go func() { waited <- fitter.open("GET", "/v1/changes?wait=30s&after=now", nil) }()
	d.await("the feed's reader waits", func() bool { return d.server.polls.Used() == 1 })
	d.put("staff/1", "passed over")
	d.grant("read order/", "read staff/")
	d.put("order/1", "v")
	d.read(<-waited).is(410)
}
