package episodes

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
)

// After an operator's mistake, the process concerned may exit or refuse. Nobody else may come to harm.
var mistakes = []Episode{
	{"init-again", initAgain}, {"init-again-where-needed", initAgainWhereNeeded},
	{"restore-on-one", restoreOnOne}, {"restore-a-longer-history", restoreALongerHistory},
	{"edge-to-a-stranger", edgeToAStranger}, {"serve-a-wrong-folder", serveAWrongFolder}, {"serve-in-the-open", serveInTheOpen},
}

// stranger is the one replica of a cluster that was restored from a backup of ours.
var stranger = cluster.Spares[0]

// refound runs init or restore on one machine, though its cluster lives.
func (s *Stage) refound(id int, command ...string) {
	s.Suspect(id, true)
	s.Wipe(id)
	if _, err := s.Format(id, replicas, command...); err == nil {
		s.ledger.Count("mistaken runs of "+command[0], 1)
	}
}

// repair gives a replica an empty disk, as its operator would in the end.
func (s *Stage) repair(id int) {
	s.Wipe(id)
	s.Suspect(id, false)
	s.Start(id)
}

// outlive starts the first replica, which was founded anew, and later repairs it.
func (s *Stage) outlive(w witness) {
	s.Start(s.r[0])
	w.question(4*time.Second, everybody...)
	s.mustHide(time.Second, s.r[1:])
	s.repair(s.r[0])
	w.mustSurvive()
}

// backUp saves a process's cluster, in place of the last that it saved.
func (s *Stage) backUp(id int) (file string, ok bool) {
	file = s.Path("mistaken.backup")
	var out string
	ok = cluster.Eventually(s.Patience, func() bool {
		var err error
		out, err = s.Tool("backup", file, "--http", s.HTTP(id).Address)
		return err == nil
	})
	return file, s.ledger.Of(66).Expect(ok, "process %d gives no backup, so this episode shows nothing: %s", id, out)
}

func (s *Stage) startStranger() bool {
	file, ok := s.backUp(s.r[1])
	if !ok {
		return false
	}
	alone := []int{stranger}
	if _, err := s.Format(stranger, alone, "restore", "--whole-store", file); err != nil {
		return false
	}
	s.StartSpare(stranger, alone)
	return s.load.Insist(alone, "SET", "stranger", "0") == "OK"
}

func initAgain(s *Stage) {
	w := s.witness(replicas, 2, 70)
	s.refound(s.r[0], "init")
	s.outlive(w)
}

func initAgainWhereNeeded(s *Stage) {
	forgetting{forgetful: s.r[2:3], promises: []int{2, 3}, forget: func(witness) {
		s.killAll()
		s.refound(s.r[2], "init")
	}}.play(s)
	s.repair(s.r[2])
}

func restoreOnOne(s *Stage) {
	if file, ok := s.backUp(s.r[1]); ok {
		w := s.witness(replicas, 2, 67)
		s.refound(s.r[0], "restore", "--whole-store", file)
		s.outlive(w)
	}
}

// restoreALongerHistory uses the backup of a copy that has run on while the cluster stood still.
func restoreALongerHistory(s *Stage) {
	defer s.Wipe(stranger)
	if !s.startStranger() {
		return
	}
	w := s.witness(replicas, 2, 67)
	s.Freeze(replicas...)
	conn := s.RESP(stranger).Dial()
	defer conn.Close()
	for end := ledger.Now() + 8*time.Second; ledger.Now() < end && !conn.Broken(); {
		conn.Do("INCR", "stranger")
	}
	file, _ := s.backUp(stranger)
	s.refound(s.r[0], "restore", "--whole-store", file)
	s.Start(s.r[0])
	s.Thaw(replicas...)
	s.outlive(w)
}

func edgeToAStranger(s *Stage) {
	defer s.Wipe(stranger)
	if !s.startStranger() {
		return
	}
	w, edge := s.witness(replicas, 7, 67), edges[1]
	addresses := s.Routes(edge)
	addresses[s.r[0]] = s.RESP(stranger).Address
	s.Kill(edge)
	s.Suspect(edge, true)
	s.StartEdge(edge, addresses)
	w.question(3*time.Second, edge)
	s.Kill(s.r[1 : 1+s.few]...) // which makes the stranger more tempting
	w.question(2*time.Second, edge)
	s.Kill(edge)
	s.Suspect(edge, false)
}

func serveAWrongFolder(s *Stage) {
	victim := s.r[0]
	names := []string{"state-of-the-union.txt", "log-of-changes", "notes"}[:4-s.few] // two look like a replica's
	s.Suspect(victim, true)
	s.Wipe(victim)
	defer s.repair(victim)
	os.Mkdir(s.Data(victim), 0o700)
	for _, name := range names {
		os.WriteFile(filepath.Join(s.Data(victim), name), []byte(name), 0o600)
	}
	s.Start(victim)
	s.mustHide(2*time.Second, s.r[1:])
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(s.Data(victim), name))
		s.ledger.Of(70).Expect(string(text) == name, "serve has changed somebody's file %s (%v)", name, err)
	}
}

// serveInTheOpen gives one port at a time an address that others could reach, without what would protect it.
// The address is kept for examples, and no machine has it, so nothing opens even if the store tries.
func serveInTheOpen(s *Stage) {
	const open = "192.0.2.1:7379"
	peers := strings.Join([]string{s.PeerAddress(stranger), s.PeerAddress(stranger + 1), s.PeerAddress(stranger + 2)}, ",")
	serve := []string{"serve", "--id=0", "--peers=" + peers, "--data=" + s.Data(stranger)}
	edge := []string{"edge", "--replicas=" + s.RESP(stranger+1).Address}
	closed := []string{"--listen=" + s.RESP(stranger).Address, "--http=" + s.HTTP(stranger).Address, "--tls-ca="}
	defer s.Wipe(stranger)
	for _, args := range [][]string{
		slices.Concat(serve, closed, []string{"--listen=" + open}),
		slices.Concat(serve, closed, []string{"--http=" + open}),
		slices.Concat(serve, closed, []string{"--peer-listen=" + open}),
		slices.Concat(edge, closed, []string{"--listen=" + open}),
		slices.Concat(edge, closed, []string{"--http=" + open}),
		slices.Concat(edge, closed, []string{"--grpc=" + open, "--rules=" + s.Path("rules")}),
	} {
		out, err := s.Tool(args...)
		s.ledger.Of(83).Expect(err != nil && strings.Contains(out, "--insecure"), "%v says: %s", args, out)
	}
}
