package auth

import (
	"bytes"
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// wrongCredential is ErrWrongCredential, with what only the audit log may know.
type wrongCredential struct {
	// user is empty unless the name is in the users file. People type secrets in its place.
	user string
}

func (*wrongCredential) Error() string { return ErrWrongCredential.Error() }
func (*wrongCredential) Unwrap() error { return ErrWrongCredential }

// IsGuess reports whether a login failed with a wrong secret for a user who exists.
func IsGuess(err error) bool {
	wrong, ok := errors.AsType[*wrongCredential](err)
	return ok && wrong.user != ""
}

// AuditLogin records why a login failed. err is from Authenticate or
// AuthenticateHeader, or says why a good credential was turned away.
func AuditLogin(trail *audit.Log, c audit.Caller, err error) {
	reason := err.Error()
	switch wrong, named := errors.AsType[*wrongCredential](err); {
	case named && wrong.user != "":
		c.User, reason = wrong.user, "wrong secret"
	case named:
		reason = "unknown user"
	case err == ErrWrongCredential:
		reason = "malformed credential"
	case err == ErrNoCredential:
		reason = "no credential"
	}
	trail.LoginFailed(c, reason)
}

// MayHaveDenial is a quick test for AuditReply, of one reply or of many.
func MayHaveDenial(replies []byte) bool {
	return bytes.Contains(replies, []byte(" has no permissions "))
}

// AuditReply records the denials that only a backend can make: of what a script calls, and of an edge's own
// user. They may lie inside a transaction's reply. A script may make one up, but only in its own user's name.
func AuditReply(trail *audit.Log, c audit.Caller, reply command.Reply) {
	for value, rest, ok := reply.Next(); ok; value, rest, ok = rest.Next() {
		reason, denied := value.Bytes, value.Code == command.CodeNoPerm
		if value.Code.IsVerbatim() {
			reason, denied = bytes.CutPrefix(reason, []byte("NOPERM "))
		}
		if denied {
			trail.Denied(c, string(reason))
		}
	}
}

// IsAudited is a quick test for AuditCommand: whether a valid command changes a plan, a tier, an account's terms or its money.
func IsAudited(cmd command.Command) bool {
	body := cmd.Body()
	return (body.Kind() == command.KindPlan || body.Kind() == command.KindAccount && command.AccountAccess(cmd) == command.AccessAdmin) && !cmd.IsRead()
}

// AuditCommand records such a command, which its user has been allowed, just before it is submitted.
func AuditCommand(trail *audit.Log, c audit.Caller, cmd command.Command) {
	if !IsAudited(cmd) {
		return
	}
	var decoded account.Command
	switch op, _ := cmd.Op(); {
	case decoded.Decode(cmd) == nil:
		name, arguments := decoded.Describe()
		trail.Admin(c, name, arguments)
	case op.Kind == command.KindAccount && op.Verb() == command.VerbPurge:
		trail.Admin(c, "th.purge", "of the account "+string(op.AppendAccountName(nil)))
	case op.IsOnTier():
		name, _ := command.TierOf(op.Key)
		trail.Admin(c, "th.tier", "SET "+string(name)+", as a copy of another group's")
	case op.Kind == command.KindPlan && op.Flags.Any(command.FlagPlan):
		trail.Admin(c, "th.plan", "SET "+string(op.Key))
	case op.Kind == command.KindPlan:
		trail.Admin(c, "th.plan", "DEL "+string(op.Key))
	}
}
