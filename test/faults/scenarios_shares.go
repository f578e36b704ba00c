package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

const (
	shareBytes = 128 << 10
	// A tenant's key counts for its name and about 60 bytes: see docs/operating/sizing.md.
	leastKeyBytes, mostKeyBytes = floodKeyBytes + 30, floodKeyBytes + 130
	// mostOfShare is what the documents allow.
	mostOfShare = shareBytes * 17 / 16
	// greedyBatches would take twice as much for each replica.
	greedyBatches = 2*replicas*mostOfShare/floodKeyBytes/floodBatch + 1
)

// batchesBeyond would take a little more than a share and its sixteenth.
func batchesBeyond(share int64) int { return int(share*17/16/floodKeyBytes/floodBatch + 1) }

func (r *round) tenantsSection() string {
	if !r.Shares {
		return ""
	}
	return fmt.Sprintf(`tenants:
  - {name: greedy, prefixes: ["greedy:"], share: %[1]dB}
  - {name: modest, prefixes: ["modest:"], share: %[1]dB}
  - {name: hostile, prefixes: [%[2]q], share: %[1]dB}
  - {name: books, prefixes: [%[3]q], share: 1MiB}
`, shareBytes, hostile.Prefix, booksPrefix)
}

// ShareScenarios play the given faults in a full store, while two tenants try to take
// more than their shares. The round needs Shares.
func ShareScenarios(faults []Scenario) (scenarios []Scenario) {
	for _, s := range faults {
		if s.Name != "flood of keys" && s.Name != "stampede" { // they need the common room
			scenarios = append(scenarios, Scenario{s.Name, inFullStore(func(r *round) { amidGreed(r, s.play) })})
		}
	}
	return scenarios
}

// UnusedShareScenarios need a round with Shares.
func UnusedShareScenarios() []Scenario {
	return []Scenario{{"a large share lies unused", unusedShare}}
}

// unusedShare lets the store fill before a tenant has made a key. The other shares are so
// small that they would fit in what a full store has to spare, even if nothing were kept for them.
func unusedShare(r *round) {
	const share = maxDiskBytes / 8
	path := filepath.Join(r.Dir, "users.yaml")
	users, err := os.ReadFile(path)
	r.must(err)
	r.fault("a share is given", share)
	r.replaceFile(path, fmt.Appendf(users, "  - {name: late, prefixes: [\"late:\"], share: %dB}\n", share))
	r.expectRoomCounted("late", 0)
	inFullStore(func(r *round) {
		troubleMinority(r)
		r.observe()
		r.mend()
		r.observeFor(0)
		r.expectRoomCounted("late", r.takeShare("late:", share))
	})(r)
}

func amidGreed(r *round, story func(*round)) {
	stop := r.startGreed()
	story(r)
	r.mend()
	r.observeFor(0)
	r.fillStore()
	modest := r.takeShare("modest:", shareBytes)
	stop()
	r.expectRoomCounted("modest", modest)

	greedy := r.forEachBatch("EXISTS", "greedy:", greedyBatches)
	if greedy*leastKeyBytes > mostOfShare {
		r.broken("a tenant stops near its share: it has %d keys of %d bytes in a share of %d", greedy, floodKeyBytes, shareBytes)
	}
	r.note("the greedy tenant has %d keys, and the modest one %d", greedy, modest)
	r.forEachBatch("DEL", "greedy:", greedyBatches)
	r.forEachBatch("DEL", "modest:", batchesBeyond(shareBytes))
	r.expectRoomCounted("modest", 0)
}

// tenantsKeys are always the same, so that they can be counted and deleted.
func tenantsKeys(prefix string, batch int) []string {
	keys := floodKeys(batch)
	for i, key := range keys {
		keys[i] = prefix + key[len(prefix):]
	}
	return keys
}

// forEachBatch sends a command on all of a tenant's keys, and sums the replies.
func (r *round) forEachBatch(name, prefix string, batches int) (sum int64) {
	for batch := range batches {
		sum += number(r.read(append([]string{name}, tenantsKeys(prefix, batch)...)...)[0])
	}
	return sum
}

