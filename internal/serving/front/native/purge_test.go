package native

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAnEdgeThatWouldPurgeEveryDatabasesBooksPurgesNone(t *testing.T) {
	c := &serverConn{Server: new(Server), version: frame.Version, user: everyone}
	numbered := func(cmd command.Command) command.Command {
		return command.AppendNumbered(nil, cmd, command.NewSessionID(1, 0), 1, 0)
	}
	item := command.AppendBulk(command.AppendArray(nil, 1), []byte("acme"))
	if err := c.vet(numbered(command.Listing{Of: command.Books}.Removal(item))); err != nil {
		t.Errorf("this release's purge gets %v", err)
	}
	err := c.vet(numbered(command.Op{Kind: command.KindDel, Flags: command.FlagBooks, Key: []byte("acme")}.Append(nil)))
	if err == nil || c.refusalFor(err).Code() != command.CodeNoPerm {
		t.Errorf("that of release 0.2 gets %v", err)
	}
}
