package native

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

// maxUserPrograms is how many different programs of one user are listed. Others count as unknown.
const maxUserPrograms = 500

// Caller is a program that is connected, or several that say the same.
type Caller struct {
	User string `json:"user"`
	frame.Program
	// Connections counts each edge or client once, though it may reach one machine as a member of two groups.
	Connections int `json:"connections"`
	// Steady counts those of them that have been connected for long enough to have dialled any other member.
	Steady int `json:"steady,omitempty"`
}

// Compare orders callers by version, then by name, and then by user.
func (c Caller) Compare(other Caller) int {
	return cmp.Or(cmp.Compare(c.Version, other.Version), cmp.Compare(c.Edge, other.Edge), cmp.Compare(c.User, other.User))
}

// Roster counts each user's connections by their Program. The zero Roster is empty.
type Roster struct {
	mu     sync.Mutex
	byUser map[string]map[frame.Program]instances
}

type instances map[uint64]*visit

// visit lasts while an instance has connections.
type visit struct {
	connections int
	since       time.Time
}

func (all instances) steady() (count int) {
	for _, v := range all {
		if time.Since(v.since) >= timeouts.SteadyCaller {
			count++
		}
	}
	return count
}

func (r *Roster) add(user string, p frame.Program) (remove func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byUser == nil {
		r.byUser = map[string]map[frame.Program]instances{}
	}
	if r.byUser[user] == nil {
		r.byUser[user] = map[frame.Program]instances{}
	}
	programs, instance := r.byUser[user], p.Instance
	p.Instance = 0
	if programs[p] == nil && len(programs) >= maxUserPrograms {
		p = frame.Program{Version: frame.UnknownVersion}
	}
	if programs[p] == nil {
		programs[p] = instances{}
	}
	v := cmp.Or(programs[p][instance], &visit{since: time.Now()})
	programs[p][instance] = v
	v.connections++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if v.connections--; v.connections == 0 {
			delete(programs[p], instance)
		}
		if len(programs[p]) == 0 {
			delete(programs, p)
		}
		if len(programs) == 0 {
			delete(r.byUser, user)
		}
	}
}

// Callers lists who is connected now, in order.
func (r *Roster) Callers() (callers []Caller) {
	r.mu.Lock()
	for user, programs := range r.byUser {
		for p, all := range programs {
			callers = append(callers, Caller{user, p, len(all), all.steady()})
		}
	}
	r.mu.Unlock()
	slices.SortFunc(callers, Caller.Compare)
	return callers
}
