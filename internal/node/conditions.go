package node

import (
	"context"
	"log/slog"

	"depotledger.example/depot/internal/node/health"
)

// conditionRounds is how often conditions are logged, and so about how long one
// must last to be. Links take a moment after every start.
const conditionRounds = 5

// A conditionLog logs each condition when it begins, worsens and ends, and is
// silent otherwise.
type conditionLog struct {
	rounds int
	logged map[string]health.Severity
}

var levels = map[health.Severity]slog.Level{health.Info: slog.LevelInfo, health.Warning: slog.LevelWarn, health.Critical: slog.LevelError}

func (l *conditionLog) update(n *Node) {
	if l.rounds++; l.rounds%conditionRounds != 0 {
		return
	}
	current, now := n.incarnation.Load(), map[string]health.Severity{}
	for _, c := range health.Judge(n.facts(current, current.gossip.View())) {
		if now[c.Code] = c.Severity; l.logged[c.Code] != c.Severity {
			n.opts.Logger.Log(context.Background(), levels[c.Severity], c.Problem, "condition", c.Code, "consequence", c.Consequence, "action", c.Action)
		}
	}
	for code := range l.logged {
		if now[code] == "" {
			n.opts.Logger.Info("a condition has ended", "condition", code)
		}
	}
	l.logged = now
}
