package session

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// replyOfFirstRelease says what a reply of release 0.1 means. That takes
// a newer command for a malformed one, which would pass for an outcome.
func (cmd *pending) replyOfFirstRelease(reply []byte) []byte {
	switch _, inner, _ := command.Command(cmd.body).Numbering(); {
	case cmd.isChained():
		return command.ChainBroken
	case command.Reply(reply).Code() == command.CodeErr && inner.NeedsFormat8():
		return command.NeedsUpgrade
	}
	return reply
}
