package route

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestInFormat8AChangeThatLeavesTheGroupsApartIsNotAcknowledged(t *testing.T) {
	w := newWorld(t, "").connect(0, 1, 2)
	overtaken := w.groups[1]
	overtaken.refuses = func(cmd command.Command) command.Reply {
		if cmd.IsRead() {
			return nil
		}
		reply := overtaken.store.Do(cmd)
		overtaken.store.Do(allow(100)) // which the others ran first
		return reply
	}
	w.await(w.submit(allow(5)), "UNKNOWN")
	overtaken.refuses = nil
	w.await(w.submit(allow(5)), "OK")
	w.expectAllowance(5)
}

func TestInFormat8AGoClientIsToldThatAGroupHasEndedItsSession(t *testing.T) {
	id := command.NewSessionID(command.Time(zero.UnixNano()), 1)
	for idle := range keys {
		w := newWorld(t, "").connect(0, 1, 2)
		w.groups[idle].refuses = func(command.Command) command.Reply {
			return command.AppendError(nil, command.CodeSessionExpired, "it has ended")
		}
		w.await(w.submit(command.AppendNumbered(nil, allow(5), id, 1, 0)), w.groups[idle].refuses(nil).String())
	}
}
