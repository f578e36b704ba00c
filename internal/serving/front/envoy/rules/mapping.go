package rules

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
)

// parser reads one file. It keeps the first error and makes later reads
// harmless, so that the code that knows the format need not check each one.
type parser struct {
	set   *Set
	file  string
	nodes int
	err   error
}

func (p *parser) fail(line int, format string, args ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("%s: %s", p.place(line), fmt.Sprintf(format, args...))
	}
}

func (p *parser) place(line int) string { return fmt.Sprintf("%s:%d", p.file, line) }

// mapping is a YAML mapping whose fields remember their lines.
type mapping struct {
	*parser
	line   int
	fields map[string]yaml.Node
}

// mapping opens n, which may hold only the known fields: a misspelt one would
// otherwise lift a limit in silence.
func (p *parser) mapping(n *yaml.Node, known ...string) mapping {
	m := mapping{parser: p, line: n.Line}
	if resolve(n).Kind != yaml.MappingNode {
		p.fail(n.Line, "expected fields such as %q", known[0]+":")
		return m
	}
	if err := n.Decode(&m.fields); err != nil {
		p.fail(n.Line, "%v", err)
	}
	byLine := func(a, b string) int { return cmp.Compare(m.lineOf(a), m.lineOf(b)) }
	for _, name := range slices.SortedFunc(maps.Keys(m.fields), byLine) {
		if !slices.Contains(known, name) {
			m.refuse(name, "is not known here; the fields are %s", strings.Join(known, ", "))
		} else if !m.has(name) {
			m.warn(name, "is blank, and is taken to be left out")
		} else if form.InCurlyQuotes(m.get(name)) {
			m.warn(name, form.CurlyQuotes)
		} else {
			m.dropInvisible(name)
		}
	}
	return m
}

// dropInvisible makes a field mean what its reader sees, since a rule that matches nothing lifts its limit.
// Inside a text such a character may stand for a space, for nothing or for itself, so that is refused.
func (m mapping) dropInvisible(name string) {
	n := *resolve(m.get(name))
	if n.Style&yaml.TaggedStyle != 0 {
		return
	}
	seen := strings.TrimFunc(n.Value, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	if r, found := invisibleIn(cmp.Or(seen, n.Value)); found {
		m.refuse(name, "has the invisible character %U (%s); if it is meant, write !!str before the text", r, nameOf(r))
	} else if seen != n.Value {
		r, _ := invisibleIn(n.Value)
		m.warn(name, "has the invisible character %U (%s), which is left out; if it is meant, write !!str before the text", r, nameOf(r))
		n.Value, n.Line = seen, m.lineOf(name)
		m.fields[name] = n
	}
}

// invisibleIn finds a character that a web page, a template or a YAML block has left in a text.
func invisibleIn(text string) (r rune, found bool) {
	if strings.Trim(text, " ") != text {
		return ' ', true
	}
	for _, r := range text {
		if !unicode.IsPrint(r) || unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			return r, true
		}
	}
	return 0, false
}

func nameOf(invisible rune) string {
	switch invisible {
	case ' ':
		return "a space at one end"
	case '\n':
		return "a line break; a block that begins with > or | ends with one, unless it begins with >- or |-"
	case '\t':
		return "a tab"
	case '\u00a0':
		return "a no-break space"
	case '\u200b':
		return "a zero-width space"
	}
	return "type the text again"
}

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// get returns nil if the field is missing or blank.
func (m mapping) get(name string) *yaml.Node {
	n, ok := m.fields[name]
	if !ok || n.ShortTag() == "!!null" {
		return nil
	}
	return &n
}

func (m mapping) has(name string) bool { return m.get(name) != nil }

func (m mapping) lineOf(name string) int {
	if n, ok := m.fields[name]; ok {
		return n.Line
	}
	return m.line
}

// refuse blames a field, or the mapping that lacks it.
func (m mapping) refuse(name, format string, args ...any) {
	m.fail(m.lineOf(name), "%s %s", name, fmt.Sprintf(format, args...))
}

// warn is for what envoyproxy/ratelimit loads, and so must not be refused.
func (m mapping) warn(name, format string, args ...any) {
	m.set.Warnings = append(m.set.Warnings, fmt.Sprintf("%s: %s %s", m.place(m.lineOf(name)), name, fmt.Sprintf(format, args...)))
}

// ignore warns of whichever of the fields are present.
func (m mapping) ignore(where string, names ...string) {
	for _, name := range names {
		if m.has(name) {
			m.warn(name, "has no effect %s", where)
		}
	}
}

// forbid refuses whichever of the fields are present.
func (m mapping) forbid(where string, names ...string) {
	for _, name := range names {
		if m.has(name) {
			m.refuse(name, "has no meaning in %s", where)
		}
	}
}

func field[T any](m mapping, name, want string) (value T) {
	if n := m.get(name); n != nil && n.Decode(&value) != nil {
		m.refuse(name, "must be %s", want)
	}
	return value
}

func (m mapping) text(name string) string { return field[string](m, name, "text") }

func (m mapping) flag(name string) bool { return field[bool](m, name, "true or false") }

func (m mapping) count(name string) uint32 { return uint32(m.number(name, math.MaxUint32)) }

func (m mapping) number(name string, most uint64) uint64 {
	want := fmt.Sprint("a whole number from 0 to ", most)
	n, present := m.fields[name]
	if !present {
		return 0
	}
	text := resolve(&n).Value
	switch {
	case !m.has(name):
		m.refuse(name, "is blank; it must be %s", want)
	case n.ShortTag() != "!!int": // the decoder would cut 0.5 down to 0, which blocks everything
		m.refuse(name, "must be %s, in plain digits without quotes, not %q", want, text)
	}
	count := field[uint64](m, name, want)
	if count > most {
		m.refuse(name, "must be %s", want)
	}
	if count > 0 && text[0] == '0' {
		m.warn(name, "begins with 0, so YAML reads %s as %d", text, count)
	}
	return count
}

func (m mapping) list(name string) []*yaml.Node {
	n := m.get(name)
	if n == nil {
		return nil
	}
	if n = resolve(n); n.Kind != yaml.SequenceNode {
		m.refuse(name, "must be a list")
		return nil
	}
	return n.Content
}
