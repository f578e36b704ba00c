// Package customers connects the traffic on accounts to a round's cluster and its ledger.
package customers

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

var promises = map[traffic.Rule]int{
	traffic.Linearizable: 195, traffic.MoneyAddsUp: 196, traffic.LimitsHold: 197, traffic.EndsAreTaken: 198, traffic.BackedUp: 199, traffic.Readable: 37,
}

// Traffic returns traffic that reports to the ledger.
func Traffic(config traffic.Config, l *ledger.Ledger) *traffic.Traffic {
	config.Check = func(rule traffic.Rule, err error) { l.Of(promises[rule]).Expect(err == nil, "%v", err) }
	config.Count = l.Count
	return traffic.New(config)
}

// Pause is how long a client rests. All wake at the same moments, so that their commands race.
func Pause(every time.Duration) time.Duration { return every - ledger.Now()%every }

// OverRESP returns a port with one connection, which it renews to any of these processes. An impatient
// one now and then names a short deadline, or hangs up before the reply.
func OverRESP(c *cluster.Cluster, impatient bool, at ...int) (port traffic.Port, hangUp func()) {
	dial := func() *talk.Conn { return c.RESP(at[rand.N(len(at))]).Dial() }
	conn := dial()
	return traffic.RESP(fmt.Sprint("at ", at), func(commands [][]string) (replies []string) {
		if conn.Broken() {
			conn = dial()
		}
		deadline := "0"
		if conn.Patience = c.Patience; impatient && rand.N(150) == 0 {
			conn.Patience = time.Microsecond + rand.N(3*time.Millisecond)
		} else if impatient && rand.N(8) == 0 {
			deadline = "3"
		}
		conn.Send(append([][]string{{"TH.DEADLINE", deadline}}, commands...)...)
		conn.Read()
		for range commands {
			replies = append(replies, conn.ReadWire())
		}
		return replies
	}), func() { conn.Close() }
}

// OverHTTP returns a port to one process.
func OverHTTP(c *cluster.Cluster, id int) traffic.Port {
	return traffic.HTTP(fmt.Sprint("at ", id), func(method, target, body string) (int, string) {
		status, answer := c.HTTP(id).Within(c.Patience/2).Fetch(method, target, nil, body)
		switch status {
		case talk.StatusUnsent:
			status = traffic.StatusUnsent
		case talk.StatusLost:
			status = traffic.StatusLost
		}
		return status, answer
	})
}
