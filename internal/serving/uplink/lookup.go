package uplink

import (
	"context"
	"net"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// lookUp tells the router what an address stands for. It keeps trying, since a name may come back with its machine.
func (u *Uplink) lookUp(ctx context.Context, address string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return
	}
	for {
		if ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host); err == nil {
			var numeric []string
			for _, ip := range ips {
				numeric = append(numeric, net.JoinHostPort(ip.Unmap().String(), port))
			}
			u.inbox.post(func(time.Duration) { u.state.Router.HearPlace(address, numeric) })
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeouts.ReplicaDial):
		}
	}
}
