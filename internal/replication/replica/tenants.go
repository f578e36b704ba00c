package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// TenantRoom is the room that a tenant's keys, holds and ids take on this replica. That
// includes those that have ended and are not reclaimed yet.
type TenantRoom struct {
	Name      string `json:"name"`
	UsedBytes int64  `json:"used_bytes"`
	// ShareBytes is zero for a tenant that uses the common room.
	ShareBytes int64 `json:"share_bytes"`
	// Refusals counts the commands that this replica has refused for the share, since the tenants last changed.
	Refusals uint64 `json:"refusals"`
}

func describeTenants(s *Status, admission *room.Admission, machine *room.Summary) {
	s.RoomForSharesBytes, s.SharesOverbooked = admission.RoomForShares(), !admission.SharesFit(machine)
	for _, t := range admission.Tenants(machine) {
		s.TenantRoom = append(s.TenantRoom, TenantRoom{t.Name, t.UsedBytes, t.ShareBytes, t.Refusals})
	}
}
