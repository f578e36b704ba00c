package command

// Probe returns a read that conflicts with every write to a valid command's keys and ids, or nil if it has none. It relies
// on the protocol, which does not tell an id from a key of the same name. Books change only with their key, and are left out.
func (c Command) Probe() Command {
	var reads Command
	count := 0
	for _, t := range c.Touches(nil) {
		if count < MaxOps && !(t.Once && IsMarkedID(t.Key)) {
			reads, count = Op{Kind: KindExists, Key: t.Key}.Append(reads), count+1
		}
	}
	if count == 0 {
		return nil
	}
	return append(AppendGroup(nil, KindMExists, count), reads...)
}
