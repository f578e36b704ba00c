// Package ask runs commands for the front ends whose requests stand alone,
// HTTP and gRPC. It is their only way to the backend, so no handler can
// forget to validate a command or to check its user's rights.
package ask

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Error is a command that gave no result. Its code says whether it may have run.
type Error struct {
	Code command.Code
	Text string
}

func (e *Error) Error() string { return e.Code.String() + " " + e.Text }

// Denial reports whether err says that a user lacks a right, and which.
func Denial(err error) (reason string, denied bool) {
	if failed, ok := errors.AsType[*Error](err); ok && failed.Code == command.CodeNoPerm {
		return failed.Text, true
	}
	return "", false
}

// Vet returns an *Error unless every command is valid and allowed to the user.
func Vet(user *auth.User, commands ...command.Command) error {
	for _, cmd := range commands {
		if err := cmd.Validate(); err != nil {
			return &Error{command.CodeErr, err.Error()}
		}
		if err := user.Allow(cmd); err != nil {
			if denied, ok := errors.AsType[*auth.Denied](err); ok {
				return &Error{denied.Code, denied.Reason}
			}
			return err
		}
	}
	return nil
}

// Run vets the commands, runs them in no particular order, and returns their
// replies, which may be errors. If one command fails vetting, none runs.
func Run(ctx context.Context, backend submit.Backend, user *auth.User, commands ...command.Command) ([]command.Reply, error) {
	return RunUnder(ctx, Terms(ctx, user), backend, user, commands...)
}

// ErrLate is for a request that has waited out its deadline before anything of it could run.
var ErrLate = Failure(admit.Overloaded)

// RunUnder is Run for a caller that has terms of its own.
func RunUnder(ctx context.Context, terms submit.Terms, backend submit.Backend, user *auth.User, commands ...command.Command) ([]command.Reply, error) {
	if err := Vet(user, commands...); err != nil || len(commands) == 0 {
		return nil, err
	}
	var pack submit.Pack
	for i, cmd := range commands {
		pack = pack.Append(uint64(i), cmd)
	}
	replies := make([]command.Reply, len(commands))
	var due atomic.Int64
	due.Store(int64(len(commands)))
	waiter := waiterOf(ctx)

	// A source for each request, so that what its caller has given up is dropped from the queue.
	source := backend.Open(func(delivered submit.Pack) {
		for tag, reply, rest, ok := delivered.Next(); ok; tag, reply, rest, ok = rest.Next() {
			if replies[tag] = slices.Clone(reply); due.Add(-1) == 0 {
				waiter.Wake()
			}
		}
	})
	defer source.Close()
	if terms.Timeout > 0 && (terms.Age >= terms.Timeout || waiter.HasGone()) { // the backend's refusal would come too late to be told
		terms.Refused = len(commands)
		source.Submit(nil, terms)
		return nil, ErrLate
	}
	source.Submit(pack, terms)
	for deadline, _ := ctx.Deadline(); due.Load() > 0; waiter.Wait(deadline) {
		if ctx.Err() != nil {
			return nil, &Error{command.CodeUnknown, "the caller stopped waiting; the command may still take effect"}
		}
	}
	return replies, nil
}

// Terms returns those of a request: the context's deadline, or else the user's. Either counts from the request's arrival.
func Terms(ctx context.Context, user *auth.User) submit.Terms {
	terms := submit.Terms{User: user.Name(), Tenant: user.Tenant(), Timeout: user.Deadline(), At: time.Now()}
	if arrived, ok := ctx.Value(arrivalKey{}).(time.Time); ok {
		terms.Age = terms.At.Sub(arrived)
	}
	if deadline, ok := ctx.Deadline(); ok {
		terms.Timeout = max(terms.Age+deadline.Sub(terms.At), time.Nanosecond)
	}
	terms.Patient = terms.Timeout == 0 && user.Patient()
	if earliest, ok := ctx.Value(earliestKey{}).(time.Time); ok {
		terms.Doubt = max(0, time.Since(earliest)-terms.Age)
	}
	return terms
}

type (
	arrivalKey  struct{}
	earliestKey struct{}
)

// WithEarliest says that a request which may reserve reached this machine no sooner than some time.
func WithEarliest(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, earliestKey{}, at)
}

// WithArrival says when a request reached this machine.
func WithArrival(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, arrivalKey{}, at)
}

// Failure returns the *Error that a reply is, or nil.
func Failure(reply command.Reply) error {
	if v, _, _ := reply.Next(); reply.IsMisplaced() {
		return &Error{command.CodeErr, string(v.Bytes)}
	} else if v.Type == command.TypeError {
		return &Error{v.Code, string(v.Bytes)}
	}
	return nil
}
