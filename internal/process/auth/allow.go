package auth

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Denied says why a user may not run a command.
type Denied struct {
	// Code is command.CodeNoAuth if there is no valid credential, and otherwise
	// command.CodeNoPerm.
	Code command.Code
	// Reason leaves out the code's prefix.
	Reason string
}

// Error is the whole line that a Redis client sees.
func (d *Denied) Error() string { return d.Code.String() + " " + d.Reason }

// Allow returns nil if the user may run the command, which must be valid, and
// otherwise a *Denied. It judges the encoded command, op by op, so it does not
// matter which protocol, alias or wrapper a client used to say it.
//
// What a script will do cannot be known here. So Allow changes a call in place,
// lowering the rights that it carries to the user's, and its runner holds it to those.
func (u *User) Allow(cmd command.Command) error {
	r := u.current()
	switch {
	case r.role == none:
		return &Denied{command.CodeNoAuth, "Authentication required."}
	case r.over(nil) == Admin:
		return nil
	case cmd.Kind() == command.KindNumbered && !r.mayNumberFor(cmd.Owner()) && !r.mayLookFor(cmd):
		return u.denied(command.TextForeignSession)
	}
	if op, single := cmd.Op(); single {
		return u.allowOp(r, &op, cmd)
	}
	for op := range cmd.Ops() {
		if err := u.allowOp(r, &op, cmd); err != nil {
			return err
		}
	}
	if cmd.HasCall() {
		if r.wouldUnnumber(cmd) {
			return u.denied("has no permissions to write any key of a script that may write")
		}
		cmd.Calls().Restrict(r.actFor, r.accessTo)
		cmd.Calls().Retrail(r.extendTrail)
	}
	if cmd.IsRelease() {
		return nil // a key's admin may take back its holds, whoever has named them
	}
	return u.allowIDs(r, cmd)
}

// wouldUnnumber reports a numbered write that the user's rights would make a read. A read is not known to its
// session, so its reply would pass for the outcome, while another copy may run where the user has other rights.
func (r *rights) wouldUnnumber(cmd command.Command) bool {
	if cmd.Kind() != command.KindNumbered || cmd.IsRead() {
		return false
	}
	lowered := slices.Clone(cmd) // a command that is denied stays as it was
	lowered.Calls().Restrict(r.actFor, r.accessTo)
	return lowered.IsRead()
}

// ActFor returns the owner in whose turns the user's commands run, if it claims to send them for that one.
// Unlike a session, a read may also be that of a user who only reads.
func (u *User) ActFor(claimed command.Owner) command.Owner {
	r := u.current()
	if u.IsAdmin() || slices.ContainsFunc(r.owners[claimed], r.mayStandFor) {
		return claimed
	}
	if payer := r.actFor(claimed); payer != claimed {
		return payer.For(claimed)
	}
	return claimed
}

// actFor returns the owner in whose turns a call runs.
func (r *rights) actFor(claimed command.Owner) command.Owner {
	if r.mayNumberFor(claimed) {
		return claimed
	}
	return r.owner
}

// extendTrail adds the user to a call's trail. A client can choose the trail that it sends, and
// knows the key, but could only guess at one that turns into another user's.
func (r *rights) extendTrail(trail uint64) uint64 {
	return r.trailKey.Sum(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), trail))
}

// accessTo is for a key that may at least be read.
func (r *rights) accessTo(key []byte) command.Access {
	return command.Access(max(slices.Index(roleFor[:], r.over(key)), 0))
}

// AllowEverywhere is Allow for a command that cannot be limited to a prefix.
func (u *User) AllowEverywhere(cmd string) error {
	if !u.IsAdmin() {
		return u.denied("has no permissions to run the '%s' command: it needs an admin of every key", cmd)
	}
	return nil
}

// AllowListing is Allow for listing or purging the TH.ONCE ids, the holds or the plans under a prefix.
// Whoever knows their names can use them, so it is for admins.
func (u *User) AllowListing(prefix []byte) error {
	if u.current().over(prefix) < Admin {
		return u.denied("has no permissions to list ids or holds, plans or books under '%s': that needs the admin role there", string(prefix))
	}
	return nil
}

// AllowBooks is Allow for reading the books of the keys under a prefix.
func (u *User) AllowBooks(prefix []byte) error {
	if u.current().over(prefix) < Read {
		return u.denied("has no permissions to read the books under '%s'", string(prefix))
	}
	return nil
}

var roleFor = [...]Role{command.AccessRead: Read, command.AccessSpend: Spend, command.AccessAdmin: Admin}

func (u *User) allowOp(r *rights, op *command.Op, whole command.Command) error {
	if op.Kind == command.KindAccount {
		return u.allowOnAccount(r, op)
	} else if op.IsOnTier() {
		return u.allowOnTier(op)
	}
	has, needs := r.over(op.Key), roleFor[op.Access()]
	switch {
	case op.Kind == command.KindPlan && needs == Admin: // a plan may serve any key
		return u.AllowEverywhere(op.Kind.String())
	case op.CopiesPlan() && r.plans.names.Lacks(op.Key) == nil: // its router compares the groups' copies before it spends
	case has == none:
		_, name := command.SplitKey(op.Key)
		return u.denied("has no permissions to access the '%s' key", string(name))
	case has < needs:
		_, inner, _ := whole.Numbering()
		return u.denied("has no permissions to run the '%v' command: this use of it needs the %v role", cmp.Or(inner.JointKind(), op.Kind), needs)
	case needs == Spend && op.UsesBooks():
		return u.allowPlan(r, command.Source{Key: op.Key, Plan: op.Facts})
	}
	return nil
}

func (u *User) allowIDs(r *rights, cmd command.Command) error {
	var space [8]command.Touch
	for _, touch := range cmd.Touches(space[:0]) {
		if touch.Once && !r.mayUseID(touch.Key) {
			return u.denied("has no permissions to use the id '%s': it must start with a prefix under which the user may spend, or belong to a user who may spend nowhere else", string(touch.Key))
		}
	}
	return nil
}

func (u *User) denied(format string, args ...any) error {
	return &Denied{command.CodeNoPerm, "User " + u.name + " " + fmt.Sprintf(format, args...)}
}
