package limit

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// decoy is a second listener on a port, to which the kernel steers most dials of some addresses. Nobody accepts them.
// They are reset unread, all in one system call. A filter that ignored them would cost less, but some kernels allow it only to root.
//
// The kernel numbers a port's listeners as they begin, and gives the number of one that closes to the last.
// A filter says which number gets each dial. So the port itself is 0, and the decoy is 1.
type decoy struct {
	port     kernelPort
	listener net.Listener
}

// renew opens a listener in place of the last, whose callers then get a reset.
// Were they to get in once the storm is over, there would be a flood of requests that nobody waits for.
func (d *decoy) renew() error {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return control(raw, sharePort(1)) }}
	config.SetMultipathTCP(false)
	if err := d.controlPort(sharePort(1)); err != nil {
		return err
	}
	next, err := config.Listen(context.Background(), "tcp", d.port.Addr().String())
	if err != nil {
		return err
	}
	if d.listener != nil {
		d.listener.Close()
	}
	d.listener = next
	return nil
}

// steer must follow the first renew at once. Of these addresses' dials, it leaves the port one in 2 to the power of halvings.
func (d *decoy) steer(addresses []netip.Addr, halvings int) error {
	toPort, toDecoy := bpf.RetConstant{Val: 0}, bpf.RetConstant{Val: 1}
	filter := slices.Concat([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: 1<<halvings - 1, SkipTrue: 1},
		toPort,
	}, loadKeyOfSender())
	for _, address := range addresses {
		filter = append(filter, bpf.JumpIf{Cond: bpf.JumpEqual, Val: keyOf(address), SkipFalse: 1}, toDecoy)
	}
	return d.controlPort(attach(append(filter, toPort)))
}

// close may be called at any time, and leaves the port as it was.
func (d *decoy) close() {
	if d.listener != nil {
		d.listener.Close()
		d.listener = nil
	}
	_ = d.controlPort(sharePort(0))
}

// keyFactor is secret, so that nobody can choose an address with another's key.
var keyFactor = rand.Uint32() | 1

// keyOf is one word, so that the filter needs one comparison for each address. An address of IPv4 is its own key.
func keyOf(address netip.Addr) (key uint32) {
	for word := range slices.Chunk(address.AsSlice(), 4) {
		key = key*keyFactor + binary.BigEndian.Uint32(word)
	}
	return key
}

// loadKeyOfSender is keyOf as a part of a filter.
func loadKeyOfSender() []bpf.Instruction {
	const ipHeader = 1<<32 - 0x100000 // the kernel's SKF_NET_OFF
	const senderInV4, senderInV6 = ipHeader + 12, ipHeader + 8
	v6 := []bpf.Instruction{bpf.LoadAbsolute{Off: senderInV6, Size: 4}}
	for at := uint32(4); at < net.IPv6len; at += 4 {
		v6 = append(v6, bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: keyFactor}, bpf.TAX{}, bpf.LoadAbsolute{Off: senderInV6 + at, Size: 4}, bpf.ALUOpX{Op: bpf.ALUOpAdd})
	}
	return append([]bpf.Instruction{
		bpf.LoadAbsolute{Off: ipHeader, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 6 << 4, SkipTrue: 2},
		bpf.LoadAbsolute{Off: senderInV4, Size: 4},
		bpf.Jump{Skip: uint32(len(v6))},
	}, v6...)
}

func attach(filter []bpf.Instruction) func(fd int) error {
	return func(fd int) error {
		assembled, err := bpf.Assemble(filter)
		if err != nil {
			return err
		}
		var words []unix.SockFilter
		for _, word := range assembled {
			words = append(words, unix.SockFilter{Code: word.Op, Jt: word.Jt, Jf: word.Jf, K: word.K})
		}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(words)), Filter: &words[0]})
	}
}

func sharePort(on int) func(fd int) error {
	return func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, on) }
}

func (d *decoy) controlPort(use func(fd int) error) error {
	raw, err := d.port.SyscallConn()
	if err != nil {
		return err
	}
	return control(raw, use)
}

func control(raw syscall.RawConn, use func(fd int) error) (failure error) {
	err := raw.Control(func(fd uintptr) { failure = use(int(fd)) })
	return cmp.Or(err, failure)
}
