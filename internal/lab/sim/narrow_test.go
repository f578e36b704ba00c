//go:build !race

package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// sendNoise has one of the first three replicas take 8 KB that do not compress after each gap, while the story is loading.
func (s *story) sendNoise(gap time.Duration, noise *rand.ChaCha8) {
	if !s.loading {
		return
	}
	const keys = 32
	cmd := command.AppendGroup(nil, command.KindMulti, keys)
	for range keys {
		key := make([]byte, 256)
		_, _ = noise.Read(key)
		cmd = command.Op{Kind: command.KindDel, Key: key}.Append(cmd)
	}
	s.submitRaw(s.machines[s.rand.IntN(3)], []command.Command{cmd}, func([]command.Reply) {})
	s.after(gap, func() { s.sendNoise(gap, noise) })
}

// restartBehindANarrowLink has a replica down for three seconds. It returns how long that takes to be level for good, on a link
// that is half as wide again as live traffic needs. Its read-ahead is far larger than what it has missed, as by default.
func restartBehindANarrowLink(t *testing.T, gap time.Duration) (took time.Duration) {
	shape := stores["crowded"].shape(plainShape(5))
	shape.realTimeouts, shape.logBytes, shape.readAheadBytes = true, 32<<20, 32<<20
	s := newStory(shape)
	s.play(t, func() {
		m, wide := s.machines[4], &thinWay{id: 4, bytesPerSecond: math.MaxInt32}
		s.loading, s.thin = true, wide
		s.sendNoise(gap, rand.NewChaCha8([32]byte{}))
		s.runFor(time.Second)
		narrow := &thinWay{id: m.id, bytesPerSecond: wide.liveBytes * 3 / 2, fair: true, socketBytes: 4 << 20}
		m.crash()
		s.runFor(3 * time.Second)
		s.thin = narrow
		m.start()
		for began := s.now; s.now < began+16*time.Second && s.err == nil; s.runFor(50 * ms) {
			if !m.ready() || m.process.node.Fetching() {
				took = s.now - began
			}
		}
		s.thin, s.loading = nil, false
	})
	return took
}

// The link's spare third needs six seconds.
func TestARestartedReplicaCatchesUpOnceOnANarrowLink(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	knownbug.Expect(t, "K88", `^it took \d\d? s`, func() error {
		for _, gap := range []time.Duration{20 * ms, 12 * ms, 7 * ms} {
			if took := restartBehindANarrowLink(t, gap); took > 8*time.Second {
				return fmt.Errorf("it took %.0f s, with a command every %v", took.Seconds(), gap)
			}
		}
		return nil
	})
}
