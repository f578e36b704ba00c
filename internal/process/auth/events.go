package auth

import (
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// AllowEvents narrows a query to the user's prefixes, as far as one prefix can. It fails if the user can see nothing there.
func (u *User) AllowEvents(q *events.Query) error {
	r := u.current()
	if r.over(q.Prefix) >= Read {
		return nil
	}
	own := slices.DeleteFunc(slices.Concat(r.prefixes, r.owns), func(p string) bool { return !strings.HasPrefix(p, string(q.Prefix)) })
	if len(own) == 0 {
		return u.denied("has no permissions to read the events under '%s'", string(q.Prefix))
	}
	common, last := slices.Min(own), slices.Max(own)
	for !strings.HasPrefix(last, common) {
		common = common[:len(common)-1]
	}
	q.Prefix = []byte(common)
	return nil
}

// Screen leaves only the events of keys that the user Sees. Whoever knows a hold's name can close it, so only an admin of its key is told that.
func (u *User) Screen(p *events.Page) {
	r := u.current()
	p.Events = slices.DeleteFunc(p.Events, func(e events.Numbered) bool { return r.over(e.Key) < Read })
	for i := range p.Events {
		if e := &p.Events[i]; r.over(e.Key) < Admin {
			e.Hold = nil
		}
	}
}
