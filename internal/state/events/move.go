package events

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// MoveTimes returns the value of a valid record with every time in it moved, for a restore. It does not change the old value.
func MoveTimes(name, value []byte, move func(command.Time) command.Time) ([]byte, error) {
	switch name[0] {
	case recordHead:
		return value, nil
	case recordPage:
		return moveEvents(value, move), nil
	case recordWaiting:
		var e Event
		identity := name[1:]
		e.readWaiting(slices.Concat(identity, value))
		e.Time = move(e.Time)
		return e.appendWaiting(nil)[len(identity):], nil
	case recordDrained:
		at, size := binary.Varint(value)
		return append(binary.AppendVarint(nil, int64(move(command.Time(at)))), value[size:]...), nil
	}
	return nil, fmt.Errorf("cannot move the times of a feed's record of kind %d", name[0])
}

func moveEvents(encoded []byte, move func(command.Time) command.Time) (moved []byte) {
	var e Event
	for r := command.NewReader(encoded); !r.Done() && e.read(&r); {
		e.Time = move(e.Time)
		moved = e.Append(moved)
	}
	return moved
}
