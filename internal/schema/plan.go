package schema

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

const (
	// patternBytesMax and allInstructionsMax bound the time and memory that compiling a schema's patterns takes.
	patternBytesMax    = 1 << 10
	allInstructionsMax = 8 << 10
)

// A load is what validation may apply to one value of a document.
type load struct {
	subschemas   int // a constant that is a number, an array or an object counts as one for each value in it
	strings      int // the other constants of enum and const, and the names that are required
	instructions int // of compiled patterns
}

// loadMax keeps the work on any one value under a millisecond, and leaves room for a oneOf of sixty references.
var loadMax = load{subschemas: 128, strings: 4096, instructions: 2048}

func (a load) plus(b load) load {
	return load{a.subschemas + b.subschemas, a.strings + b.strings, a.instructions + b.instructions}
}

func (a load) max(b load) load {
	return load{max(a.subschemas, b.subschemas), max(a.strings, b.strings), max(a.instructions, b.instructions)}
}

// A plan is a subschema reduced to what its cost depends on. It takes every branch to be tried.
type plan struct {
	own    load
	unique bool // it has uniqueItems
	format bool // it has a format
	exact  int  // steps of exact arithmetic on a number
	live   int  // the most instructions of its pattern that one byte can meet

	numbers *numberRange // that it passes; may be nil

	same      []*plan          // apply to the same value
	named     map[string]*plan // to the member of that name
	unnamed   *plan            // to each other member; may be nil
	members   []*plan          // to any member
	names     []*plan          // to each member's name
	positions []*plan          // to the item at that position
	each      *plan            // to each item, by the keyword items; may be nil
	items     []*plan          // to any item, by the other keywords

	// here bounds the load on the value itself, and inside that on any one value within it.
	here, inside load
	// once is the price of a document that has one short value at each place that the subschema names.
	once Work
}

// A planner makes the plans of one schema's subschemas, each once.
type planner struct {
	plans        map[*jsonschema.Schema]*plan // nil while the plan is being made
	patterns     map[string]*pattern
	instructions int
	patternBytes int
	parsed       any // the whole schema
}

type pattern struct {
	*regexp.Regexp
	text               string
	instructions, live int
}

func (p *pattern) String() string { return p.text }

// noOnePass changes no pattern's meaning. It keeps regexp from making the "one-pass" form of
// a pattern that begins with ^, in which each repeat of a class has its own copy of the class's table.
const noOnePass = "()"

func countTables(text string) int { return strings.Count(text, `\p`) + strings.Count(text, `\P`) }

func newPlanner(parsed any) *planner {
	return &planner{plans: map[*jsonschema.Schema]*plan{}, patterns: map[string]*pattern{}, parsed: parsed}
}

// compilePattern is a jsonschema.RegexpEngine. A match takes at most one step for each instruction and byte.
func (pl *planner) compilePattern(text string) (jsonschema.Regexp, error) {
	if p := pl.patterns[text]; p != nil {
		return p, nil
	} else if len(text) > patternBytesMax {
		return nil, fmt.Errorf("a pattern may have %d bytes", patternBytesMax)
	} else if pl.instructions += classInstructions(text); pl.instructions > allInstructionsMax {
		return nil, fmt.Errorf(`a schema's patterns may have %d instructions in all; use fewer of \p, and of wide ranges that ignore case`, allInstructionsMax)
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	p := &pattern{text: text, instructions: countInstructions(parsed), live: countLive(parsed)}
	if pl.instructions += p.instructions; pl.instructions > allInstructionsMax {
		return nil, fmt.Errorf("a schema's patterns may have %d instructions in all; use maxLength in place of long repeats", allInstructionsMax)
	} else if p.Regexp, err = regexp.Compile(noOnePass + text); err != nil {
		return nil, err
	}
	pl.patternBytes += p.instructions*instructionBytes + countTables(text)*tableBytes
	pl.patterns[text] = p
	return p, nil
}

var ignoresCase = regexp.MustCompile(`\(\?[a-zA-Z]*i`)

// classInstructions prices a pattern's classes before it is parsed. Each is one instruction, but the parser
// copies a table for each \p, and goes through every character of a range if case is ignored.
func classInstructions(text string) int {
	const perTable, charactersPerInstruction, lastWithCase = 16, 128, 0x1ffff
	instructions := perTable * countTables(text)
	if !ignoresCase.MatchString(text) {
		return instructions
	}
	for _, after := range strings.Split(text, "-")[1:] {
		end, size := utf8.DecodeRuneInString(after)
		if strings.HasPrefix(after, `\x{`) {
			end = lastWithCase
		}
		if size > 0 {
			instructions += int(min(end, lastWithCase)) / charactersPerInstruction
		}
	}
	return instructions
}

// countInstructions returns about how many a pattern compiles to, without the memory that compiling would take.
func countInstructions(re *syntax.Regexp) int {
	inner := 0
	for _, sub := range re.Sub {
		inner += countInstructions(sub)
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune)
	case syntax.OpRepeat:
		return inner*re.Min + (inner+1)*max(re.Max-re.Min, 1)
	}
	return 1 + inner
}

