package command

// NeedsFormat8 reports whether version 0.1 cannot read a valid command without a number.
func (c Command) NeedsFormat8() bool {
	const lastOpOfFormat7 = KindExpectVersion
	if kind := c.Kind(); kind.IsOp() && kind != KindDel {
		return kind > lastOpOfFormat7
	}
	for op := range c.Ops() {
		if op.Kind > lastOpOfFormat7 || op.Flags.Any(SourceFlags|FlagBooks) || op.Kind == KindPut && op.N > OpaqueSortedSet {
			return true
		}
	}
	return c.HasJoint()
}
