package auth

import (
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A user's prefixes are matched against an account's path and a slash, so acme/ covers acme and not acme2.
// Accounts are in no database, so unlike a key's, the start of a path never marks one.

// maxNameBytes is that of the longest path, with its slash.
const maxNameBytes = account.MaxLevels * (account.MaxLevelBytes + 1)

func (u *User) allowOnAccount(r *rights, op *command.Op) error {
	var space [maxNameBytes]byte
	name := op.AppendAccountName(space[:0])
	switch has, needs := r.overName(name), roleFor[op.Access()]; {
	case has == none:
		return u.denied("has no permissions to access the '%s' account", string(name[:len(name)-1]))
	case has < needs:
		return u.denied("has no permissions to run the '%v' command: this use of it needs the %v role", op.Verb(), needs)
	}
	return nil
}

// allowOnTier lets anybody read one, since it may be in force for any account.
func (u *User) allowOnTier(op *command.Op) error {
	if op.Access() == command.AccessRead {
		return nil
	}
	return u.AllowEverywhere("th.tier")
}

// AllowList is Allow for a listing. The items of one that it allows must pass through ScreenList.
func (u *User) AllowList(l command.Listing) error {
	switch {
	case l.Of == command.Books:
		return u.AllowBooks(l.Prefix)
	case !l.Of.IsOfAccounts():
		return u.AllowListing(l.Prefix)
	case l.Of >= command.AccountIDs && u.current().overName(l.Prefix) < Admin:
		return u.denied("has no permissions to purge the accounts under '%s': that needs the admin role there", string(l.Prefix))
	}
	overlaps := func(own string) bool {
		return strings.HasPrefix(own, string(l.Prefix)) || strings.HasPrefix(string(l.Prefix), own)
	}
	if !slices.ContainsFunc(u.SeenPrefixes(), overlaps) {
		return u.denied("has no permissions to list the accounts under '%s'", string(l.Prefix))
	}
	return nil
}

// ScreenList drops, in place, the accounts that the user may not see.
func (u *User) ScreenList(l command.Listing, items [][]byte) [][]byte {
	r := u.current()
	if !l.Of.IsOfAccounts() || r.overName(l.Prefix) >= Read {
		return items
	}
	return slices.DeleteFunc(items, func(item []byte) bool {
		return r.overName(append(slices.Clip(command.ListedName(item)), '/')) < Read
	})
}
