package load

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/customers"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A backup must be the cluster at one moment between two times.
type backup struct {
	file        string
	from, to    time.Duration
	least, most *reading
	promises    []int
}

func (b *backup) allows(tally int, value int64) bool {
	return b.least[tally] <= value && value <= b.most[tally]
}

// backups keeps a few, to be restored at the end.
type backups struct {
	sync.Mutex
	kept     []*backup
	salvaged *backup
}

const backupsKept = 3

func (ld *Load) takeBackups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(6 * time.Second)):
			if !ld.lull.Load() {
				ld.BackUp(Pick(cluster.Replicas...))
			}
		}
	}
}

// BackUp takes a backup at a replica, judges its export, and says whether that replica gave one.
func (ld *Load) BackUp(id int) bool {
	b := &backup{file: ld.cluster.Path(ld.Key("backup")), from: ledger.Now(), least: read(&ld.tallies.least), promises: []int{65, 66, 67}}
	replica := ld.cluster.HTTP(id)
	heard := replica.Gag.Listen()
	if _, err := ld.cluster.Tool("backup", b.file, "--http", replica.Address); err != nil || !heard() {
		ld.ledger.Count("backups that failed", 1)
		return false
	}
	b.to, b.most = ledger.Now(), read(&ld.tallies.most)
	ld.ledger.Count("backups taken", 1)
	ld.judgeExport(b)
	ld.backups.Lock()
	defer ld.backups.Unlock()
	if ld.backups.kept = append(ld.backups.kept, b); len(ld.backups.kept) > backupsKept {
		i := rand.N(len(ld.backups.kept))
		os.Remove(ld.backups.kept[i].file)
		ld.backups.kept = slices.Delete(ld.backups.kept, i, i+1)
	}
	return true
}

// Salvage saves the state of a stopped replica. It must have the tallies of some moment so far.
func (ld *Load) Salvage(id int) {
	b := &backup{file: ld.cluster.Path(ld.Key("salvaged")), to: ledger.Now(), least: &reading{}, most: read(&ld.tallies.most), promises: []int{67, 68}}
	out, err := ld.cluster.Tool("backup", b.file, "--salvage", ld.cluster.Data(id))
	if ld.ledger.Of(68).Expect(err == nil, "the folder of replica %d, which was sound, cannot be salvaged: %s", id, out) {
		ld.backups.salvaged = b
	}
}

func (ld *Load) judgeExport(b *backup) {
	rows, err := ld.cluster.Tool("export", b.file, "--json", "--prefix", "tally:")
	right := 0
	for line := range strings.Lines(rows) {
		var row struct {
			Key   string
			Value int64
		}
		if json.Unmarshal([]byte(line), &row) == nil && b.allows(history.Int(strings.TrimPrefix(row.Key, "tally:")), row.Value) {
			right++
		}
	}
	ld.ledger.Of(65, 69).Expect(right == tallyCount, "the export of a backup from %v has %d of %d tallies right (%v)", b.from, right, tallyCount, err)
}

// RestoreBackups founds a cluster of one or three from each backup that was kept, and reads everything there.
func (ld *Load) RestoreBackups() {
	for _, b := range append(ld.backups.kept, ld.backups.salvaged) {
		if b != nil {
			ld.restore(b, cluster.Spares[:Pick(1, 3)])
		}
	}
}

func (ld *Load) restore(b *backup, members []int) {
	defer ld.cluster.Wipe(members...)
	for _, id := range members {
		out, err := ld.cluster.Format(id, members, "restore", "--whole-store", b.file)
		if !ld.ledger.Of(67).Expect(err == nil, "restore says: %s", out) {
			return
		}
		ld.cluster.StartSpare(id, members)
	}
	ld.readGroups(members, func(g *group, requests []*history.Request) {
		requests = slices.DeleteFunc(requests, func(r *history.Request) bool { return r.Outcome == history.Refused })
		if !slices.ContainsFunc(requests, func(r *history.Request) bool { return !talk.Answered(r.Reply) }) {
			moment := ld.newRequest(g, history.Backup)
			moment.Sent, moment.Done, moment.Outcome, moment.Restored = b.from, b.to, history.Answered, requests
			g.record = append(g.record, moment)
		}
	})
	ld.readTallies(members, func(i int, reply string) {
		ld.ledger.Of(b.promises...).Expect(history.IsInt(reply) && b.allows(i, int64(history.Int(reply))),
			"%s is restored as %s, and not %d to %d", tallyKey(i), reply, b.least[i], b.most[i])
	})
	ld.readLogs(members, func(conn *talk.Conn, i int) bool { return ld.readLogSince(conn, i, 0) })
	port, hangUp := customers.OverRESP(ld.cluster, false, members...)
	defer hangUp()
	ld.accounts.ReadCopy(port, 4*ld.cluster.Patience, ledger.Calendar(b.from), ledger.Calendar(b.to))
	ld.ledger.Count("backups restored", 1)
}
