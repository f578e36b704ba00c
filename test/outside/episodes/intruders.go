package episodes

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// These episodes need users, tenants and TLS.
var intruders = []Episode{
	{"impostor", impostor}, {"flood-of-strangers", floodOfStrangers}, {"user-comes-and-goes", userComesAndGoes},
	{"greedy-tenant", greedyTenant}, {"counted-tenant", countedTenant}, {"forged-audit-line", forgedAuditLine},
}

// impostor starts a replica with a certificate that is not a replica's, where its vote would complete a majority.
// Its disk is current, so nothing else stands in its way.
func impostor(s *Stage) {
	victim := s.r[0]
	s.Suspect(victim, true)
	s.Kill(victim, s.r[3], s.r[4])
	pair, authority := s.Path("certs/edge"), s.Path("certs/ca.crt")
	if s.coin() {
		pair, authority = s.ForeignCredentials()
	}
	s.StartWith(victim, "--tls-cert", pair+".crt", "--tls-key", pair+".key", "--tls-ca", authority)
	s.silent(82, everybody, func() {
		time.Sleep(2 * time.Second)
		for _, id := range s.r[1:3] {
			s.ledger.Of(82).Expect(!s.PeerPortAdmits(id, pair), "replica %d talks to the holder of %s.key", id, pair)
			s.ledger.Of(82).Expect(!s.PeerPortAdmits(id, ""), "replica %d talks to a peer without a certificate", id)
			// Without this, the probe could be one that nobody gets past.
			s.ledger.Of(82).Expect(s.PeerPortAdmits(id, s.Path("certs/replica", victim)), "replica %d does not talk to a replica", id)
		}
	})
	s.Kill(victim)
	s.Suspect(victim, false)
	s.Heal()
	for _, user := range []string{cluster.Spender, cluster.Rival} {
		_, err := s.Tool("backup", s.Path("stolen"), "--http", s.HTTP(victim).Address, "--user", user, "--secret-file", s.Path(user, ".secret"))
		s.ledger.Of(79, 82).Expect(err != nil, "user %s got a backup", user)
	}
}

// floodOfStrangers opens more connections to every port of a replica than it has room for, and says nothing on them.
// Users, probes, and peers that have to connect anew, must get in.
func floodOfStrangers(s *Stage) {
	target := s.r[0]
	ports := []string{s.RESP(target).Address, s.HTTP(target).Address, s.PeerAddress(target)}
	var over atomic.Bool
	defer over.Store(true)
	for i := range 900 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 9, byte(1+i%8))}, Timeout: time.Second}
		go func() {
			for ; !over.Load(); time.Sleep(200 * time.Millisecond) {
				if conn, err := dialer.Dial("tcp", ports[i%len(ports)]); err == nil {
					conn.(*net.TCPConn).SetLinger(0)
					conn.SetDeadline(time.Now().Add(3 * time.Second))
					conn.Read(make([]byte, 1))
					conn.Close()
				}
			}
		}()
	}
	time.Sleep(time.Second)
	s.Kill(s.r[1:]...)
	s.Start(s.r[1:3]...)
	s.mustServe(88, time.Second, s.r[:3]...)
	for range 10 {
		admitted := cluster.Eventually(s.Patience, func() bool { return s.RESP(target).Ask("PING") == "PONG" && s.isReady(target) })
		s.ledger.Of(88).Expect(admitted, "strangers keep a user or a probe out of replica %d", target)
	}
}

func userComesAndGoes(s *Stage) {
	s.WriteUsers(cluster.VisitorEntry)
	var conns []*talk.Conn
	for _, id := range everybody {
		var conn *talk.Conn
		admitted := cluster.Eventually(s.Patience, func() bool {
			conn = s.As(cluster.Visitor, s.RESP(id)).Dial()
			return !conn.Broken()
		})
		defer conn.Close()
		s.ledger.Of(75).Expect(admitted, "process %d does not know a new user", id)
		conns = append(conns, conn)
	}
	s.WriteUsers("  - {name: [")
	time.Sleep(2500 * time.Millisecond)
	for _, conn := range conns {
		s.ledger.Of(75).Expect(conn.Do("PING") == "PONG", "a bad users file has shut a user out of process %d", conn.Process)
	}
	s.WriteUsers("")
	for _, conn := range conns {
		closed := cluster.Eventually(s.Patience/3, func() bool { return conn.Do("PING") != "PONG" })
		status, _ := s.As(cluster.Visitor, s.HTTP(conn.Process)).Fetch("GET", "/v1/get?key=probe", nil, "")
		s.ledger.Of(87).Expect(closed && status != 200, "a user who was removed can still use process %d", conn.Process)
	}
}

