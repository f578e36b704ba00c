package workload

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Sample is what a replica's INFO said at one moment.
type Sample struct {
	UnixMs  int64  `json:"unix_ms"`
	Replica string `json:"replica"`
	State
	Fast      int64 `json:"fast"`
	Classic   int64 `json:"classic"`
	DiskBytes int64 `json:"disk_bytes"`
}

// State is the part of a Sample whose every change is kept.
type State struct {
	// Role is empty if the replica did not answer.
	Role             string `json:"role,omitempty"`
	Coordinator      bool   `json:"coordinator,omitempty"`
	CheckpointActive bool   `json:"checkpoint_active,omitempty"`
	CheckpointID     int64  `json:"checkpoint_id,omitempty"`
	CheckpointDigest string `json:"checkpoint_digest,omitempty"`
	// Slots are those of the replica's group, in a store that has groups.
	Slots string `json:"slots,omitempty"`
}

const watchEvery = 50 * time.Millisecond

// watch follows the replicas until stop is called.
func (r *run) watch(ctx context.Context) (stop func() []Sample) {
	ctx, cancel := context.WithCancel(ctx)
	samples := make([][]Sample, len(r.Watch))
	var watchers sync.WaitGroup
	for i, address := range r.Watch {
		watchers.Go(func() { samples[i] = r.follow(ctx, address) })
	}
	return func() []Sample {
		cancel()
		watchers.Wait()
		return slices.Concat(samples...)
	}
}

func (r *run) follow(ctx context.Context, address string) (kept []Sample) {
	var c *Client
	for last := false; !last; time.Sleep(watchEvery) {
		last = ctx.Err() != nil
		s := Sample{UnixMs: r.now() / 1e6, Replica: address}
		if c == nil {
			c, _ = r.open(context.WithoutCancel(ctx), address)
		}
		if c != nil {
			err := c.ask(time.Second, "INFO")
			if err == nil {
				s.parse(string(c.frame.text))
			}
			if err != nil || last {
				c.Close()
				c = nil
			}
		}
		if n := len(kept); n == 0 || last || s.State != kept[n-1].State || s.UnixMs >= kept[n-1].UnixMs+500 || s.DiskBytes < kept[n-1].DiskBytes {
			kept = append(kept, s)
		} else {
			kept[n-1].DiskBytes = s.DiskBytes // so that no peak is missed
		}
	}
	return kept
}

func (s *Sample) parse(info string) {
	fields := map[string]string{}
	for line := range strings.Lines(info) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(fields[name], 10, 64)
		return n
	}
	s.State = State{fields["role"], number("coordinator") == 1, number("checkpoint_active") == 1, number("checkpoint_id"), fields["checkpoint_digest"], fields["slots"]}
	s.Fast, s.Classic, s.DiskBytes = number("commands_fast"), number("commands_classic"), number("disk_bytes")
}
