package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

const textClosedHold = "the hold was settled already; give each hold a new name"

func AppendClosedHold(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeErr, textClosedHold)
}

const (
	textWrongType  = "Operation against a key holding the wrong kind of value"
	TextNotInteger = "value is not an integer or out of range"
	textOverflow   = "increment or decrement would overflow"

	_ = uint(record.OpReplyBytes - (3 + len(textWrongType)))
)

func AppendWrongType(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeWrongType, textWrongType)
}

func AppendOverflow(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeErr, textOverflow)
}
