package workload

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// Permissions are what each policy allows at first. For a role each is a prefix to read, and for a schema a field to write.
var Permissions = []string{"left", "right", "both", "kept"}

// rolesMax is how many roles one run can narrow.
const rolesMax = 400

// A Policy is a role or a schema that is only ever narrowed, so a site that has denied a permission must go on denying it.
type Policy struct {
	name   string
	prefix string                 // of the documents that it covers, if it is a schema
	tokens map[*rig.Member]string // that hold it, if it is a role: by edge, and that of all members under nil
}

func (p *Policy) isSchema() bool { return p.prefix != "" }

func (p *Policy) path() string {
	if p.isSchema() {
		return "/v1/schemas/" + p.name
	}
	return "/v1/roles/" + p.name
}

// without returns the declaration that allows all but some permissions. A schema also refuses every field of the clients' own documents.
func (p *Policy) without(withheld []string) []byte {
	grants, fields := []any{}, map[string]bool{}
	for _, permission := range Permissions {
		allowed := !slices.Contains(withheld, permission)
		if fields[p.name+"-"+permission] = allowed; allowed {
			grants = append(grants, map[string]any{"prefix": "x/" + permission + "/", "rights": []string{"read"}})
		}
	}
	declaration := map[string]any{"grants": grants}
	if p.isSchema() {
		schema := map[string]any{"properties": fields, "patternProperties": map[string]bool{"^schema": true}, "additionalProperties": false}
		declaration = map[string]any{"prefix": p.prefix, "schema": schema}
	}
	body, _ := json.Marshal(declaration)
	return body
}

// Policies are the roles and schemas of a run. They are safe for concurrent use.
type Policies struct {
	c *rig.Cluster

	mu             sync.Mutex
	roles, schemas int // that have been given out
	probed         []*Policy
}

// DeclareRoles gives every role all the permissions. A survey must follow before any is narrowed.
func (ps *Policies) DeclareRoles(m *rig.Member) {
	for i := range rolesMax {
		role := &Policy{name: fmt.Sprint("role", i)}
		if a := ps.c.Call(m.Process.Load(), "PUT", role.path(), role.without(nil), nil); a.Status != 200 {
			rig.Must(fmt.Errorf("declare %s: %d %s", role.name, a.Status, a.Body))
		}
	}
}

// NextRole returns a role that has not been narrowed, or nil if none is left.
func (ps *Policies) NextRole() *Policy {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.roles == rolesMax {
		return nil
	}
	role := &Policy{name: fmt.Sprint("role", ps.roles), tokens: map[*rig.Member]string{}}
	flags := []string{"--prefix", "x/own/", "--role", role.name}
	role.tokens[nil], _ = ps.c.NewToken("holder", "read", flags...)
	for _, edge := range ps.c.Edges {
		role.tokens[edge], _ = ps.c.NewToken("holder", "read", append(flags, "--edge", edge.Name)...)
	}
	ps.roles, ps.probed = ps.roles+1, append(ps.probed, role)
	return role
}

// NextSchema returns a schema that has not been declared.
func (ps *Policies) NextSchema(prefix string) *Policy {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	schema := &Policy{name: fmt.Sprint("schema", ps.schemas), prefix: prefix}
	ps.schemas, ps.probed = ps.schemas+1, append(ps.probed, schema)
	return schema
}

func (ps *Policies) all() []*Policy {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Clone(ps.probed)
}

// Narrow makes one attempt to withhold some permissions at a member. A role that loses them all is deleted.
func (ps *Policies) Narrow(m *rig.Member, p *Policy, withheld ...string) {
	e := &record.Entry{Kind: record.KindPolicy, Key: p.path(), Withheld: withheld}
	method, body := "PUT", p.without(withheld)
	if p.isSchema() {
		e.Prefixes = []string{p.prefix}
	} else if len(withheld) == len(Permissions) {
		method, body = "DELETE", nil
	}
	if process := m.Process.Load(); process != nil {
		ps.call(process, e, method, p.path(), body, nil)
		ps.c.Record.Add(e)
	}
}

// call makes a request, and notes in an entry where, when and with what outcome.
func (ps *Policies) call(p *rig.Process, e *record.Entry, method, path string, body []byte, header map[string]string) rig.Answer {
	e.Member, e.Life, e.Start = p.Member.Name, p.Life, ps.c.Record.Now()
	a := ps.c.Call(p, method, path, body, header)
	e.Status, e.Code, e.End = a.Status, a.Problem.Code, ps.c.Record.Now()
	return a
}

// probe asks whether a site allows one permission, and leaves it to the caller to record that.
func (ps *Policies) probe(process *rig.Process, p *Policy, permission string) *record.Entry {
	e := &record.Entry{Kind: record.KindProbe, Key: p.path(), Text: permission}
	if !p.isSchema() {
		edge := process.Member
		if !edge.IsEdge() {
			edge = nil
		}
		ps.call(process, e, "GET", "/v1/kv/x/"+permission+"/absent", nil, map[string]string{"Authorization": "Bearer " + p.tokens[edge]})
		if e.Denied = e.Code == "forbidden"; e.Denied || e.Status == 404 {
			e.Code = ""
		}
		return e
	}
	body := fmt.Appendf(nil, `{"docs": [{"key": %q, "doc": {"%s-%s": 1}}]}`, p.prefix, p.name, permission)
	var answer struct{ Invalid []any }
	if a := ps.call(process, e, "POST", "/v1/validate", body, nil); e.Code == "" && json.Unmarshal(a.Body, &answer) != nil {
		e.Code = "bad_answer"
	}
	e.Denied = len(answer.Invalid) > 0
	return e
}

// ProbeStep tries one permission at the client's own site, most often of a recent policy.
func (cl *Client) ProbeStep() {
	all, process := cl.Policies.all(), cl.home.Process.Load()
	if len(all) > 0 && process != nil {
		age := cl.Rng.IntN(len(all))
		if cl.Rng.IntN(3) > 0 {
			age %= 3
		}
		cl.c.Record.Add(cl.Policies.probe(process, all[len(all)-1-age], Permissions[cl.Rng.IntN(len(Permissions))]))
	}
}

// Survey tries every permission at each settled site, of which the first is a member. An edge has 100 rounds to agree with that one.
// It then deletes the schemas, so that the clients' patches are taken again.
func (ps *Policies) Survey(number int, sites []*rig.Member) {
	for _, p := range ps.all() {
		for _, permission := range Permissions {
			ps.surveyOne(number, sites, p, permission)
		}
		if p.isSchema() {
			ps.c.Call(sites[0].Process.Load(), "DELETE", p.path(), nil, nil)
		}
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.probed = slices.DeleteFunc(ps.probed, (*Policy).isSchema)
}

func (ps *Policies) surveyOne(number int, sites []*rig.Member, p *Policy, permission string) {
	var first, e *record.Entry
	for _, site := range sites {
		process := site.Process.Load()
		if process == nil { // its death is in the record
			continue
		}
		rig.Within(100*rig.Round, func() bool {
			e = ps.probe(process, p, permission)
			return !site.IsEdge() || first == nil || e.Denied == first.Denied
		})
		if e.Survey = number; first == nil {
			first = e
		}
		ps.c.Record.Add(e)
	}
}
