package form

import "go.yaml.in/yaml/v3"

// MayGoOn reports whether nothing marks the end of a value, so that it would look the same if the file had been cut short there.
// Brackets and quotes are such marks, and so is the end of a plain value's line.
func (f Field) MayGoOn() bool {
	if f.node.Kind == yaml.ScalarNode && f.node.Style&^yaml.TaggedStyle == 0 {
		return f.node.Line >= f.unended
	}
	return f.node.Style&(yaml.FlowStyle|yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0
}

// States reports whether a mapping has a field of its own, and not only through `<<`.
func (f Field) States(name string) bool {
	for i := 0; i < len(f.node.Content); i += 2 {
		if f.node.Content[i].Value == name {
			return true
		}
	}
	return false
}

// IsLast reports whether nothing but comments follows a value in its file.
func (f Field) IsLast() bool { return lastValue(f.node) == f.last }

func lastValue(node *yaml.Node) *yaml.Node {
	for len(node.Content) > 0 {
		node = node.Content[len(node.Content)-1]
	}
	return node
}
