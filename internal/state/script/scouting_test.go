package script

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestScriptsWithManyHoldsOnOneKeyTakeTwoRunsTogether(t *testing.T) {
	const scripts, holds = 50, 6
	b := newBench(4 << 20)
	b.send("admin", "return redis.call('SET', KEYS[1], 100000)", "hot")
	b.step()
	for _, round := range []struct {
		call       string
		from, each int
	}{
		{"'TH.RESERVE', KEYS[2], KEYS[1] .. ':' .. i, 10, 60000", 100000, -10},
		{"'TH.SETTLE', KEYS[2], KEYS[1] .. ':' .. i, 3", 100000 - 10*holds*scripts, 7},
	} {
		var want []string
		for i := range scripts {
			b.send("ann", fmt.Sprintf("local r for i = 1, %d do r = redis.call(%s) end return r", holds, round.call), fmt.Sprint("own", i), "hot")
			want = append(want, fmt.Sprintf("[1 %d]", round.from+round.each*holds*(i+1)))
		}
		b.reads, b.replies["ann"] = 0, nil
		if b.step(); b.reads != 2 || !slices.Equal(b.replies["ann"], want) {
			t.Errorf("%s: after %d reads, the replies are %v", round.call, b.reads, b.replies["ann"])
		}
	}
}

func TestAWrongGuessCountsAgainstNoLimitAndIsNeverShown(t *testing.T) {
	b := newBench(4 << 20)
	b.send("admin", "redis.call('SET', KEYS[1], 100) return redis.call('TH.RESERVE', KEYS[1], 'open', 10, 60000)", "b")
	b.step()
	b.send("ann", `local r = redis.call('TH.SETTLE', KEYS[1], 'open', 4)
		for i = 1, 99 * (1 - r[1]) do redis.call('TH.RESERVE', KEYS[1], i, 1, 60000) end
		return r`, "b")
	b.send("ann", count, "b")
	for range 3 {
		b.step()
	}
	if want := []string{"[1 96]", "97"}; !slices.Equal(b.replies["ann"], want) || b.runner.held != (held{}) {
		t.Errorf("the replies are %v, and the runner holds %+v", b.replies["ann"], b.runner.held)
	}
}

func TestAScriptWithTooManyHoldsFailsThoughItsKeyIsBusy(t *testing.T) {
	for holds, want := range map[int]string{maxLateReads: "done", maxLateReads + 1: "ERR a script may use at most 16 holds"} {
		b := newBench(4 << 20)
		b.send("admin", "return redis.call('SET', KEYS[1], 1000)", "b")
		b.step()
		b.send("ann", fmt.Sprintf("for i = 1, %d do redis.call('TH.RESERVE', KEYS[1], i, 1, 60000) end return 'done'", holds), "b")
		commits := 0
		b.refuses = func(command.Command) bool { // the first commit meets another client's debit
			commits++
			if commits == 1 {
				apply(b.machine, command.Op{Kind: command.KindDebit, Key: []byte("b"), N: 1}.Append(nil), epoch)
			}
			return false
		}
		for range 100 {
			b.step()
		}
		if got := b.replies["ann"]; len(got) != 1 || !strings.Contains(got[0], want) || commits != 2 {
			t.Errorf("with %d holds, after %d commits, the replies are %v", holds, commits, got)
		}
	}
}
