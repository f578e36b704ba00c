package auth

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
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
