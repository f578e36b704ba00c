package resp

import (
	"bytes"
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

// auditRefusal takes the error of any command that did not reach the backend.
func (r *request) auditRefusal(err error) {
	if denied, ok := errors.AsType[*auth.Denied](err); ok {
		r.server.config.Audit.Denied(r.caller(r.userName()), denied.Reason)
	} else if err == auth.ErrNoCredential {
		auth.AuditLogin(r.server.config.Audit, r.caller(r.userName()), err)
	}
}

var noPerm = []byte("NOPERM ")

// auditReply finds the denials that only the backend can make: of what a script calls,
// and of an edge's own user. A script may make one up, but only in its own user's name.
func (c *conn) auditReply(reply command.Reply) {
	failure, _, _ := reply.Next()
	reason, denied := failure.Bytes, failure.Code == command.CodeNoPerm
	if failure.Code.IsVerbatim() {
		reason, denied = bytes.CutPrefix(reason, noPerm)
	}
	if denied {
		c.server.config.Audit.Denied(c.caller(c.userName()), string(reason))
	}
}
