package propose

import (
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Conflicts tells the protocol which of the store's commands conflict. It is for one goroutine.
type Conflicts struct {
	decoded command.Decoded
	planID  []byte
}

var modes = [...]paxos.Mode{command.ModeRead: paxos.Read, command.ModeAdd: paxos.Add, command.ModeWrite: paxos.Write}

// Describe weighs a command by the most that it could add to the changes.
func (q *Conflicts) Describe(cmd []byte, keys *paxos.Keys) (weight int, err error) {
	if command.Command(cmd).Kind() == command.KindClaims {
		return describeClaims(cmd, keys)
	} else if command.Command(cmd).Kind() == command.KindResizeFeed {
		keys.Use(cmd[:1], paxos.Write)
		_, err = command.Command(cmd).FeedBytes()
		return 0, err
	}
	if err := q.decoded.DecodeForLog(claim.Bare(cmd)); err != nil {
		return 0, err
	}
	return q.describe(&q.decoded, keys), nil
}

// Add puts a command that has already been decoded for the log in a batch, and returns its weight.
// What was decoded is the command without its claim.
func (q *Conflicts) Add(batch *paxos.BatchBuilder, cmd command.Command, bare *command.Decoded) (weight int) {
	weight = q.describe(bare, batch.Keys())
	batch.AddDescribed(cmd, weight)
	return weight
}

func (q *Conflicts) describe(d *command.Decoded, keys *paxos.Keys) (weight int) {
	q.useKeys(d, keys)
	return price.MaxChangeBytes(d)
}

func (q *Conflicts) useKeys(d *command.Decoded, keys *paxos.Keys) {
	for i := range d.Parts {
		if part := &d.Parts[i]; !part.Kind.IsGroup() {
			keys.Use(part.Key, modes[d.Mode])
			if part.Flags.Any(command.FlagPlan) || part.Kind == command.KindPlan || part.Kind == command.KindAccount {
				q.usePlans(&part.Op, keys)
			}
		}
	}
	n := &d.Numbering
	if d.HasSlot() {
		keys.UseNumber(n.Session[:], n.Number, paxos.Write)
	}
	for distance := range d.Predecessors.Distances {
		keys.UseNumber(n.Session[:], n.Number-distance, paxos.Read)
	}
}

func (q *Conflicts) usePlans(op *command.Op, keys *paxos.Keys) {
	for name, mode := range op.Plans {
		q.planID = command.AppendPlanID(q.planID[:0], name)
		keys.Use(q.planID, modes[mode])
	}
}

func describeClaims(list command.Command, keys *paxos.Keys) (weight int, err error) {
	if _, err := claim.ReadList(list); err != nil {
		return 0, err
	}
	keys.Use(claim.ConflictKey(list), paxos.Write)
	return price.ClaimsBytes(list), nil
}

// NewDecoder returns what ParseFrame needs, for a Node with the given HashKey.
func NewDecoder(hashKey keyed.Key) *paxos.Decoder {
	return &paxos.Decoder{Commands: new(Conflicts), HashKey: hashKey}
}
