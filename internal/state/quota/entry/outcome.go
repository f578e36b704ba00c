package entry

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// OutcomeChunkBytes is what an outcome with that reply takes in a chunk.
func OutcomeChunkBytes(reply command.Reply) int32 { return int32(OutcomeEntryBytes + len(reply)) }

// HasRun is false for the outcome of a command that was withdrawn, or held up for too long.
func HasRun(reply command.Reply) bool { return reply.Code().IsOutcome() }
