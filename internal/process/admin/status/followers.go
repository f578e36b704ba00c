package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// followersOf lists the followers that any report knows, by address. A follower's own word counts most, and then the newest.
func followersOf(answers []Answer) []replica.FollowerStatus {
	known, own := map[string]replica.FollowerStatus{}, map[string]replica.FollowerStatus{}
	for _, a := range answers {
		if a.Report == nil {
			continue
		}
		if f := a.Report.Following; f != nil {
			own[f.Address] = *f
		}
		for _, f := range a.Report.Followers {
			if other, ok := known[f.Address]; !ok || f.LagSeconds < other.LagSeconds {
				known[f.Address] = f
			}
		}
	}
	maps.Copy(known, own)
	return slices.SortedFunc(maps.Values(known), func(a, b replica.FollowerStatus) int { return cmp.Compare(a.Address, b.Address) })
}

func isFollowers(a Answer) bool { return a.Report != nil && a.Report.Role == replica.RoleFollower }

func writeFollowers(table io.Writer, followers []replica.FollowerStatus) {
	if len(followers) == 0 {
		return
	}
	fmt.Fprintln(table, "FOLLOWER\tSTATE\tLAG\tBASE")
	for _, f := range followers {
		fmt.Fprintf(table, "%s\t%s\t%.3fs\t%d\n", f.Address, cmp.Or(f.NotReady, "ready"), f.LagSeconds, f.Base)
	}
	fmt.Fprintln(table)
}
