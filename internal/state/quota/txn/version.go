package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Unwatched is the time in the version of a key that has no mark. No WATCH answers it.
const Unwatched command.Time = -1

// Version is that of a key at the command's time. It changes nothing.
func (t *Txn) Version(key *table.Key) command.Version {
	var c record.Cell
	t.Fetch(&c, key)
	version := t.versionOfValue(&c)
	// A lapse changes what the key can give, with no command.
	left := int128.Int{Lo: uint64(version.Balance[0]), Hi: version.Balance[1]}.Sub(t.store.Deadlines.SumAfter(t.store.Advances.On(key.Name), c.Now))
	version.Balance = [2]int64{int64(left.Lo), left.Hi}
	return version
}

func (t *Txn) versionOfValue(c *record.Cell) command.Version {
	switch deadline := c.Deadline(); {
	case deadline <= t.store.Clock:
		return command.Version{Time: t.store.Clock}
	case c.Exists() && deadline <= c.Now:
		return command.Version{Time: c.Now}
	case c.Exists() && !c.RemembersTime():
		return command.Version{Time: Unwatched}
	case c.IsMarkedBucket():
		return command.Version{Time: command.Time(c.Amount)}
	}
	balance := c.Balance.Add(t.store.Deadlines.SumUpTo(c.Holds.Tree, c.Now))
	return command.Version{Time: c.Last, Balance: [2]int64{int64(balance.Lo), balance.Hi}}
}
