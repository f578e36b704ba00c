package account

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Op says what a command does.
type Op uint8

const (
	OpCharge = Op(command.VerbCharge)
	OpBegin  = Op(command.VerbBegin)
	OpEnd    = Op(command.VerbEnd)
	OpGrant  = Op(command.VerbGrant)
	OpRefund = Op(command.VerbRefund)
	OpSet    = Op(command.VerbSet)
	OpGet    = Op(command.VerbGet)
	OpDelete = Op(command.VerbDelete)
)

// These have no customer.
const (
	OpList = OpDelete + 1 + iota
	OpSetTier
	OpGetTier
	OpListTiers
)

// Command is one request. The fields that its Op does not use are zero.
type Command struct {
	Op Op
	// Path is an account's. It is also the name of a tier, and the prefix of a listing.
	Path []byte
	// ID is a call's or a payment's. OpCharge may have none.
	ID []byte
	// Amounts are for OpCharge, OpBegin and OpEnd. They have no Requests.
	Amounts Amounts
	// Left asks OpCharge or OpBegin for the tightest limit on requests.
	Left bool
	// Again makes OpBegin count no request, even if the call has lapsed. It needs a Window.
	Again bool
	// IfOpen makes OpEnd do nothing unless the call is open.
	IfOpen bool
	// Promotion makes OpGrant give money that Expires.
	Promotion bool
	Expires   int64
	// N is the amount of a payment, or the number of a Filter.
	N      int64
	Filter Filter
	Cursor uint64
	// Change is for OpSet and OpSetTier.
	Change *Change
	// Window is for any command that changes something. It needs format 11.
	Window Window
}

// Customer is the start of the name of every record that the command writes, without its slash.
// It is nil for a listing, and for the commands on tiers.
func (c *Command) Customer() []byte {
	if c.Op >= OpList {
		return nil
	}
	customer, _, _ := bytes.Cut(c.Path, []byte("/"))
	return customer
}

// maxPrefixBytes is the longest name of a level.
const maxPrefixBytes = MaxLevels * (MaxLevelBytes + 1)

var (
	errID          = fmt.Errorf("an id has 1 to %d bytes", MaxIDBytes)
	errNotCustomer = errors.New("only a customer has money, and that is a path of one level")
	errAgain       = errors.New("AGAIN needs WITHIN")
)

func errRange(what string, least, most int64) error {
	return fmt.Errorf("%s must be a whole number from %d to %d", what, least, most)
}

func checkRange(what string, n, least, most int64) error {
	if n < least || n > most {
		return errRange(what, least, most)
	}
	return nil
}

// Validate says why a command must not be sent, whatever the state.
func (c *Command) Validate() error {
	err := c.validate(depthOf(c.Path))
	switch {
	case err != nil:
		return err
	case c.Op == OpSet && c.Change.hasMistakenDate():
		return errMistakenDate
	case c.Window.isGiven():
		return c.Window.validateFor(c.Op)
	case c.Again:
		return errAgain
	}
	return nil
}

func (c *Command) validate(depth int) error {
	switch {
	case c.isUsualRequest(depth):
		return nil
	case c.Op < OpCharge || c.Op > OpListTiers || (c.Change != nil) != (c.Op == OpSet || c.Op == OpSetTier):
		return errMalformed
	case c.Op < OpList && depth == 0:
		return errPath
	case c.Op <= OpRefund && (len(c.ID) > MaxIDBytes || len(c.ID) == 0 && c.Op != OpCharge):
		return errID
	case c.Op <= OpEnd:
		return c.validateAmounts()
	case c.Op <= OpRefund && depth > 1:
		return errNotCustomer
	case c.Op <= OpRefund:
		return c.validatePayment()
	case c.Op == OpSet && depth == 1:
		return c.Change.check(customerOptions, "a customer")
	case c.Op == OpSet:
		return c.Change.check(lowerOptions, "a level below its customer")
	case c.Op == OpList:
		return c.validateListing()
	case c.Op == OpGetTier || c.Op == OpSetTier && checkTierName(c.Path) != nil:
		return checkTierName(c.Path)
	case c.Op == OpSetTier:
		return c.Change.check(tierOptions, "a tier")
	}
	return nil
}

// isUsualRequest is a short cut. All that it accepts is valid.
func (c *Command) isUsualRequest(depth int) bool {
	return c.Op-OpCharge <= OpEnd-OpCharge && c.Change == nil && depth > 0 && uint(len(c.ID)-1) < MaxIDBytes &&
		uint64(c.Amounts.bits()) <= MaxAmount && c.Amounts[Requests] == 0
}

func (c *Command) validateAmounts() error {
	for m, n := range &c.Amounts {
		if uint64(n) > MaxAmount {
			return errRange(meterNames[m], 0, MaxAmount)
		}
	}
	if c.Amounts[Requests] != 0 {
		return errMalformed
	}
	return nil
}

func (c *Command) validatePayment() error {
	switch {
	case c.Promotion && c.Op == OpRefund || !c.Promotion && c.Expires != 0:
		return errMalformed
	case c.Expires < 0 || c.Expires > MaxDate:
		return errRange("EXPIRES", 0, MaxDate)
	case c.Op == OpGrant && !c.Promotion:
		return checkRange("the amount", c.N, -MaxAmount, MaxAmount)
	}
	return checkRange("the amount", c.N, 0, MaxAmount)
}

func (c *Command) validateListing() error {
	switch {
	case len(c.Path) > maxPrefixBytes:
		return fmt.Errorf("a prefix has at most %d bytes", maxPrefixBytes)
	case c.Filter > ListBelow:
		return errMalformed
	case c.Filter == ListSpent:
		return checkRange("SPENT", c.N, 0, 100)
	}
	return checkRange("BELOW", c.N, 0, MaxAmount)
}
