package local

import (
	"fmt"
	"path/filepath"
	"strings"
)

// Peer is a field for List.
func Peer(p *Process) string { return p.Peer }

// Join gives one address of each process, as a flag takes them.
func Join(processes []*Process, field func(*Process) string) string {
	return strings.Join(each(processes, field), ",")
}

// AddFollowers gives some voters followers, and does not start them.
func (c *Cluster) AddFollowers(voters []*Process, count int) (added []*Process, err error) {
	for range count {
		slot, err := c.ports.spareSlot()
		if err != nil {
			return nil, err
		}
		p := c.newProcess(fmt.Sprint("follower-", len(c.Followers)), slot, c.config.ServeFlags)
		p.id, p.Peer, p.Dir = len(added), c.ports.addr(innerPort, slot), filepath.Join(c.config.Dir, p.Name)
		p.args = func() []string {
			return []string{"serve", "--follow", Join(voters, Peer), "--peer-listen", p.Peer, "--data", p.Dir, "--listen", p.Addr, "--http", p.HTTP}
		}
		c.Followers, added = append(c.Followers, p), append(added, p)
	}
	return added, nil
}
