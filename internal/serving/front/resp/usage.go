package resp

import (
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// The methods in this file need mu.

// noteError takes each of the backend's replies that is an error, or may hold a denial.
func (c *conn) noteError(cmd command.Command, reply command.Reply) {
	if usage.IsFailure(reply.Code()) {
		c.server.config.Usage.Sheet().For(cmd).CountFailure()
	} else {
		auth.AuditReply(c.server.config.Audit, c.caller(c.userName()), reply)
	}
}

// countShed counts a command that is refused before it is translated, which is what makes
// that cheap. Its first key is the first, second (TH.ALL) or third (EVAL) of its arguments.
// Nobody has checked the user's rights yet, and it must not add to another tenant's failures.
func (r *request) countShed(cmd *commandSpec, args [][]byte) {
	if r.usage != nil && strings.HasPrefix(cmd.syntax, "path") { // a tenant's prefix may end in the slash that follows an account's path
		var space [command.MaxKeyBytes]byte
		args = [][]byte{nil, append(append(space[:0], args[1][:min(len(args[1]), len(space)-1)]...), '/')}
	}
	for i := 1; i < min(len(args), 4) && r.usage != nil; i++ {
		if account := r.usage.Of(args[i]); account != nil && r.user.Sees(args[i]) {
			account.CountFailure()
			return
		}
	}
}
