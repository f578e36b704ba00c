package resp

import (
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// interrupted is an overloaded backend. Whoever asks it about that runs the next of the interruptions.
type interrupted struct {
	datings
	interruptions chan func()
}

type interruptedSource struct {
	submit.Source
	interruptions chan func()
}

func (b interrupted) Open(deliver func(submit.Pack)) submit.Source {
	return interruptedSource{b.datings.Open(deliver), b.interruptions}
}

func (s interruptedSource) Overloaded(time.Duration) bool {
	select {
	case f := <-s.interruptions:
		f()
		return true
	default:
		return false
	}
}

// In an overload the server reads ahead. TLS takes the start of a record from the socket, and passes nothing on.
func TestATryIsNotDatedByTheStartOfALaterRecord(t *testing.T) {
	for range 20 { // only about every other time does the kernel date that byte exactly
		t.Run("", sendAByteBehindATry)
	}
}

func sendAByteBehindATry(t *testing.T) {
	backend := interrupted{datings{constant(command.AppendOK(nil)), make(chan time.Time, 1)}, make(chan func(), 1)}
	certs := newCerts(t)
	s, addr := start(t, Config{Backend: backend, TLS: certs.Server()})
	beneath, config := must(net.Dial("tcp", addr)), certs.Client()
	config.ServerName = "127.0.0.1"
	w := wrap(t, tls.Client(beneath, config))
	w.send("TH.ONCE first 50 INCR k")
	w.reply()
	<-backend.earliest

	var cameBy time.Time
	backend.interruptions <- func() {
		cameBy = time.Now()
		time.Sleep(20 * time.Millisecond)
		const applicationData = 23
		beneath.Write([]byte{applicationData})
		time.Sleep(5 * time.Millisecond)
		s.mu.Lock()
		conns := slices.Collect(maps.Keys(s.conns))
		s.mu.Unlock()
		conns[0].reader.giveWay() // so that the loop sees that byte
	}
	w.send("TH.ONCE id 50 INCR k")
	if late := (<-backend.earliest).Sub(cameBy); late > 0 {
		t.Errorf("it is dated %v too late, and would charge again if its id had ended by then", late)
	}
}

func TestEachTryIsDatedByItsOwnRead(t *testing.T) {
	p := startPausable(t)
	w := p.greet()
	must(w.Write([]byte("TH.ONCE first 1000 INCR k\r\nTH.ONCE"))) // half a command keeps the connection its reader
	w.expect("OK")
	first := <-p.earliest
	time.Sleep(100 * time.Millisecond)
	w.send(" second 1000 INCR k")
	if apart := (<-p.earliest).Sub(first); apart < 50*time.Millisecond {
		t.Errorf("tries that were sent 100 ms apart are dated %v apart", apart)
	}
}
