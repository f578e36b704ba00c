package bounds

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

func TestThePartsFitInsideTheBounds(t *testing.T) {
	for disk := int64(MinDiskBytes); disk < 1<<42; disk += disk/2 + 1 {
		for memory := int64(MinMemoryBytes); memory < 1<<42; memory += memory/2 + 1 {
			for replicas := 1; replicas <= 7; replicas += 2 {
				b, err := Plan(disk, memory, replicas)
				if err != nil {
					t.Fatal(err)
				}
				for claim, holds := range claimsAbout(b, int64(replicas)) {
					if !holds {
						t.Fatalf("%d replicas, %+v: it is false that %s", replicas, b, claim)
					}
				}
			}
		}
	}
}

func claimsAbout(b Bounds, replicas int64) map[string]bool {
	keysAndMerge := b.Machine.MaxFootprint().SnapshotBytes + b.StoreOptions().MergeBytes()
	unsettled := 2 * replicas * int64(b.LaneBytes) // an acceptor takes twice a proposer's cap
	// The test adds the parts up by itself, so that it notices one which the plan leaves out.
	memory := ProgramBytes + overseeingBytes + b.Machine.MaxFootprint().MemoryBytes + b.ChangesBytes/2*3 +
		b.FrontBytes + b.ReplyReserveBytes + b.TenantBytes + int64(b.QueueBytes) + 3*int64(b.LookupBytes()) +
		replicas*int64(b.PeerQueueBytes) + 2*unsettled + 2*int64(b.ReadAheadBytes)
	leastDisk, _ := Plan(MinDiskBytes, b.MemoryBytes, int(replicas))
	return map[string]bool{
		"more disk leaves the keys as much memory":              b.Machine.Room().MemoryBytes >= leastDisk.Machine.Room().MemoryBytes,
		"the state and the log fit on the disk":                 b.StateBytes+b.LogBytes < b.DiskBytes,
		"the largest delta fits beside the most keys":           keysAndMerge+b.ChangesBytes/2*3 < b.StateBytes,
		"the keys keep room for what all lanes have unsettled":  replicas*int64(b.LaneChangeBytes(int(replicas))) <= b.Machine.UnsettledBytes,
		"the parts fit in memory":                               max(memory, b.peakMemoryBytes(replicas)) <= b.MemoryBytes,
		"the keys have a third of it":                           b.Machine.MaxMemoryBytes >= b.MemoryBytes/3,
		"the reserve holds all lanes, logged and then restated": 2*unsettled <= b.LogBytes-b.MaxUnsavedLogBytes(),
		"the log is many files of whole pages":                  b.LogFileBytes > 0 && b.LogFileBytes%(4*kib) == 0 && b.LogBytes >= 32*b.LogFileBytes,
		"there is room for keys":                                b.Machine.Capacity(32) > 10_000,
		"the read-ahead holds many pieces":                      b.ReadAheadBytes >= 8*b.PieceBytes,
		"a piece of a transfer fits in a peer's queue":          b.PieceBytes <= b.PeerQueueBytes,
	}
}

func TestTheHeapGivesUpWhatLanesCanTake(t *testing.T) {
	for memory := int64(MinMemoryBytes); memory < 1<<42; memory += memory/2 + 1 {
		b, _ := Plan(4<<30, memory, 5)
		for lanes := range b.Machine.LanesThatFit() + 1 {
			b.Machine.Lanes = lanes
			if sum := ProgramBytes/2 + b.HeapBytes() + b.Machine.MaxMemoryBytes + b.Machine.LanesBytes(lanes); sum > memory {
				t.Errorf("with %d lanes a bound of %d bytes can be passed by %d", lanes, memory, sum-memory)
			}
		}
	}
}

func TestThePartsFitBesideTheLanes(t *testing.T) {
	b, _ := Plan(4<<30, 4<<30, 5)
	knownbug.Expect(t, "K210", `passed by \d\d MiB`, func() error {
		if over := b.peakMemoryBytes(5) + b.Machine.LanesBytes(9) - b.MemoryBytes; over > 0 {
			return fmt.Errorf("the bound can be passed by %d MiB", over/mib)
		}
		return nil
	})
}

func TestTheReserveForLongRepliesIsInsideTheBound(t *testing.T) {
	for memory := int64(MinMemoryBytes); memory < 1<<42; memory += memory/2 + 1 {
		b, _ := Plan(4<<30, memory, 5)
		front := b.FrontBytes + resp.ReserveBytes(b.FrontBytes/5) // the buffers have a fifth
		b.FrontBytes, b.ReplyReserveBytes = 0, 0
		if peak := b.peakMemoryBytes(5) + front; peak > memory {
			t.Errorf("a bound of %d bytes can be passed by %d", memory, peak-memory)
		}
	}
}

func TestFourGiBHoldTwentyTwoMillionLongKeys(t *testing.T) {
	b, err := Plan(4<<30, 4<<30, 5)
	if keys := b.Machine.Capacity(64); err != nil || keys < 22_000_000 {
		t.Errorf("room for %d keys, %v", keys, err)
	}
}

