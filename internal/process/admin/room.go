package admin

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// roomSeenBy leaves out the tenants that a user may not know of, and any that the users file no longer lists.
func (s *server) roomSeenBy(user *auth.User, rooms []replica.TenantRoom) []replica.TenantRoom {
	seen := map[string]bool{}
	for _, t := range s.Users.Tenants().All() {
		seen[t.Name] = user.SeesTenant(t)
	}
	return slices.DeleteFunc(slices.Clone(rooms), func(room replica.TenantRoom) bool { return !seen[room.Name] })
}

func scrapeTenantRoom(m Scrape, rooms []replica.TenantRoom) {
	for _, room := range rooms {
		m.Gauge("tenant_used_bytes", "Room that the tenant's keys, holds and ids take, including those that have ended and are not reclaimed yet.",
			float64(room.UsedBytes), "tenant", room.Name)
		if room.ShareBytes > 0 {
			m.Gauge("tenant_share_bytes", "The tenant's share of the room, if it has one.", float64(room.ShareBytes), "tenant", room.Name)
			m.Counter("tenant_share_refusals_total", "Commands that this replica has refused for lack of room in the tenant's share.", room.Refusals, "tenant", room.Name)
		}
	}
}
