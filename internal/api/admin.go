package api

import (
	"cmp"
	"net/http"
	"strings"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/roster"
)

var tarType = []string{"application/x-tar"}

// An adminCall is a call that changes the cluster, or copies or repairs a whole replica.
type adminCall struct{ *call }

func admin(handle func(adminCall) error) func(*call) error {
	return func(c *call) error { return handle(adminCall{c}) }
}

func (c adminCall) addMember() error {
	var m roster.Member
	if err := c.readJSON(adminBytesMax, &m); err != nil {
		return err
	}
	if err := identity.CheckMember(m); err != nil {
		return badRequest.with("%v", err)
	}
	if err := c.node.AddMember(c.deadlines.next(), m); err != nil {
		return err
	}
	c.audit("added a member", "name", m.Name, "address", m.Address)
	c.sendJSON(http.StatusOK, jsonType, m)
	return nil
}

func (c adminCall) setAddress() error {
	var move struct {
		Address string `json:"address"`
	}
	if err := c.readJSON(adminBytesMax, &move); err != nil {
		return err
	}
	if err := identity.CheckAddress(move.Address); err != nil {
		return badRequest.with("%v", err)
	}
	if err := c.node.SetAddress(c.deadlines.next(), c.subject, move.Address); err != nil {
		return err
	}
	c.audit("changed a member's address", "name", c.subject, "address", move.Address)
	c.sendJSON(http.StatusOK, jsonType, move)
	return nil
}

func (c adminCall) removeMember() error {
	q := c.query()
	force, reopen := q.flag("force"), q.flag("reopen")
	if err := cmp.Or(q.err, c.refuseBody()); err != nil {
		return err
	} else if !force && !reopen && c.node.Owes(c.subject) {
		return badRequest.with("%s has been removed, and whoever has its key says that it holds more edits; "+
			"if that is your own depot, reopen the removal, and otherwise force it", c.subject)
	}
	wasLeaving := c.node.Leaving(c.subject)
	removed, err := c.node.RemoveMember(c.deadlines.next(), c.subject, force)
	switch {
	case err != nil:
		return err
	case removed:
		c.audit("removed a member", "name", c.subject, "force", force)
		c.sendJSON(http.StatusOK, jsonType, map[string]string{"state": "removed"})
	default:
		if !wasLeaving { // this step stops its writes for good, and the caller then polls
			c.audit("began to remove a member", "name", c.subject)
		}
		c.sendJSON(http.StatusAccepted, jsonType, map[string]string{"state": "leaving"})
	}
	return nil
}

func (c adminCall) excuse() error {
	var excusal struct {
		Members         []string `json:"members"`
		AcceptStaleData bool     `json:"accept_stale_data"`
	}
	switch err := c.readJSON(adminBytesMax, &excusal); {
	case err != nil:
		return err
	case len(excusal.Members) == 0:
		return badRequest.with("members must name those that are to be excused")
	case !excusal.AcceptStaleData:
		return badRequest.with("this member would lack any edit that has reached only those, even one that it has confirmed, " +
			"until they are back; set accept_stale_data to excuse them all the same")
	}
	if err := c.node.Excuse(excusal.Members); err != nil {
		return err
	}
	c.audit("excused members from this one's wait", "names", excusal.Members)
	c.sendJSON(http.StatusOK, jsonType, excusal)
	return nil
}

func (c adminCall) revocations() error {
	if err := c.checkCurrent(); err != nil {
		return err
	}
	c.sendJSON(http.StatusOK, jsonType, map[string][]string{"ids": append([]string{}, c.node.Revocations()...)})
	return nil
}

func (c adminCall) revoke() error {
	var revocation struct {
		ID string `json:"id"`
	}
	if err := c.readJSON(adminBytesMax, &revocation); err != nil {
		return err
	}
	if !c.tokens.IsID(revocation.ID) {
		return badRequest.with("no token of this cluster has that id: it is mistyped, or another cluster's, or the token itself")
	}
	if err := c.node.Revoke(c.deadlines.next(), revocation.ID); err != nil {
		return err
	}
	c.audit("revoked a token", "revoked", revocation.ID)
	c.sendJSON(http.StatusOK, jsonType, revocation)
	return nil
}

func (c adminCall) backup() error {
	if err := c.refuseBody(); err != nil {
		return err
	} else if !c.backups.Take(1) {
		return overloaded.with("another backup is in progress")
	}
	defer c.backups.Give(1)
	ctx, cancel := admission.UntilStop(c.r)
	defer cancel()
	if c.setType(tarType); c.r.Method == http.MethodHead {
		return nil
	}
	out := &backupWriter{call: c.call}
	err := c.node.Backup(ctx, out)
	if err != nil && out.bytes > 0 {
		// Only a broken connection can tell the client that what it has is not whole.
		c.audit("a backup was cut short", "bytes", out.bytes, "error", err)
		panic(http.ErrAbortHandler)
	}
	if err == nil {
		c.audit("sent a backup", "bytes", out.bytes)
	}
	return err
}

// A backupWriter sends a backup for as long as its token stays valid.
type backupWriter struct {
	call  *call
	bytes int64
}

func (b *backupWriter) Write(p []byte) (int, error) {
	if err := b.call.authenticate(); err != nil {
		return 0, err
	}
	b.call.pace.Yield()
	b.bytes += int64(len(p))
	return b.call.w.Write(p)
}

// audit records who used the admin right, and for what.
func (c adminCall) audit(what string, attrs ...any) {
	c.log.Info(what, append(attrs, "token", c.grant.ID, "client", c.r.RemoteAddr)...)
}

// refuseBody passes a call that has none, or an empty object. To ignore {"force":true} would do other than was asked.
func (c adminCall) refuseBody() error {
	body, err := c.readBody(adminBytesMax)
	if text := strings.Join(strings.Fields(string(body)), ""); err == nil && text != "" && text != "{}" {
		return badRequest.with("this call takes no body")
	}
	return err
}
