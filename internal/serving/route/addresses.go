package route

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Groups reads a list of addresses in which a slash ends each group but the last,
// as in "a,b,c/d,e,f". The list may have been split at its commas.
func Groups(addresses []string) (groups [][]string, err error) {
	for group := range strings.SplitSeq(strings.Join(addresses, ","), "/") {
		members := strings.FieldsFunc(group, func(r rune) bool { return r == ',' || r == ' ' })
		if len(members) == 0 {
			return nil, fmt.Errorf("give addresses as host:port, with commas between replicas and a slash between groups, not %q", strings.Join(addresses, ","))
		}
		groups = append(groups, members)
	}
	if len(groups) > slot.MaxGroups {
		return nil, fmt.Errorf("a store has at most %d groups, not %d", slot.MaxGroups, len(groups))
	}
	return groups, nil
}

// Name is how errors speak of the group at some addresses.
func Name(addresses []string) string { return "the group at " + addresses[0] }

// NameAtEdges is the cluster's name under which edges answer for a store with groups.
func NameAtEdges(s slot.Store) uint64 { return cmp.Or(s.Origin, xxh3.HashString(s.Name)|1) }