// countLive returns about how many instructions one byte of a string can meet. That is all of them, unless the pattern
// is anchored: each repeat of one character then has one thread, until some part of the pattern varies in length.
func countLive(re *syntax.Regexp) int {
	if re.Op != syntax.OpConcat || re.Sub[0].Op != syntax.OpBeginText {
		return countInstructions(re)
	}
	const perThread = 4
	rest := re.Sub[1:]
	for len(rest) > 0 {
		part := rest[0]
		repeat := part.Op == syntax.OpRepeat && isCharacters(part.Sub[0])
		if !repeat && !isCharacters(part) {
			break
		} else if rest = rest[1:]; repeat && part.Min != part.Max {
			break
		}
	}
	return perThread + countInstructions(&syntax.Regexp{Op: syntax.OpConcat, Sub: rest})
}

// isCharacters reports whether a pattern is a literal, or one class of characters.
func isCharacters(re *syntax.Regexp) bool {
	return slices.Contains([]syntax.Op{syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL}, re.Op)
}

// plan returns that of a subschema, or why it could make a write slow.
func (pl *planner) plan(s *jsonschema.Schema) (*plan, error) {
	refuse := func(format string, args ...any) (*plan, error) {
		return nil, fmt.Errorf("at %.200q: %s", strings.TrimPrefix(s.Location, location+"#"), fmt.Sprintf(format, args...))
	}
	switch p, begun := pl.plans[s]; {
	case p != nil:
		return p, nil
	case begun:
		return refuse("a schema may not refer to itself, since its work would have no bound")
	case s.DynamicRef != nil || s.RecursiveRef != nil:
		return refuse("$dynamicRef and $recursiveRef are not allowed, since their work has no bound")
	case s.Format != nil && s.Format.Name == "regex":
		return refuse("the format regex is not allowed, since a short value can take long to compile")
	case s.MultipleOf != nil && s.MultipleOf.Sign() <= 0: // a reference can lead where the metaschema has not looked
		return refuse("multipleOf must be above 0")
	}
	s.Format = tighten(s.Format)
	widenBounds(s, pl.parsed)
	pl.plans[s] = nil
	p, err := pl.link(s)
	if err != nil {
		return nil, err
	}
	p.total()
	switch most := p.here.max(p.inside); {
	case most.subschemas > loadMax.subschemas:
		return refuse("over %d subschemas and numeric constants could apply to one value", loadMax.subschemas)
	case most.strings > loadMax.strings:
		return refuse("over %d constants and required names could apply to one value", loadMax.strings)
	case most.instructions > loadMax.instructions:
		return refuse("patterns of over %d instructions could apply to one value; use maxLength in place of long repeats", loadMax.instructions)
	case p.once > smallDocumentWorkMax:
		return refuse("a document with one value of each property could take over %d ms to check; use fewer branches and constants", smallDocumentWorkMax/1e6)
	}
	replaceKeywords(s, p)
	pl.plans[s] = p
	return p, nil
}

