package resp

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The methods in this file need mu.

// userName is empty for a stranger.
func (c *client) userName() string {
	if c.user == nil {
		return ""
	}
	return c.user.Name()
}

func (c *conn) caller(user string) audit.Caller {
	return audit.Caller{FrontEnd: "resp", From: audit.AddrOf(c.socket.RemoteAddr()), User: user}
}

func (r *request) auditAction(action, detail string) {
	r.server.config.Audit.Admin(r.caller(r.userName()), action, detail)
}

// auditCommand takes each command that is about to be submitted.
func (r *request) auditCommand(cmd command.Command) {
	if auth.IsAudited(cmd) {
		auth.AuditCommand(r.server.config.Audit, r.caller(r.userName()), cmd)
	}
}

// auditRefusal takes the error of any command that did not reach the backend.
func (r *request) auditRefusal(err error) {
	if denied, ok := errors.AsType[*auth.Denied](err); ok {
		r.server.config.Audit.Denied(r.caller(r.userName()), denied.Reason)
	} else if err == auth.ErrNoCredential {
		auth.AuditLogin(r.server.config.Audit, r.caller(r.userName()), err)
	}
}
