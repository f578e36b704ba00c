package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// TierIn returns the name and the encoding of an id's record that is a tier, and otherwise nil.
func TierIn(id []byte, held Remembered) (name, encoded []byte) {
	key, isPlan := command.PlanOf(id)
	if name, isTier := command.TierOf(key); isPlan && isTier {
		return name, held.Contents(command.TypePlan)
	}
	return nil, nil
}
