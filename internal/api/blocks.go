package api

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"depotledger.example/depot/internal/auth/issuer"
	"depotledger.example/depot/internal/system/declared"
)

const blockPath = "/v1/blocks/"

func (c adminCall) listBlocks() error {
	now, err := c.declarations()
	if err != nil {
		return err
	}
	blocks, shown := c.blocks.Of(now), []issuer.Block{}
	for _, person := range slices.Sorted(maps.Keys(blocks)) {
		shown = append(shown, blocks[person])
	}
	c.sendJSON(http.StatusOK, jsonType, map[string]any{"blocks": shown})
	return nil
}

func (c adminCall) block() error {
	block := issuer.Block{Person: c.subject}
	value, _ := json.Marshal(block)
	if err := c.changeBlock(block, value); err != nil {
		return err
	}
	c.audit("shut a person out", "person", block.Person)
	c.sendJSON(http.StatusOK, jsonType, block)
	return nil
}

func (c adminCall) unblock() error {
	block := issuer.Block{Person: c.subject}
	if err := c.changeBlock(block, nil); err != nil {
		return err
	}
	c.audit("let a person back in", "person", block.Person)
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (c adminCall) changeBlock(block issuer.Block, value []byte) error {
	if err := issuer.CheckName(block.Person); err != nil {
		return badRequest.with("%v", err)
	}
	c.subject = block.Name()
	return declarable{kind: declared.Blocks}.change(c, value)
}
