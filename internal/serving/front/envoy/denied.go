package envoy

import (
	"bytes"
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
)

// bar makes a check refuse the request without asking the cluster.
func (c *check) bar(reason error) { c.err, c.crowdedOut, c.barred = reason, true, true }

// barDenied bars the checks that the user may not run because of what a visitor has picked, and returns the reason for one.
// To fail the call would make Envoy admit the request. A look refuses too, since its report could not be charged.
func barDenied(user *auth.User, checks []*check) (reason string) {
	for _, c := range checks {
		var err error
		switch {
		case !c.limited():
		case !c.barred:
			err = c.vetChoices(user)
		case c.isReport():
			err = c.vetReporter(user)
		}
		if why, denied := ask.Denial(err); denied {
			reason = why
			c.bar(err)
		}
	}
	return reason
}

// vetChoices judges a check's plans, and its keys if the user has only some of the domain's.
func (c *check) vetChoices(user *auth.User) error {
	if c.isStep() {
		return ask.Vet(user, c.step.command())
	}
	for _, source := range c.Sources {
		if denied, ok := errors.AsType[*auth.Denied](user.AllowPlan(source)); ok && !c.refund {
			return &ask.Error{Code: denied.Code, Text: denied.Reason}
		}
	}
	if user.SpendsInPartOf(domainPrefix(c.Key)) {
		return ask.Vet(user, appendAlone(nil, c.op(), c.Sources))
	}
	return nil
}

// vetReporter returns an error if the user has no right to make a report, whatever else is wrong with that.
func (c *check) vetReporter(user *auth.User) error {
	if c.keyIsLost {
		return nil
	}
	var err error
	if c.isStep() {
		err = ask.Vet(user, (&account.Command{Op: account.OpEnd, Path: c.step.Path, ID: []byte("any")}).Append(nil))
	} else {
		err = ask.Vet(user, appendAlone(nil, c.op(), c.Sources))
	}
	if _, denied := ask.Denial(err); !denied {
		return nil
	}
	return err
}

// domainPrefix takes a limit's key.
func domainPrefix(key []byte) []byte { return key[:bytes.IndexByte(key, ':')+1] }
