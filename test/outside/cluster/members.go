package cluster

import (
	"slices"
	"strings"
)

// Machines are those that can be made voters.
var Machines = slices.Concat(Replicas, Spares)

// StartMachine gives a founder the flags that it has always had, and a spare those of a follower.
func (c *Cluster) StartMachine(id int, flags ...string) {
	if slices.Contains(Replicas, id) {
		c.StartWith(id, flags...)
		return
	}
	c.SetClock("0s", id)
	founders := strings.Join(addresses(Replicas, c.knownAs), ",")
	c.serve(id, []string{"--follow", founders, "--data", c.Data(id), "--marker-dir", c.markerDir(id)}, flags)
}

// knownAs is a founder's own entry in its --peers. After a change all peers use that one proxy, so cuts no longer work.
func (c *Cluster) knownAs(id int) string {
	if slices.Contains(Replicas, id) {
		return c.route(id, id)
	}
	return c.PeerAddress(id)
}

func (c *Cluster) members(args ...string) (output string, err error) {
	all := addresses(Machines, func(id int) string { return c.HTTP(id).Address })
	return c.Tool(append([]string{"members", "--http", strings.Join(all, ",")}, args...)...)
}

// SetVoters runs "members set". It may be called from any goroutine.
func (c *Cluster) SetVoters(ids []int) (output string, err error) {
	return c.members("set", strings.Join(addresses(ids, c.knownAs), ","))
}

// Voters returns in order those that "members" lists, or nothing while the cluster is unavailable.
func (c *Cluster) Voters() []int {
	list, err := c.members()
	list = strings.Join(strings.Fields(list), " ")
	return slices.DeleteFunc(slices.Clone(Machines), func(id int) bool { return err != nil || !strings.Contains(list, c.knownAs(id)+" replica ") })
}
