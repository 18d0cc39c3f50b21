package api

import (
	"github.com/go-json-experiment/json"

	"depotledger.example/depot/internal/auth/role"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/system/declared"
)

const roleBytesMax = 64 << 10

var roleDeclarations = declarable{kind: declared.Roles, bytesMax: roleBytesMax, check: checkRole, settle: settleRole}

func checkRole(c *call, body []byte) ([]byte, error) {
	var given struct {
		Grants []struct {
			Prefix *string       `json:"prefix"` // a forgotten one must not grant every key
			Rights []token.Right `json:"rights"`
		} `json:"grants"`
	}
	if err := parseJSON(body, &given); err != nil {
		return nil, err
	} else if given.Grants == nil {
		return nil, badRequest.with(`a role needs grants, such as [{"prefix": "stock/{depot}/", "rights": ["read", "edit"]}]`)
	}
	var r role.Role
	for i, g := range given.Grants {
		if g.Prefix == nil {
			return nil, badRequest.with(`grants[%d] needs a prefix; "" is every key`, i)
		}
		r.Grants = append(r.Grants, role.Grant{Prefix: *g.Prefix, Rights: g.Rights})
	}
	if err := r.Check(); err != nil {
		return nil, badRequest.with("%v", err)
	} else if r.NeedsLevel4() {
		if err := c.node.Replica().Format().Require("a role with the right create, seal or amend"); err != nil {
			return nil, err
		}
	}
	return json.Marshal(r)
}

func settleRole(e declared.Entry) []byte {
	text, _ := json.Marshal(role.Settle(e)) // it has only strings that were read from JSON
	return text
}
