// Package form reads the YAML files that operators write, field by field, and skips or guesses nothing.
// Each error gives the file, the line and the field. None quotes a value, which may be a misplaced secret.
package form

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Field is a value, and where it stands. The zero Field is one that was left out.
type Field struct {
	Name string
	path string
	line int
	node *yaml.Node
	// unended is the number of the file's last line, if no line break follows it.
	unended int
	// last is the value with which the file ends.
	last *yaml.Node
	// slips go with every error, since a no-break space can also give valid YAML of another shape.
	slips string
}

// quotedAnchor is the only part of the parser's errors that comes from the file.
var quotedAnchor = regexp.MustCompile(`anchor '.*'`)

// generalAdvice follows a syntax error in a file that has no Slips.
const generalAdvice = `; indent with spaces, and put quotes around a value that holds any of : # * [ { \`

// Read returns all of a file, which must hold one document at most.
func Read(path string) (Field, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Field{}, err
	}
	whole := Field{Name: "the file", path: path, line: 1, unended: 1 + bytes.Count(text, []byte("\n")), slips: Slips(text)}
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); err == io.EOF {
			return whole, nil
		} else if err != nil {
			return Field{}, fmt.Errorf("%s: %s%s", path, quotedAnchor.ReplaceAllString(err.Error(), "anchor"), cmp.Or(whole.slips, generalAdvice))
		}
		switch next := whole.child(whole.Name, document.Content[0].Line, document.Content[0]); {
		case next.Blank():
		case whole.Given():
			return Field{}, next.Errorf("may hold only one document: remove the `---` above this line")
		default:
			whole = next
			whole.last = lastValue(whole.node)
		}
	}
}

func (f Field) child(name string, line int, node *yaml.Node) Field {
	return Field{Name: name, path: f.path, line: line, node: cmp.Or(node.Alias, node), unended: f.unended, last: f.last, slips: f.slips}
}

// Given reports that the field is in the file, even if it is blank.
func (f Field) Given() bool { return f.node != nil }

// Blank reports that the field has no value, or is left out.
func (f Field) Blank() bool { return f.node == nil || f.node.ShortTag() == "!!null" }

// IsList reports whether the value is a list.
func (f Field) IsList() bool { return f.node != nil && f.node.Kind == yaml.SequenceNode }

// Blame puts the field's file and line before an error.
func (f Field) Blame(err error) error {
	return fmt.Errorf("%s:%d: %w%s", f.path, f.line, err, f.slips)
}

// Errorf makes an error whose sentence begins with the field's name.
func (f Field) Errorf(format string, args ...any) error {
	return f.Blame(fmt.Errorf("%s "+format, append([]any{f.Name}, args...)...))
}

// Fields returns those of a mapping, in the order of their lines.
func (f Field) Fields() ([]Field, error) {
	if f.Blank() {
		return nil, nil
	}
	if f.node.Kind != yaml.MappingNode {
		return nil, f.Errorf("must hold fields, each written as `name: value` with a space after the colon")
	}
	lines := map[string]int{}
	for i := 0; i < len(f.node.Content); i += 2 {
		key := f.child(shown(f.node.Content[i].Value), f.node.Content[i].Line, f.node.Content[i])
		if key.Blank() || key.node.Kind != yaml.ScalarNode {
			return nil, key.Blame(fmt.Errorf("a field of %s has no name", f.Name))
		}
		if first, repeated := lines[key.node.Value]; repeated {
			return nil, key.Errorf("is also on line %d: keep one of them", first)
		}
		lines[key.node.Value] = key.line
	}
	var values map[string]yaml.Node // the decoder follows `<<`
	if f.node.Decode(&values) != nil {
		return nil, f.Errorf("has a `<<` that does not lead to fields, each given once")
	}
	var fields []Field
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value := values[name]
		fields = append(fields, f.child(name, cmp.Or(lines[name], value.Line), &value))
	}
	slices.SortStableFunc(fields, func(a, b Field) int { return cmp.Compare(a.line, b.line) })
	return fields, nil
}

// MinSecretBytes is the length of the shortest secret. Errors cut off an unknown name that is as long.
const MinSecretBytes = 16

func shown(name string) string {
	if len(name) >= MinSecretBytes {
		return name[:4] + "..."
	}
	return name
}

// Known returns a mapping's fields by name, and refuses any other name. Those that are left out have the mapping's line.
func (f Field) Known(names ...string) (map[string]Field, error) {
	known := map[string]Field{}
	for _, name := range names {
		known[name] = Field{Name: name, path: f.path, line: f.line, slips: f.slips}
	}
	fields, err := f.Fields()
	for _, field := range fields {
		if !slices.Contains(names, field.Name) {
			return nil, field.Blame(fmt.Errorf("%s has no field %q: the fields are %s", f.Name, shown(field.Name), strings.Join(names, ", ")))
		}
		known[field.Name] = field
	}
	return known, err
}

// Text returns a single value as it is written, or "" if the field is left out.
func (f Field) Text() (string, error) {
	switch {
	case !f.Given():
		return "", nil
	case f.Blank():
		return "", f.Errorf("is blank: give it a value, or remove it")
	case f.node.Kind != yaml.ScalarNode, f.node.Style&yaml.TaggedStyle != 0 && f.node.Tag != "!!str":
		return "", f.Errorf("must be a single value: put it in quotes if it holds any of : ! [ {")
	case InCurlyQuotes(f.node):
		return "", f.Errorf(CurlyQuotes)
	}
	return f.node.Value, nil
}

// CurlyQuotes is what to say of a value that is InCurlyQuotes.
const CurlyQuotes = `is in curly quotes, which YAML takes for part of the value: use straight ones (")`

// InCurlyQuotes reports a value whose quotes a word processor has changed. As a prefix or a rule's value, it would match nothing.
func InCurlyQuotes(n *yaml.Node) bool {
	return n.Style == 0 && strings.IndexAny(n.Value, "“”„‘’‚") == 0
}

// Items returns those of a list, each under the given name. A blank list has none, and nor has a lone `-`.
func (f Field) Items(name string) (items []Field, err error) {
	if f.Blank() {
		return nil, nil
	}
	if !f.IsList() {
		return nil, f.Errorf("must be a list: put it in [ ], or begin each item's line with `- `")
	}
	for _, node := range f.node.Content {
		items = append(items, f.child(name, node.Line, node))
	}
	if len(items) == 1 && items[0].Blank() {
		return nil, nil
	}
	return items, nil
}

// Texts returns a list of single values.
func (f Field) Texts() (texts []string, err error) {
	items, err := f.Items("an item of " + f.Name)
	for _, item := range items {
		text, err := item.Text()
		if err != nil {
			return nil, err
		}
		texts = append(texts, text)
	}
	return texts, err
}

// CheckCommas refuses a list such as [free pro], which YAML takes for one item.
func (f Field) CheckCommas() error {
	items, _ := f.Items("an item of " + f.Name) // whoever reads the list reports that
	for _, item := range items {
		if item.node.Style == 0 && strings.ContainsAny(item.node.Value, " \t,") {
			return item.Errorf("has a space or a comma: write several as [a, b], or put one name in quotes")
		}
	}
	return nil
}
