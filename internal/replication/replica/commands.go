package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// quotaCommands tells the protocol which of the store's commands conflict. It is for one goroutine.
type quotaCommands struct {
	touches []command.Touch
	slot    []byte
}

var modes = [...]paxos.Mode{command.ModeRead: paxos.Read, command.ModeAdd: paxos.Add, command.ModeWrite: paxos.Write}

// Describe weighs a command by the most that it could add to the changes.
func (q *quotaCommands) Describe(cmd []byte, keys *paxos.Keys) (weight int, err error) {
	if command.Command(cmd).Kind() == command.KindClaims {
		return describeClaims(cmd, keys)
	}
	cmd = claim.Bare(cmd)
	if q.touches, err = command.Command(cmd).ValidTouches(q.touches[:0]); err != nil {
		return 0, err
	}
	for _, t := range q.touches {
		keys.Use(t.Key, modes[t.Mode])
	}
	if slot := command.Command(cmd).Slot(); slot != nil {
		keys.Use(slot, paxos.Write)
	}
	if command.Command(cmd).IsChained() {
		q.usePredecessors(cmd, keys)
	}
	return quota.MaxChangeBytes(cmd), nil
}

func (q *quotaCommands) usePredecessors(chained command.Command, keys *paxos.Keys) {
	n, _, _ := chained.Numbering()
	for number := range chained.Predecessors {
		q.slot = command.AppendSlot(q.slot[:0], n.Session, number)
		keys.Use(q.slot, paxos.Read)
	}
}

func describeClaims(list command.Command, keys *paxos.Keys) (weight int, err error) {
	if _, err := claim.ReadList(list); err != nil {
		return 0, err
	}
	keys.Use(claim.ConflictKey(list), paxos.Write)
	return quota.ClaimsBytes(list), nil
}

// NewDecoder returns what ParseFrame needs, for a Node with the given HashKey.
func NewDecoder(hashKey keyed.Key) *paxos.Decoder {
	return &paxos.Decoder{Commands: new(quotaCommands), HashKey: hashKey}
}
