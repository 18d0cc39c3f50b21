package parent

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/system/declared"
)

// keepersFor returns the rules that bear on some prefixes, for a hello. It returns nil if it cannot read them.
func (p *Parent) keepersFor(ctx context.Context, prefixes wire.Prefixes, members *roster.Roster) json.RawMessage {
	now, err := p.r.Declarations().Current(ctx)
	if err != nil {
		return nil
	}
	rules := slices.DeleteFunc(keepers.New(now.All(declared.Keepers), members), func(rule keepers.Rule) bool {
		return !prefixes.Hold(rule.Prefix) &&
			!slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(prefix, rule.Prefix) })
	})
	text, _ := json.Marshal(append(keepers.Rules{}, rules...)) // it always has a JSON form
	return text
}

// checkLevel has an operation wait that writes a file, unless every member can read that. An edge saves one only at
// level 4, but this member may have yet to hear of the upgrade, or have been restored from before it.
func (p *Parent) checkLevel(op wire.Op) error {
	if slices.ContainsFunc(op.Writes, func(w wire.Write) bool { return fileref.IsKey(w.Key) }) {
		if err := p.r.Format().Require("a write of a file"); err != nil {
			return wait(err.Error())
		}
	}
	return nil
}

// spread reports whether the watermark covers some edits.
func (p *Parent) spread(edits causal.Clock) bool {
	return len(edits) > 0 && len(p.r.Origins().With(p.r.Watermark()).Lacking(edits)) == 0
}
