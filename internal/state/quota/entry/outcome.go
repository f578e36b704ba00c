package entry

func (o Outcome) ChunkBytes() int32 { return int32(OutcomeEntryBytes + len(o.Reply)) }

// HasRun is false for a command that was withdrawn, or held up for too long.
func (o Outcome) HasRun() bool { return o.Reply.Code().IsOutcome() }