// startGreed has one tenant make keys in every way and at every process, and another
// make one of the hostile attacks, until stop.
func (r *round) startGreed() (stop func()) {
	attack := hostile.Attacks[r.random.IntN(len(hostile.Attacks))]
	r.fault("greedy tenants", attack.Name)
	ctx, cancel := context.WithCancel(r.ctx)
	var greed sync.WaitGroup
	// The share is soon taken, and that should often be while the faults are in force.
	refusals, delay := make([]int, len(r.processes)), r.upTo(2*r.Hold)
	for id, p := range r.processes {
		dice := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		greed.Go(func() { time.Sleep(delay); refusals[id] = r.grab(ctx, p, dice) })
	}
	var replies replyCounts
	for _, id := range []int{r.random.IntN(replicas), edge} {
		client := attack.NewClient(rand.New(rand.NewPCG(r.random.Uint64(), 0)), spenderUser.asAttacker(), 2*len(r.processes))
		greed.Go(func() { r.attack(ctx, attacker{client, spenderUser, r.processes[id]}, &replies) })
	}
	return func() {
		cancel()
		greed.Wait()
		for _, n := range refusals {
			r.tally.Reached["a tenant was refused for its share"] += n
		}
	}
}

func (r *round) grab(ctx context.Context, p *local.Process, dice *rand.Rand) (refusals int) {
	for ; ctx.Err() == nil; time.Sleep(3 * witnessPace) {
		var commands [][]string
		for _, key := range tenantsKeys("greedy:", dice.IntN(greedyBatches))[dice.IntN(4)*floodBatch/4:][:floodBatch/4] {
			ways := [][][]string{
				{{"SET", key, "1"}},
				{{"TH.ADD", key, "1"}},
				{{"HSET", key, "f", "1"}},
				{{"TH.ONCE", fmt.Sprint("greedy:", dice.Uint64()), "100", "TH.ADD", key, "1"}},
				{{"EVAL", "return redis.call('SET', KEYS[1], 1)", "1", key}},
				transaction([]string{"INCR", key}),
			}
			commands = append(commands, ways[dice.IntN(len(ways))]...)
		}
		for _, reply := range r.ask(p, commands) {
			if strings.HasPrefix(reply, "-OOM tenant 'greedy'") {
				refusals++
			}
		}
	}
	return refusals
}

// takeShare makes keys for a tenant, a few at a time, until they get OOM.
// That must be near the end of its share. It returns how many there are.
func (r *round) takeShare(prefix string, share int64) int64 {
	const atOnce = 10
	p, full := r.processes[r.random.IntN(len(r.processes))], false
	for batch := 0; batch < batchesBeyond(share) && !full; batch++ {
		for keys := range slices.Chunk(tenantsKeys(prefix, batch), atOnce) {
			command := []string{"MSET"}
			for _, key := range keys {
				command = append(command, key, "1")
			}
			var reply string
			if !full && !r.await(func() bool { reply = r.ask(p, [][]string{command})[0]; return !passingError.MatchString(reply) }) {
				r.broken("a tenant gets its share in a full store: for %v, %s said %q", timeout, p.Name, reply)
			}
			full = full || reply != "+OK\r\n"
		}
	}
	keys := r.forEachBatch("EXISTS", prefix, batchesBeyond(share))
	if r.going() && ((keys+atOnce)*mostKeyBytes < share || keys*leastKeyBytes > share*17/16) {
		r.broken("a tenant gets its share in a full store, and little more: it got %d keys of %d bytes in a share of %d", keys, floodKeyBytes, share)
	}
	r.tally.Reached["a tenant took its share of a full store"]++
	return keys
}

// expectRoomCounted requires one figure of all replicas, however each came by its state.
func (r *round) expectRoomCounted(tenant string, keys int64) {
	var used []int64
	if !r.await(func() bool {
		used = nil
		for _, p := range r.cluster.Replicas {
			status, _ := p.Status(r.ctx)
			for _, room := range status.TenantRoom {
				if room.Name == tenant {
					used = append(used, room.UsedBytes)
				}
			}
		}
		return len(used) == replicas && slices.Min(used) == slices.Max(used) && keys*leastKeyBytes <= used[0] && used[0] <= keys*mostKeyBytes
	}) {
		r.broken("a tenant's room is counted right: the replicas say %v bytes for %d keys of %d", used, keys, floodKeyBytes)
	}
}
