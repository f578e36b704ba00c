package episodes

import (
	"os"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// These are mistakes in which an operator takes one machine, folder or file for another.
var mixups = []Episode{
	{"mixup-twin", twin}, {"mixup-of-disks", swappedDisks}, {"mixup-of-addresses", crossedAddresses}, {"mixup-of-sizes", wrongSize},
	{"mixup-of-old-files", oldFiles}, {"mixup-of-a-peers-files", aPeersFiles}, {"mixup-tools-on-a-live-folder", toolsOnALiveFolder},
	{"mixup-vouch-for-a-minority", vouchForAMinority}, {"mixup-vouch-for-a-bad-disk", vouchForABadDisk},
	{"mixup-of-backups", differentBackups}, {"mixup-damaged-backup", damagedBackup}, {"mixup-named-cluster", namedCluster},
}

// twin starts a replacement while the old process runs, perhaps where the others cannot hear that one.
func twin(s *Stage) {
	old, double := s.r[0], cluster.Spares[2]
	s.Suspect(old, true)
	s.Suspect(double, true)
	peers := make([]string, len(replicas))
	for id := range peers {
		peers[id] = s.PeerAddress(id)
	}
	if s.coin() {
		s.Cut([]int{old}, s.r[1+s.dice.IntN(2):])
	}
	s.StartAs(double, old, peers)
	for range 4 {
		s.witness(s.r[2:], 7, 98).question(time.Second, double, old)
	}
	s.mend()
	s.mustServe(98, 2*time.Second, s.r[1:]...)
	w := s.witness(s.r[1:], 2, 98)
	s.Wipe(double, old) // the old process has retired its folder, if it has heard of the other
	s.Suspect(old, false)
	s.Suspect(double, false)
	w.mustSurvive()
}

func swappedDisks(s *Stage) {
	w, pair := s.witness(replicas, 2, 70), s.r[:2]
	s.SwapDisks(pair[0], pair[1])
	s.Reboot(pair[:s.few]...)
	for _, id := range pair {
		before := s.Fingerprint(id)
		s.Suspect(id, true)
		s.Start(id)
		s.mustHide(time.Second, s.r[2:])
		s.Kill(id)
		s.Suspect(id, false)
		s.ledger.Of(70).Expect(s.Fingerprint(id) == before, "replica %d has changed another's folder", id)
	}
	s.SwapDisks(pair[0], pair[1])
	w.mustSurvive()
}

// crossedAddresses lets a replica reach one peer under the names of others too. The two are still no majority.
func crossedAddresses(s *Stage) {
	victim, peer, routes := s.r[0], s.r[1], s.Routes(s.r[0])
	if s.coin() {
		routes[peer], routes[s.r[2]] = routes[s.r[2]], routes[peer]
	} else {
		routes[s.r[2]], routes[s.r[3]] = s.PeerAddress(peer), s.Routes(s.r[4])[peer]
	}
	s.Kill(victim)
	s.Suspect(victim, true)
	s.StartAs(victim, victim, routes)
	s.mustServe(35, time.Second, s.r[1:]...)
	s.Kill(s.r[2:]...)
	s.silent(9, s.r[:2], func() { time.Sleep(2 * time.Second) })
	s.Kill(victim)
	s.Suspect(victim, false)
}

// wrongSize tells replicas 0 and 1 that the cluster is of three, in which they would be a majority.
func wrongSize(s *Stage) {
	pair, rest := replicas[:2], replicas[2:]
	s.Kill(pair...)
	s.Wipe(pair[:s.dice.IntN(3)]...)
	w := s.witness(rest, 7, 70)
	for _, id := range pair {
		s.Suspect(id, true)
		s.StartAs(id, id, s.Routes(id)[:3])
	}
	w.question(2*time.Second, pair...)
	s.mustServe(35, 0, rest...)
	s.Kill(rest[1:]...)
	s.silent(9, replicas[:3], func() { time.Sleep(2 * time.Second) })
	s.Kill(pair...)
	for _, id := range pair {
		s.Suspect(id, false)
	}
	w.mustSurvive()
}

// overwritten is a forgetting in which some files of a folder are replaced, under its process or after that has ended.
func (s *Stage) overwritten(before func(), from string) {
	victim := s.r[2]
	s.Suspect(victim, true)
	after := func() {
		if !s.Running(victim) { // it may refuse a folder that has another's label
			s.repair(victim)
		}
		s.Suspect(victim, false)
	}
	forgetting{forgetful: []int{victim}, promises: []int{1, 3, 5}, before: before, after: after, forget: func(witness) {
		stop := []func(){s.killAll, s.rebootAll}[s.dice.IntN(2)]
		if s.coin() {
			stop()
		}
		s.Overwrite(victim, from, s.coin)
		time.Sleep(s.aWhile() / 8)
		stop()
	}}.play(s)
}

func oldFiles(s *Stage) { s.overwritten(func() { s.snapshot(s.r[2]) }, s.Path("copy", s.r[2])) }

// aPeersFiles takes them from a replica that never knew the witness.
func aPeersFiles(s *Stage) { s.overwritten(nil, s.Data(s.r[3])) }

func toolsOnALiveFolder(s *Stage) {
	file, ok := s.backUp(s.r[1])
	if !ok {
		return
	}
	w, victim := s.witness(replicas, 2, 70), s.r[0]
	s.Kill(s.r[3:]...) // so that it is needed
	for _, command := range [][]string{{"init"}, {"restore", "--whole-store", file}, {"serve", "--listen", s.RESP(stranger).Address, "--http", s.HTTP(stranger).Address}} {
		out, err := s.Format(victim, replicas, command...)
		s.ledger.Of(70).Expect(err != nil, "%s accepts a folder that is in use: %s", command[0], out)
	}
	s.Tool("backup", s.Path("salvaged-alive"), "--salvage", s.Data(victim))
	s.mustServe(70, time.Second, s.r[:3]...)
	s.killAll()
	s.Start(s.r[:3]...)
	s.mustServe(37, 0, s.r[:3]...) // which takes its marker
	w.mustSurvive()
}

func (s *Stage) vouchOnce(ids ...int) {
	for _, id := range ids {
		cluster.Eventually(s.Patience, func() bool { return s.RESP(id).Ask("PING") == "PONG" })
		s.Tool("vouch", s.HTTP(id).Address)
	}
}

// vouchForAMinority gives the operator's word to two replicas while the others serve without them.
func vouchForAMinority(s *Stage) {
	pair := s.r[:2]
	s.Reboot(pair...)
	s.Cut(pair, s.r[2:])
	w := s.witness(s.r[2:], 9, 99)
	s.Start(pair...)
	s.silent(9, pair, func() {
		s.vouchOnce(replicas...)
		w.question(2*time.Second, pair...)
	})
}

// vouchForABadDisk gives it for a folder that is empty, or that its marker shows to be old.
func vouchForABadDisk(s *Stage) {
	victim := s.r[2]
	forgetting{forgetful: []int{victim}, promises: []int{1, 3, 99}, before: func() { s.snapshot(victim) }, forget: func(w witness) {
		s.killAll()
		if s.PutCopyBack(victim); s.coin() {
			s.Wipe(victim)
		}
		s.Start(s.r[2:]...)
		time.Sleep(time.Second)
		s.vouchOnce(s.r[2:]...)
		w.question(2*time.Second, s.r[2:]...)
		if s.coin() { // it must not forget what its marker showed
			s.Reboot(s.r[2:]...)
			s.Start(s.r[2:]...)
			time.Sleep(time.Second)
			s.vouchOnce(s.r[2:]...)
		}
	}}.play(s)
}

// differentBackups restores a new cluster of three, and gives one member an older file than the others.
func differentBackups(s *Stage) {
	spares := cluster.Spares
	defer s.Wipe(spares...)
	odd := s.dice.IntN(len(spares))
	file, ok := s.backUp(s.r[1])
	s.Format(spares[odd], spares, "restore", "--whole-store", file)
	w := s.witness(replicas, 65, 67)
	if _, again := s.backUp(s.r[1]); !ok || !again {
		return
	}
	s.Suspect(spares[odd], true)
	defer s.Suspect(spares[odd], false)
	defer s.Kill(spares...)
	for _, id := range slices.Concat(spares[odd:], spares[:odd]) {
		if id != spares[odd] {
			s.Format(id, spares, "restore", "--whole-store", file)
		}
		s.StartSpare(id, spares)
		w.question(time.Second, spares...)
	}
	reply := s.load.Insist(spares, "GET", w.key)
	s.ledger.Of(67).Expect(talk.Answered(reply), "two of three have the same backup, and a read gets %s", reply)
	w.question(time.Second, spares...)
}

// damagedBackup wants each tool to refuse a file that was cut short or changed.
func damagedBackup(s *Stage) {
	defer s.Wipe(stranger)
	file, ok := s.backUp(s.r[1])
	whole, _ := os.ReadFile(file)
	for try := 0; ok && try < 12; try++ {
		bad, at := slices.Clone(whole), s.dice.IntN(len(whole))
		if try%3 == 1 {
			at %= 64
		} else if try%3 == 2 {
			at = len(whole) - 1 - at%64
		}
		if s.coin() {
			bad = bad[:at]
		} else {
			bad[at] ^= 1 << s.dice.IntN(8)
		}
		os.WriteFile(file, bad, 0o600)
		_, verifying := s.Tool("backup", file, "--verify")
		_, exporting := s.Tool("export", file)
		_, restoring := s.Format(stranger, []int{stranger}, "restore", "--whole-store", file)
		s.ledger.Of(100).Expect(verifying != nil && exporting != nil && restoring != nil,
			"a backup of %d bytes is damaged at %d, and has %d: verify says %v, export %v and restore %v", len(whole), at, len(bad), verifying, exporting, restoring)
		s.Wipe(stranger)
	}
}

// namedCluster gives an edge the cluster's name, and one address of it among those of a stranger.
func namedCluster(s *Stage) {
	defer s.Wipe(stranger)
	if !s.startStranger() {
		return
	}
	w, edge := s.witness(replicas, 101), edges[1]
	s.Kill(edge)
	defer s.Kill(edge)
	s.StartEdge(edge, []string{s.RESP(stranger).Address, s.Routes(edge)[s.r[0]]}, "--cluster", s.Name(s.r[1]))
	w.question(time.Second, edge)
	s.mustServe(101, 0, edge)
	s.Kill(s.r[0])
	w.question(3*time.Second, edge)
}
