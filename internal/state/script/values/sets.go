package values

import "bytes"

func sadd(c *call) error {
	var edits []edit
	for _, member := range distinct(c.entries.Find(c.args...)) {
		if !member.Exists() {
			edits = append(edits, insertion(c.entries.Len(), member.Entry))
		}
	}
	c.count(len(edits))
	return c.edit(edits...)
}

func smismember(c *call) error {
	c.array(len(c.args))
	for _, member := range c.entries.Find(c.args...) {
		c.count(oneIf(member.Exists()))
	}
	return nil
}

func smove(c *call) error {
	if err := c.open(Set); err != nil || !c.exists() {
		c.count(0)
		return err
	}
	target := &call{ks: c.ks, key: c.args[0], args: c.args[1:]}
	if err := target.open(Set); err != nil {
		return err
	}
	defer target.close()
	member := c.find(c.args[1])
	if c.count(oneIf(member.Exists())); !member.Exists() || bytes.Equal(c.key, target.key) {
		return nil
	}
	if err := sadd(target); err != nil {
		return err
	}
	return c.edit(removal(member.Rank))
}
