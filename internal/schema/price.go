package schema

import (
	"encoding/json"
	"strings"
)

// Work is the price of a validation, in about the nanoseconds that it takes at worst.
// It depends only on the schema and the document, so every site refuses the same writes, however busy it is.
type Work int64

// A write may take work in proportion to its documents' size, so no schema can make a small one slow.
const (
	smallDocumentWorkMax Work = 10e6
	smallRequestWorkMax  Work = 100e6
	workPerByte          Work = 80 // more than those, which lets ordinary documents be as large as the store allows

	// DocumentWorkMax is more than the largest document is allowed.
	DocumentWorkMax Work = 100e6
	requestWorkMax  Work = 1e9
)

// The prices of validation's steps. BenchmarkCostliest compares them with the time that is taken.
const (
	parseWork       = 30   // for each byte of a document
	subschemaWork   = 500  // for applying a subschema to a value
	numberWork      = 1200 // more, for each step of exact arithmetic on a number
	longNumberWork  = 6000 // more again, if that has an exponent or over plainNumberBytes
	rangeWork       = 100  // in place of those, for an item that a numberRange passes
	missingWork     = 200  // for each name that an object may lack
	entryWork       = 50   // more, for each of the value's members or items
	byteWork        = 2    // more, for each byte of a string
	formatWork      = 30   // more again, if the subschema has a format
	stringWork      = 20   // for each constant or required name
	instructionWork = 10   // for each instruction of a pattern and each byte of a string
)

const plainNumberBytes = 20

func isLong(n json.Number) bool {
	return len(n) > plainNumberBytes || strings.ContainsAny(string(n), "eE")
}

// A meter adds up the price of a validation. It stops once that passes its limit, so pricing is cheap too.
type meter struct{ spent, limit Work }

func (m *meter) over() bool { return m.spent > m.limit }

// ownWork is the price of applying a subschema's own keywords to any value, and numberWork what a number adds.
func (p *plan) ownWork() Work {
	return subschemaWork + Work(p.own.subschemas-1)*numberWork + Work(p.own.strings)*stringWork
}

func (p *plan) numberWork() Work { return Work(p.exact) * numberWork }

// charge adds the price of applying plans to a value.
func (m *meter) charge(v any, plans ...*plan) {
	for _, p := range plans {
		if p == nil || m.over() {
			continue
		}
		m.spent += p.ownWork()
		m.charge(v, p.same...)
		switch v := v.(type) {
		case json.Number:
			m.spent += p.numberWork()
			if isLong(v) {
				m.spent += Work(p.own.subschemas) * longNumberWork
			}
		case string:
			m.spent += Work(len(v)) * (byteWork + Work(p.live)*instructionWork)
			if p.format {
				m.spent += Work(len(v)) * formatWork
			}
		case map[string]any:
			m.chargeMembers(v, p)
		case []any:
			m.chargeItems(v, p)
		}
	}
}

func (m *meter) chargeMembers(object map[string]any, p *plan) {
	m.spent += Work(p.own.strings) * missingWork
	for name, member := range object {
		m.spent += entryWork + Work(len(name))
		if named := p.named[name]; named != nil {
			m.charge(member, named)
		} else {
			m.charge(member, p.unnamed)
		}
		if m.charge(member, p.members...); p.names != nil {
			m.charge(name, p.names...)
		}
	}
}

func (m *meter) chargeItems(array []any, p *plan) {
	if m.spent += Work(len(array)) * entryWork; p.unique {
		values, extra := sizeOf(array)
		m.spent += Work(values)*numberWork + extra
	}
	for i, item := range array {
		if p.each != nil && p.each.numbers.surelyHas(item) {
			m.spent += rangeWork
		} else {
			m.charge(item, p.each)
		}
		if m.charge(item, p.items...); i < len(p.positions) {
			m.charge(item, p.positions[i])
		}
	}
}

// sizeOf counts the values in a parsed one, itself included, and the extra work of spelling its strings, names and long numbers.
func sizeOf(v any) (values int, extra Work) {
	switch v := v.(type) {
	case json.Number:
		if isLong(v) {
			extra = longNumberWork
		}
	case string:
		extra = Work(len(v)) * byteWork
	case map[string]any:
		for name, member := range v {
			n, w := sizeOf(member)
			values, extra = values+n, extra+w+Work(len(name))*byteWork
		}
	case []any:
		for _, item := range v {
			n, w := sizeOf(item)
			values, extra = values+n, extra+w
		}
	}
	return values + 1, extra
}
