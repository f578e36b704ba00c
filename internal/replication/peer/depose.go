package peer

import (
	"crypto/tls"
	"errors"
	"net"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
)

// A cluster that was promoted from followers keeps calling the addresses of the one that they followed.
// A replica that is called by its own cluster's name is deposed: its owner stops it for good.
// It answers with its notice, since that cluster may have changed its voters after the followers were cut off.

// successor stands for the caller's id in the hello of such a call.
const successor = Follower - 1

// errSuccessor ends such a call, which never becomes a link.
var errSuccessor = errors.New("it was a call from a successor")

var errNotDeposed = errors.New("it is of another cluster")

// Depose tells any replica of a cluster that turns up at its address that it has a successor, until the transport is closed.
func (t *Transport) Depose(old lineage.Name, addrs []string) {
	for id, addr := range addrs {
		ours := hello{wireVersion, uint8(len(addrs)), successor, uint8(id), live}
		t.running.Go(func() { t.keepDeposing(addr, ours, card{name: old}) })
	}
}

func (t *Transport) keepDeposing(addr string, ours hello, old card) {
	for open := true; open; open = t.pause(timeouts.DeposeEvery) {
		socket, err := t.connect(addr, hasty.connect)
		if err != nil {
			continue
		}
		switch err := t.depose(socket, addr, ours, old); {
		case err == nil:
			t.config.Log.Warn("a replica of the cluster that this one replaced was running, and has been told to stop for good", "addr", addr)
		case !errors.Is(err, errNotDeposed):
			t.refused("cannot fence a process at an address of the cluster that this one replaced", addr, err)
		}
	}
}

func (t *Transport) depose(socket net.Conn, addr string, ours hello, old card) error {
	defer socket.Close()
	defer t.limitHandshake(socket, patient.handshake)()
	if config := t.clientTLS(addr); config != nil {
		socket = tls.Client(socket, config)
	}
	if _, err := socket.Write(append(ours.encode(), old.encode()...)); err != nil {
		return err
	}
	if _, err := readHello(socket); err != nil {
		return err
	}
	if err := readVerdict(socket, errNotDeposed); err != nil {
		return err
	}
	notice, _ := (&frameReader{source: socket, mostBytes: maxNoticeBytes}).next() // version 0.2 sends none
	if len(notice) > 0 && t.config.Notified != nil {
		t.config.Notified(old.name, notice, true)
	}
	return nil
}

// hearSuccessor goes by the name alone, since the addresses may have been dealt out anew.
func (t *Transport) hearSuccessor(conn net.Conn) error {
	theirs, err := readCard(conn)
	if err != nil {
		return err
	}
	answer := []byte{no}
	if theirs.name.Denotes(t.card.Load().name) && t.config.Deposed != nil {
		notice := t.ties.Load().notice
		answer = appendFrame([]byte{yes}, notice, checksum(notice))
		defer t.config.Deposed()
	}
	conn.Write(answer)
	return errSuccessor
}
