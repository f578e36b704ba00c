package command

// While format 8 is in force, a proposer may have to log a SET inside a commit: see quota/format8_steps.go.

// MayReplace reports a SET that can replace a value, and takes no step of time in format 8.
func (op *Op) MayReplace() bool { return op.Kind == KindSet && !op.Flags.Any(FlagNX|FlagAt) }

// mostOverwritingBytes leaves room for a number, and for a commit's head with an OK for each op.
const mostOverwritingBytes = MaxCommandBytes - MaxNumberingBytes - 64 - 4*MaxOps

// OnlyOverwrites reports a SET, an MSET or a transaction of those, without a number, whose
// commit needs no runner. It answers OK whatever it finds.
func (c Command) OnlyOverwrites() bool {
	for part := range c.Parts() {
		if part.Kind() != KindSet && part.Kind() != KindMSet {
			return false
		}
		if op, _ := part.Op(); op.Flags.Any(FlagNX | FlagXX | FlagGet) {
			return false
		}
	}
	return true
}

// setsMayNeedRunner reports a command with such a SET, for which a proposer may be unable to make the commit.
func (c Command) setsMayNeedRunner() bool {
	if kind := c.Kind(); kind != KindSet && kind != KindMSet && kind != KindMulti {
		return false
	}
	for op := range c.Ops() {
		if op.MayReplace() {
			return len(c) > mostOverwritingBytes || !c.OnlyOverwrites()
		}
	}
	return false
}
