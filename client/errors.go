package client

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The kinds of error, for use with [errors.Is]. Only after ErrUnknown can a
// write have taken effect.
var (
	// ErrUnknown means that a write was sent and no outcome came in time. It
	// takes effect at most once. If the call's context ended first, the error
	// matches the context's error too.
	ErrUnknown = errors.New("outcome unknown")
	// ErrUnavailable means that the cluster is overloaded or out of reach, or
	// that the context ended before a write was sent or a read was answered.
	// The call can safely be made again.
	ErrUnavailable = errors.New("unavailable")
	// ErrFull means that the cluster has no room for a new key, hold or id.
	ErrFull = errors.New("no room")
	// ErrWrongType means that the key holds another kind of value, such as a
	// bucket where a counter was expected.
	ErrWrongType = errors.New("wrong type")
	// ErrDenied means a wrong credential, or a call that its user may not make.
	ErrDenied = errors.New("denied")
	// ErrInvalid means a bad argument, such as the name of a hold that was just
	// settled, a result that does not fit in 64 bits, or keys of several slots in a store with groups.
	ErrInvalid = errors.New("invalid")
	// ErrClosed means a call after [Client.Close].
	ErrClosed = errors.New("client is closed")
)

// Error is the type of every error that this package returns.
type Error struct {
	// Kind is one of the package's Err values.
	Kind  error
	cause error
}

func (e *Error) Error() string {
	if e.cause == nil {
		return "tallyhouse: " + e.Kind.Error()
	}
	return "tallyhouse: " + e.Kind.Error() + ": " + e.cause.Error()
}

// Unwrap lets [errors.Is] match the kind, and a context's error.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{e.Kind}
	}
	return []error{e.Kind, e.cause}
}

func replyError(reply command.Reply) error {
	kind := ErrUnknown
	switch reply.Code() {
	case command.CodeErr:
		kind = ErrInvalid
	case command.CodeWrongType:
		kind = ErrWrongType
	case command.CodeNoAuth, command.CodeNoPerm:
		kind = ErrDenied
	case command.CodeTryAgain, command.CodeLoading, command.CodeClusterDown:
		kind = ErrUnavailable
	case command.CodeOOM:
		kind = ErrFull
	case command.CodeAborted:
		kind = ErrInvalid
	}
	return &Error{Kind: kind, cause: errors.New(reply.String())}
}

// unexpected is for a reply that this client cannot read. The command did run.
func unexpected(reply command.Reply) error {
	return &Error{Kind: ErrUnknown, cause: errors.New("unexpected reply " + reply.String())}
}

func dialError(err error) error {
	if upstream.IsWrongCredential(err) {
		return &Error{Kind: ErrDenied, cause: err}
	}
	return &Error{Kind: ErrUnavailable, cause: err}
}
