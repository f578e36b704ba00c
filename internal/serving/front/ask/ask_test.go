package ask

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var anyone = (*auth.Users)(nil).Anonymous()

func increment(key string, n int64) command.Command {
	return command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: n}.Append(nil)
}

func TestShuffledRepliesFindTheirCommands(t *testing.T) {
	var commands []command.Command
	for i := range int64(100) {
		commands = append(commands, increment(fmt.Sprint(i), i))
	}
	replies, err := Run(t.Context(), submittest.New(submittest.Options{MaxDelay: time.Millisecond}), anyone, commands...)
	if err != nil {
		t.Fatal(err)
	}
	for i := range commands {
		if replies[i].String() != fmt.Sprint(i) {
			t.Errorf("command %d got %v", i, replies[i])
		}
	}
}

func TestOneBadCommandStopsThemAll(t *testing.T) {
	backend := submittest.New(submittest.Options{})
	_, err := Run(t.Context(), backend, anyone, increment("k", 1), increment("", 1))
	if keys, _ := backend.Keys(t.Context()); err == nil || keys != 0 {
		t.Errorf("got error %v, and %d keys were written", err, keys)
	}
}

func TestGivingUpLeavesTheOutcomeUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, submittest.New(submittest.Options{MaxDelay: 1000 * time.Hour}), anyone, increment("k", 1))
	if failed, ok := err.(*Error); !ok || failed.Code != command.CodeUnknown {
		t.Errorf("got %v", err)
	}
}
