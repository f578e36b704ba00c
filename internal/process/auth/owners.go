package auth

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// mayNumberFor reports whether a user may send commands in that owner's client
// sessions, and so use up its share of them.
//
// An edge passes on its Go clients' sessions under its own name. So, as with
// personal ids, a user may act for another if it has every right that the other
// has. An admin of every key may also act for users whom only the edge knows,
// and for command.Nobody, which would otherwise be a second share for everybody.
func (r *rights) mayNumberFor(owner command.Owner) bool {
	return owner == r.owner || slices.ContainsFunc(r.owners[owner], r.covers)
}

// mayLookFor is for a numbered command that any reader may send, such as a SPEND of nothing. Its owner may be a user who only reads.
func (r *rights) mayLookFor(cmd command.Command) bool {
	for op := range cmd.Ops() {
		if op.Access() != command.AccessRead {
			return false
		}
	}
	return !cmd.HasCall() && slices.ContainsFunc(r.owners[cmd.Owner()], r.mayStandFor)
}

func (r *rights) mayStandFor(other *rights) bool { return r.role >= Spend && r.hasAllOf(other) }

// covers reports whether other may write, and r may do all that it may.
func (r *rights) covers(other *rights) bool { return len(other.spendsUnder()) > 0 && r.hasAllOf(other) }

func (r *rights) hasAllOf(other *rights) bool {
	lacks := func(role Role) func(string) bool {
		return func(prefix string) bool { return r.over([]byte(prefix)) < role }
	}
	return !slices.ContainsFunc(other.prefixes, lacks(other.role)) && !slices.ContainsFunc(other.owns, lacks(Admin))
}
