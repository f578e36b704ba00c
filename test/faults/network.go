package faults

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/lab/proxy"
)

// network stands between the replicas, with a proxy for each ordered pair.
type network struct {
	*proxy.Network
	// via[a][b] is the address at which a finds b.
	via [replicas][]string
}

// starvedBytesPerSecond, on each link, makes a small catch-up take seconds.
const starvedBytesPerSecond = 100_000

func newNetwork(peers []string) (_ *network, err error) {
	n := &network{Network: proxy.New(proxy.Config{Processes: replicas})}
	for from := range replicas {
		n.via[from] = slices.Clone(peers)
		for _, to := range (allReplicas &^ setOf(from)).ids() {
			if n.via[from][to], err = n.Listen("127.0.0.1:0", from, to, peers[to]); err != nil {
				n.Close()
				return nil, err
			}
		}
	}
	return n, nil
}

// setCut replaces the cut that is in force. One that resets closes its connections. Otherwise their bytes wait.
func (n *network) setCut(cut links, resets bool) {
	n.Change(func(from, to int, l *proxy.Link) { l.Cut, l.Resets = cut[from].has(to), resets })
}

// starve has these replicas, and no others, get their bytes slowly.
func (n *network) starve(who set) {
	n.Change(func(_, to int, l *proxy.Link) {
		l.BytesPerSecond = 0
		if who.has(to) {
			l.BytesPerSecond = starvedBytesPerSecond
		}
	})
}