// link returns a plan that has those of all the subschemas which s applies.
func (pl *planner) link(s *jsonschema.Schema) (p *plan, err error) {
	plans := func(subschemas ...*jsonschema.Schema) (made []*plan) {
		for _, sub := range subschemas {
			if sub != nil && err == nil {
				var next *plan
				next, err = pl.plan(sub)
				made = append(made, next)
			}
		}
		return made
	}
	p = &plan{own: ownLoad(s), unique: s.UniqueItems, format: s.Format != nil, exact: exactSteps(s), named: map[string]*plan{}}
	if s.Pattern != nil {
		p.live = s.Pattern.(*pattern).live
	}
	p.same = plans(slices.Concat(s.AllOf, s.AnyOf, s.OneOf, slices.Collect(maps.Values(s.DependentSchemas)))...)
	p.same = append(p.same, plans(s.Ref, s.Not, s.If, s.Then, s.Else)...)
	for _, dependency := range s.Dependencies {
		p.same = append(p.same, plans(asSchema(dependency))...)
	}
	for name, property := range s.Properties {
		for _, made := range plans(property) {
			p.named[name] = made
		}
	}
	for _, made := range plans(asSchema(s.AdditionalProperties)) {
		p.unnamed = made
	}
	p.members, p.names = plans(s.UnevaluatedProperties), plans(s.PropertyNames)
	for re, property := range s.PatternProperties {
		match := load{instructions: re.(*pattern).instructions}
		p.members, p.names = append(p.members, plans(property)...), append(p.names, &plan{own: match, here: match, live: re.(*pattern).live})
	}
	tuple, _ := s.Items.([]*jsonschema.Schema)
	p.positions = plans(slices.Concat(s.PrefixItems, tuple)...) // a draft has only one of the two
	for _, made := range plans(cmp.Or(s.Items2020, asSchema(s.Items))) {
		p.each = made
	}
	p.items, p.numbers = plans(asSchema(s.AdditionalItems), s.Contains, s.UnevaluatedItems), rangeOf(s, p)
	return p, err
}

// asSchema returns the value of a keyword that has several forms, or nil if that is no subschema.
func asSchema(keyword any) *jsonschema.Schema {
	s, _ := keyword.(*jsonschema.Schema)
	return s
}

// ownLoad returns that of a subschema's own keywords.
func ownLoad(s *jsonschema.Schema) load {
	l := load{subschemas: 1, strings: len(s.Required) + len(s.Dependencies) + len(s.DependentRequired)}
	for _, names := range s.DependentRequired {
		l.strings += len(names)
	}
	for _, dependency := range s.Dependencies {
		names, _ := dependency.([]string)
		l.strings += len(names)
	}
	if s.Pattern != nil {
		l.instructions = s.Pattern.(*pattern).instructions
	}
	var constants []any
	if s.Const != nil {
		constants = append(constants, *s.Const)
	}
	if s.Enum != nil {
		constants = append(constants, s.Enum.Values...)
	}
	for _, constant := range constants {
		switch constant.(type) {
		case string, bool, nil:
			l.strings++
		default:
			values, _ := sizeOf(constant)
			l.subschemas += values
		}
	}
	return l
}

// total works out here, inside and once, from those of the plans that p links to.
func (p *plan) total() {
	sum := func(plans ...*plan) (l load) {
		for _, q := range plans {
			if q != nil {
				l = l.plus(q.here.max(q.inside))
			}
		}
		return l
	}
	member, item := sum(p.unnamed), load{}
	for _, q := range p.named {
		member = member.max(sum(q))
	}
	for _, q := range p.positions {
		item = item.max(sum(q))
	}
	p.here, p.inside = p.own, member.plus(sum(p.members...)).max(item.plus(sum(p.each)).plus(sum(p.items...))).max(sum(p.names...))
	for _, q := range p.same {
		p.here, p.inside = p.here.plus(q.here), p.inside.plus(q.inside)
	}
	p.once = p.ownWork() + p.numberWork()
	for _, q := range slices.Concat(p.same, slices.Collect(maps.Values(p.named)), []*plan{p.unnamed, p.each}, p.members, p.names, p.positions, p.items) {
		if q != nil {
			p.once += q.once
		}
	}
}
