package auth

import (
	"bytes"
	"slices"
)

// TH.ONCE ids are shared by the whole cluster, so a user who could name any id
// could learn of another tenant's, or take it first. An ordinary id is therefore
// judged as a key is. An HTTP idempotency key names no prefix, so its id lies in
// a space that belongs to its user: "@http:NAME:KEY".
const personalIDs = "@http:"

// PersonalID turns an idempotency key into a TH.ONCE id of the user's own.
func (u *User) PersonalID(key string) string { return personalIDSpace(u.name) + key }

func personalIDSpace(user string) string { return personalIDs + user + ":" }

// mayUseID lets a user have another's personal id only if it may spend wherever
// that one may. An edge needs this, since it acts for its clients under its own
// name, and it gives no power over a tenant that the user did not have already.
func (r *rights) mayUseID(id []byte) bool {
	rest, personal := bytes.CutPrefix(id, []byte(personalIDs))
	if !personal {
		return r.over(id) >= Spend
	}
	if r.over(nil) >= Spend {
		return true
	}
	name, _, _ := bytes.Cut(rest, []byte(":"))
	theirs := r.others[string(name)].spendsUnder()
	beyondUs := func(prefix string) bool { return r.over([]byte(prefix)) < Spend }
	return len(theirs) > 0 && !slices.ContainsFunc(theirs, beyondUs)
}

// spendsUnder returns the prefixes under which r, which may be nil, may spend.
func (r *rights) spendsUnder() []string {
	switch {
	case r == nil:
		return nil
	case r.role < Spend:
		return r.owns
	}
	return slices.Concat(r.prefixes, r.owns)
}
