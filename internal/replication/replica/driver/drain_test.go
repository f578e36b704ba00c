package driver

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAServerThatDrainsSavesABurst(t *testing.T) {
	loop, dir := poll.Start(), t.TempDir()
	defer loop.Close()
	if err := offline.Init(dir, 0, 1); err != nil {
		t.Fatal(err)
	}
	s, err := Start(Config{Peers: []string{"127.0.0.1:0"}, Dir: dir, MaxDiskBytes: 256 << 20, MaxMemoryBytes: 4 << 30, System: OS, Loop: loop})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const keyCount = 2500
	var burst submit.Pack // a megabyte of keys
	for i := range keyCount {
		burst = burst.Append(uint64(i), command.Op{Kind: command.KindSet, Key: fmt.Appendf(nil, "%400d", i), N: 1}.Append(nil))
	}
	source := s.Open(func(submit.Pack) {})
	for keys := int64(0); keys < keyCount && s.Err() == nil; keys, _ = s.Keys(t.Context()) {
		source.Submit(burst, submit.Terms{}) // again if some were refused
		time.Sleep(200 * time.Millisecond)
	}
	s.Drain(t.Context())
	if bytes := s.Status().UnsavedLogBytes; bytes > localcopy.AlwaysReplayableBytes || s.Err() != nil {
		t.Errorf("the next start must replay %d bytes: %v", bytes, s.Err())
	}
}
