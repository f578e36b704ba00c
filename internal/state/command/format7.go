package command

// NeedsFormat8 reports whether version 0.1 cannot read a valid command without a number.
func (c Command) NeedsFormat8() bool {
	const lastOpOfFormat7 = KindExpectVersion
	if kind := c.Kind(); kind.IsOp() {
		return kind > lastOpOfFormat7
	}
	for op := range c.Ops() {
		if op.Kind > lastOpOfFormat7 {
			return true
		}
	}
	return c.HasJoint()
}
