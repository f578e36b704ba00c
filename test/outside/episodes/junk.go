package episodes

import (
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

var junk = []Episode{{"junk-on-every-port", junkOnEveryPort}, {"junk-arguments", junkArguments}}

// openings are how each protocol begins. They name no key of the load's.
var openings = []string{
	"*3\r\n$3\r\nSET\r\n$6\r\njunk:a\r\n$1\r\n1\r\n",
	"*2147483647\r\n$2147483647\r\n",
	"HELLO 3\r\nMULTI\r\nTH.ONCE junk:i 1000 TH.DEBIT junk:a 1\r\nEXEC\r\n",
	"POST /v1/debit HTTP/1.1\r\nHost: localhost\r\nContent-Length: 26\r\n\r\n{\"key\": \"junk:a\", \"n\": 1e9}",
	"POST /v1/add HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nIdempotency-TTL-Ms: 9223372036854775807\r\n\r\nffffffff\r\n[[[[[[",
	"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x00\x03\x01\x04\x00\x00\x00\x01\x83\x86\x84\x00\x00\x05\x00\x01\x00\x00\x00\x01\x00\xff\xff\xff\xff",
	"\x16\x03\x01\x02\x00\x01\x00\x01\xfc\x03\x03",
	"",
}

// junkOnEveryPort sends each protocol, mangled, to the ports of all, while every replica that runs is needed.
func junkOnEveryPort(s *Stage) {
	s.Kill(s.r[3:]...)
	var ports []talk.Endpoint
	for _, id := range s.r[:3] {
		peer := s.RESP(id)
		peer.Address = s.PeerAddress(id)
		ports = append(ports, s.RESP(id), s.HTTP(id), peer)
	}
	for _, id := range edges {
		ports = append(ports, s.RESP(id), s.HTTP(id), s.GRPC(id))
	}
	s.whileHostile(func() { sendJunk(load.Pick(ports...)) })
}

func sendJunk(port talk.Endpoint) {
	conn, err := net.DialTimeout("tcp", port.Address, time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(30 * time.Millisecond))
	if port.TLS != nil && rand.N(4) > 0 {
		conn = tls.Client(conn, port.TLS)
	}
	bytes := []byte(load.Pick(openings...) + load.Pick(openings...))
	for range rand.N(4) {
		at := rand.N(len(bytes) + 1)
		bytes = slices.Insert(bytes, at, slices.Repeat([]byte{byte(rand.N(256))}, load.Pick(1, 1, 8, 70_000))...)
	}
	conn.Write(bytes)
	io.Copy(io.Discard, conn)
}

// extremes stand for each # in forms.
var extremes = []string{
	"0", "1", "-1", "2", "1000", "2147483648", "4294967296", "9007199254740993", "9223372036854775", "4611686018427387904",
	"9223372036854775807", "-9223372036854775807", "-9223372036854775808", "1e308", "-inf", "nan", "0.5", "",
}

var forms = talk.Commands("SET $ #|SET $ # PX #|SET $ # EXAT #|PEXPIRE $ #|EXPIREAT $ #|PTTL $|INCRBY $ #|DECRBY $ #|INCRBYFLOAT $ #|GET $|DEL $|"+
	"TH.ADD $ #|TH.DEBIT $ #|TH.TAKE $ # # # #|TH.WINDOW $ # # #|CL.THROTTLE $ # # # #|TH.RESERVE $ # # #|TH.SETTLE $ # #|TH.INSPECT $|RENAME $ $|"+
	"TH.ONCE $ 50 TH.ADD $ #|TH.ALL DEBIT $ # TAKE $ # # # # WINDOW $ # # # RESERVE $ # # #|"+
	"HINCRBY $ # #|ZADD $ # #|ZINCRBY $ # #|ZRANGE $ # #|ZREMRANGEBYSCORE $ # #|RPUSH $ #|LTRIM $ # #|LRANGE $ # #|SCAN # COUNT #", "$")

// junkArguments races commands with extreme numbers for a few keys, while a replica rebuilds. The digests judge what they leave.
func junkArguments(s *Stage) {
	keys := []string{s.load.Key("junk"), s.load.Key("junk"), s.load.Key("junk")}
	s.Wipe(s.r[0])
	s.Start(s.r[0])
	s.whileHostile(func() {
		commands := make([][]string, 50)
		for i := range commands {
			commands[i] = slices.Clone(load.Pick(forms...))
			for j, word := range commands[i] {
				if word == "$" {
					commands[i][j] = load.Pick(keys...)
				} else if word == "#" {
					commands[i][j] = load.Pick(extremes[:load.Pick(5, len(extremes))]...)
				}
			}
		}
		conn := s.RESP(load.Pick(everybody...)).Dial()
		defer conn.Close()
		conn.Pipeline(commands...)
	})
	s.backUp(s.r[1]) // which takes a checkpoint that most replicas agree on
}

// whileHostile repeats an attack for some seconds. The first three replicas and the edges must outlive it.
func (s *Stage) whileHostile(attack func()) {
	const attackers = 8
	end := ledger.Now() + 6*time.Second
	load.InParallel(attackers, attackers, func(int) {
		for ; ledger.Now() < end; time.Sleep(time.Millisecond) {
			attack()
			s.ledger.Count("hostile connections", 1)
		}
	})
	s.mustServe(84, 0, slices.Concat(s.r[:3], edges)...)
}
