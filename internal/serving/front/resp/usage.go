package resp

import (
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
func (r *request) countShed(args [][]byte) {
	for i := 1; i < min(len(args), 4) && r.usage != nil; i++ {
		if account := r.usage.Of(args[i]); account != nil && r.user.Sees(args[i]) {
			account.CountFailure()
			return
		}
	}
}
