package load

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// ReadBack reads every group, tally, long log and customer, once the load has stopped.
func (ld *Load) ReadBack() {
	ld.readGroups(cluster.Replicas, func(g *group, requests []*history.Request) { g.record = append(g.record, requests...) })
	ld.readTallies(cluster.Replicas, func(i int, reply string) { ld.judgeTally(i, reply, ld.tallies.least[i].Load(), 1, 2, 3, 6, 18, 91) })
	ld.readLogs(cluster.Replicas, ld.readLog)
	ld.readAccounts()
	ld.ledger.Of(51).Expect(ld.Insist(cluster.Replicas, "SET", "new", "1") == "OK", "there is no room for a new key, though the filler's have ended")
}

// readAll does jobs on connections to any of these processes, and repeats each until it says that it is done.
func (ld *Load) readAll(at []int, jobs int, try func(conn *talk.Conn, job int) (done bool)) {
	const workers = 16
	var gaveUp atomic.Bool
	InParallel(workers, workers, func(worker int) {
		conn := ld.cluster.RESP(Pick(at...)).Dial()
		for job := worker; job < jobs && !gaveUp.Load(); job += workers {
			if !cluster.Eventually(4*ld.cluster.Patience, func() bool {
				if conn.Broken() {
					conn = ld.cluster.RESP(Pick(at...)).Dial()
				}
				return !conn.Broken() && try(conn, job)
			}) {
				gaveUp.Store(true)
			}
		}
		conn.Close()
	})
	ld.ledger.Of(37).Expect(!gaveUp.Load(), "processes %v do not answer the last reads", at)
}

// readGroups gives each group all the requests that it took to have its reads answered.
func (ld *Load) readGroups(at []int, got func(*group, []*history.Request)) {
	tries := make([][]*history.Request, len(ld.groups.all))
	ld.readAll(at, len(tries), func(conn *talk.Conn, i int) bool {
		g := ld.groups.all[i]
		if g.abandoned {
			return true
		}
		requests := ld.readEverything(g)
		exchange(conn, [][]string{{"SELECT", g.database}}, requests)
		tries[i] = append(tries[i], requests...)
		if slices.ContainsFunc(requests, func(r *history.Request) bool { return r.OnlyReads() && r.Outcome != history.Answered }) {
			return false
		}
		got(g, tries[i])
		return true
	})
}

func (ld *Load) readTallies(at []int, got func(tally int, reply string)) {
	const each = 100
	ld.readAll(at, tallyCount/each, func(conn *talk.Conn, job int) bool {
		command := []string{"MGET"}
		for i := range each {
			command = append(command, tallyKey(job*each+i))
		}
		values := strings.Fields(conn.Do(command...))
		if len(values) != each+len("[]") {
			return false
		}
		for i := range each {
			got(job*each+i, values[1+i])
		}
		return true
	})
}

// maxUnexplained ends the judging of a wrecked cluster's groups, each of which takes long.
const maxUnexplained = 20

// Judge judges the record. It saves each group for which it finds no order in the cluster's folder.
func (ld *Load) Judge() {
	ld.Probes.judge(ld.ledger, ld.Config)
	ld.accounts.Judge(ld.cluster.Dir)
	InParallel(runtime.GOMAXPROCS(0), len(ld.groups.all), func(i int) {
		g := ld.groups.all[i]
		for _, r := range g.record {
			ld.ledger.Count(fmt.Sprintf("requests to groups, %s: %s", r.Outcome, r.Form), 1)
			if r.Form != history.Backup && r.WatchID == 0 { // a process may decline an EXEC by itself
				ld.Probes.judgeSilence(ld.ledger, r.Process, r.Sent, r.Done, !talk.IsError(r.Reply), r)
			}
			if ld.Timed && !r.Hurried {
				ld.Probes.judgeCalm(ld.ledger, r.Process, r.Sent, r.Done, r.Reply, r)
			}
		}
		if ld.ledger.Counted("groups broken") < maxUnexplained {
			ld.judgeGroup(g, ld.cluster.Path("group", i, "-", g.name, ".json"))
		}
	})
}

func (ld *Load) judgeGroup(g *group, file string) {
	finding := history.Judge(g.record, ld.Tolerance, history.Usual)
	if finding.Verdict == history.Undecided && ld.Thorough && ld.ledger.Counted("groups broken")+ld.ledger.Counted("groups undecided") == 0 {
		ld.ledger.Count("groups searched at length", 1)
		finding = history.Judge(g.record, ld.Tolerance, history.Utmost)
	}
	ld.ledger.Count("groups "+string(finding.Verdict), 1)
	promises := append([]int{7, 91}, g.promises...)
	if finding.Verdict != history.Held {
		if err := saveRecord(g.record, file); err != nil {
			file = err.Error()
		}
	}
	switch finding.Verdict {
	case history.Held:
		ld.ledger.Of(append(promises, 16, 27, 28)...).Held()
	case history.Broken:
		if finding.Promises != nil {
			promises = finding.Promises
		}
		ld.ledger.Of(promises...).Expect(false, "%s (%s)", finding.Why, file)
	}
}

func saveRecord(record []*history.Request, file string) error {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for _, r := range slices.SortedFunc(slices.Values(record), func(a, b *history.Request) int { return cmp.Compare(a.Sent, b.Sent) }) {
		if err := encoder.Encode(r); err != nil {
			return err
		}
	}
	return os.WriteFile(file, text.Bytes(), 0o600)
}

// ReadRecord reads a group that Judge has saved.
func ReadRecord(file string) (record []*history.Request, err error) {
	text, err := os.ReadFile(file)
	for decoder := json.NewDecoder(bytes.NewReader(text)); err == nil && decoder.More(); {
		record = append(record, &history.Request{})
		err = decoder.Decode(record[len(record)-1])
	}
	return record, err
}
