package form

import "go.yaml.in/yaml/v3"

// EndsIn reports whether more text at the end of the file f could add to a part of it, which may then have been cut short.
// Brackets and quotes close a part, and so does the end of a plain value's line.
func (f Field) EndsIn(part Field) bool {
	const closed = yaml.FlowStyle | yaml.SingleQuotedStyle | yaml.DoubleQuotedStyle
	for n := f.node; n != nil && n.Style&closed == 0; n = n.Content[len(n.Content)-1] {
		if n == part.node {
			return n.Kind != yaml.ScalarNode || n.Style&(yaml.LiteralStyle|yaml.FoldedStyle) != 0 || n.Line >= f.unended
		}
		if len(n.Content) == 0 {
			break
		}
	}
	return false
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