func TestOnlyWhatIsAliveCountsAgainstAStart(t *testing.T) {
	const now = command.Time(1_800_000_000 * time.Second)
	b := Bounds{Machine: quota.Config{Chunks: 4, MaxMemoryBytes: 64 * kib, MaxSnapshotBytes: 1 * mib}}
	m := quota.NewMachine(b.Machine)
	for i := range 2000 {
		m.Apply([]command.Command{command.Op{Kind: command.KindSet, Key: fmt.Append(nil, i), TTLMs: 1}.Append(nil)}, now, nil)
	}
	if err := b.Hold(m); err == nil || !strings.Contains(err.Error(), "--max-memory") {
		t.Errorf("with too many keys a start gives %v", err)
	}
	m.Barrier(now + command.Time(time.Second))
	if err := b.Hold(m); err != nil {
		t.Errorf("once they have ended it gives %v", err)
	}
}

func TestABoundThatCannotWorkIsRefusedByName(t *testing.T) {
	for flag, bounds := range map[string][2]int64{
		"--max-disk":   {MinDiskBytes - 1, MinMemoryBytes},
		"--max-memory": {MinDiskBytes, MinMemoryBytes - 1},
	} {
		if _, err := Plan(bounds[0], bounds[1], 5); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("too small a %s gives %v", flag, err)
		}
	}
}

// A command that did not would be refused.
func TestTheLargestCommandFitsALaneUnderTheLeastBounds(t *testing.T) {
	const replicas = 5
	b, err := Plan(MinDiskBytes, MinMemoryBytes, replicas)
	if err != nil {
		t.Fatal(err)
	}
	largest := command.AppendGroup(nil, command.KindMSet, command.MaxOps)
	for i := range command.MaxOps {
		largest = command.Op{Kind: command.KindSet, Key: fmt.Appendf(nil, "%050d", i), N: 1}.Append(largest)
	}
	if err := largest.Validate(); err != nil {
		t.Fatal(err)
	}
	if bytes, lane := max(price.MaxChangeBytes(largest.Decoded()), price.MaxAddedBytes(largest.Decoded())), b.LaneChangeBytes(replicas); bytes > lane || b.LaneAddedBytes != lane {
		t.Errorf("one command may add %d bytes, and its lane has room for %d", bytes, lane)
	}
}

func TestALargeReplicaWorksOutWhatASmallOnesLanesMayAdd(t *testing.T) {
	large, _ := Plan(64<<30, 64<<30, 5)
	for _, diskBytes := range []int64{MinDiskBytes, 33*mib + 5, 900 * mib, 4 << 30, 64 << 30} {
		for _, memoryBytes := range []int64{MinMemoryBytes, 200*mib + 5, 1 << 30, 4 << 30, 64 << 30} {
			small, _ := Plan(diskBytes, memoryBytes, 5)
			if got, want := large.LaneAddedBytesWithin(small.Machine.Room(), 5), small.LaneAddedBytes; got > want || got < want/100*95 {
				t.Errorf("for %d of disk and %d of memory it allows %d, and not %d", diskBytes, memoryBytes, got, want)
			}
		}
	}
}

// A start refuses only bounds that were lowered. The worst is a full store, and a group that also has a restatement.
func TestNoBoundsRefuseTheLogThatTheyWrote(t *testing.T) {
	for _, replicas := range []int{1, 3, 5, 7} {
		for diskBytes := int64(MinDiskBytes); diskBytes < 1<<42; diskBytes += diskBytes / 2 {
			for memoryBytes := int64(MinMemoryBytes); memoryBytes < 1<<40; memoryBytes += memoryBytes / 4 {
				b, _ := Plan(diskBytes, memoryBytes, replicas)
				unsettled := 2 * replicas * b.LaneBytes
				group, room := b.GroupBytes(replicas)+unsettled+b.PieceBytes, b.ReplayBytes(b.Machine.MaxFootprint(), replicas)
				if group > room || int64(unsettled) > b.LogBytes/4 {
					t.Fatalf("%d replicas with %d of disk and %d of memory may write %d bytes at once, and replay %d", replicas, diskBytes, memoryBytes, group, room)
				}
			}
		}
	}
}

func TestAVoterThatIsLeftOutCanFollowOthersWithItsFlags(t *testing.T) {
	for memory := int64(MinMemoryBytes); memory < 64<<30; memory += memory / 16 {
		successor, _ := PlanFollower(4<<30, memory)
		for replicas := 1; replicas <= 7; replicas += 2 {
			retired, _ := Plan(4<<30, memory, replicas)
			if admitted := successor.RoomIn(1); admitted.AtMost(retired.Machine.Room()) != admitted {
				t.Errorf("with %d bytes, one of %d has room for %v and needs %v", memory, replicas, retired.Machine.Room(), admitted)
			}
		}
	}
}