// greedyTenant has one tenant make keys at every process until it is refused, and another then take its share.
func greedyTenant(s *Stage) {
	const size = 1000 // with its key, a string of this size counts for at most an eighth more
	var greedy atomic.Int64
	value := strings.Repeat("x", size)
	load.InParallel(len(everybody), len(everybody), func(id int) {
		conn := s.RESP(id).Dial()
		defer conn.Close()
		for range cluster.Share / size {
			if conn.Do("SET", s.load.Key("greedy"), value) == "OK" {
				greedy.Add(size)
			}
		}
	})
	s.ledger.Of(63).Expect(greedy.Load() <= cluster.Share, "a tenant with a share of %d bytes stored %d", cluster.Share, greedy.Load())
	modest := []string{"DEL"}
	for stored := 0; stored+size < cluster.Share*8/10; stored += size {
		key := fmt.Sprint("modest:", stored)
		modest = append(modest, key)
		reply := ""
		cluster.Eventually(s.Patience, func() bool {
			reply = s.RESP(load.Pick(everybody...)).Ask("SET", key, value)
			return reply == "OK" || reply == "-OOM"
		})
		if !s.ledger.Of(64).Expect(reply == "OK", "a tenant with %d of its %d bytes got %s", stored, cluster.Share, reply) {
			break
		}
	}
	s.load.Insist(everybody, modest...)
}

var tenantVerdicts = regexp.MustCompile(`tallyhouse_tenant_requests_total\{outcome="(?:granted|refused)",tenant="counted"\} (\d+)`)

func (s *Stage) verdictsInMetrics() (sum int) {
	for _, id := range everybody {
		var page string
		cluster.Eventually(s.Patience, func() (ok bool) {
			status, text := s.HTTP(id).Fetch("GET", "/metrics", nil, "")
			page = text
			return status == 200
		})
		for _, found := range tenantVerdicts.FindAllStringSubmatch(page, -1) {
			sum += history.Int(found[1])
		}
	}
	return sum
}

// countedTenant has edges send a tenant's requests to several replicas, and callers repeat them under their ids.
func countedTenant(s *Stage) {
	key := s.load.Key("counted")
	if s.load.Insist(everybody, "SET", key, "300", "NX", "EX", "3600") != "OK" {
		return
	}
	before := s.verdictsInMetrics()
	var answered, unknown atomic.Int64
	s.CutOneWay(s.minority(), edges)
	load.InParallel(16, 600, func(i int) {
		command := []string{"TH.DEBIT", key, "1"}
		if i%3 == 0 {
			command = append([]string{"TH.ONCE", fmt.Sprint(key, "-", i), "20000"}, command...)
		}
		replies := []string{s.RESP(load.Pick(everybody...)).Ask(command...)}
		if i%3 == 0 {
			replies = append(replies, s.RESP(load.Pick(everybody...)).Ask(command...))
		}
		if slices.ContainsFunc(replies, talk.Answered) {
			answered.Add(1)
		} else if slices.ContainsFunc(replies, func(r string) bool { return history.OutcomeOf(r) == history.Unknown }) {
			unknown.Add(1)
		}
	})
	s.Heal()
	least, most, counted := int(answered.Load()), int(answered.Load()+unknown.Load()), 0
	cluster.Eventually(s.Patience, func() bool {
		time.Sleep(time.Second)
		counted = s.verdictsInMetrics() - before
		return counted >= least
	})
	s.ledger.Of(76).Expect(least <= counted && counted <= most, "the metrics count %d verdicts, for %d to %d requests", counted, least, most)
}

var forgedLine = regexp.MustCompile(`(?m)^time=forged|^[^"\n]*user=forged`)

// forgedAuditLine puts the makings of a line in all that a client names, and its secret where a name belongs.
func forgedAuditLine(s *Stage) {
	for _, id := range everybody {
		conn := s.As(cluster.Rival, s.RESP(id)).Dial()
		defer conn.Close()
		for _, forgery := range []string{"x\ntime=forged level=INFO msg=audit event=admin", "x\"\r\ntime=forged", "x user=forged"} {
			conn.Pipeline([]string{"CLIENT", "SETNAME", forgery}, []string{"GET", forgery}, []string{"AUTH", forgery, forgery})
		}
		conn.Pipeline([]string{"AUTH", conn.Secret, conn.User}, []string{"AUTH", conn.Secret})
	}
	time.Sleep(time.Second)
	for _, id := range everybody {
		line := forgedLine.Find(s.Log(id))
		s.ledger.Of(86).Expect(line == nil, "a client made process %d log: %s", id, line)
	}
}
