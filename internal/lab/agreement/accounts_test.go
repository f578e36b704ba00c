//go:build !race

package agreement

import (
	"cmp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/lab/anylanes"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestReplicasAgreeOnAccounts(t *testing.T) {
	count := uint64(longHistories / 5)
	if testing.Short() {
		count = shortHistories / 4
	}
	before := ranAhead.Load()
	followMany(t, cmp.Or(*histories, count), newWorldOfAccounts)
	requireLanesRan(t, before)
}

// ranAhead counts the commands that lanes have been given, in all tests.
var ranAhead atomic.Int64

func newCrew(seed uint64) *anylanes.Crew {
	return anylanes.New(seed, func(commands int) { ranAhead.Add(int64(commands)) })
}

func requireLanesRan(t *testing.T, before int64) {
	commands := ranAhead.Load() - before
	t.Logf("%d commands ran ahead in lanes", commands)
	if commands == 0 && *histories == 0 {
		t.Error("so this proves nothing about lanes")
	}
}

func newWorldOfAccounts(seed uint64, t *tools) *world {
	w := newWorld(seed, t)
	w.original.Close()
	w.useAccounts(seed)
	w.crew = newCrew(seed)
	w.original = w.newMachine(w.config, w.inForce)
	return w
}

// useAccounts puts most of a world's commands on those. Its time may go in hours, so that unset levels end too.
func (w *world) useAccounts(seed uint64) {
	w.inForce.format, w.accounts = w.newest, accountcheck.NewGenerator(seed, accountcheck.Wild)
	w.unitMs = among[int64](w, 1, 300, 1500, 1500, 4000, 5*hourMs)
	w.config.SessionHorizon = time.Duration(60*w.unitMs) * time.Millisecond
}

// onAccounts is a command on an account or a tier, or the purge of a record that the original lists.
func (w *world) onAccounts() command.Command {
	for {
		c, err := accounttest.Parse(w.accounts.Next()...)
		if err == nil && c.Op != account.OpList {
			return c.Append(nil)
		}
		l := command.Listing{Of: among(w, command.AccountIDs, command.AccountLevels, command.AccountCustomers), Count: 100}
		if _, items := w.original.Browser.List(l, 0); len(items) > 0 && w.IntN(3) == 0 {
			return l.Removal(among(w, items...))
		}
	}
}
