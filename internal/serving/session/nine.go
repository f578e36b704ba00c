package session

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// MayHaveNine reports that some link of the cluster has told of format 9, or is to an
// edge with groups, which tells of none. Unlike Format, it does not heed a link that has yet to say.
func (c *Client) MayHaveNine() bool {
	for i := range c.links {
		if said := &c.links[i].said; said.Cluster == c.cluster && (said.Format >= format.Nine || len(said.Members) > 0) {
			return true
		}
	}
	return false
}
