package auth

import (
	"fmt"
	"net"
	"net/netip"
)

// Exposure is what guards a process's ports. Its checks enforce one rule: an
// address that other machines can reach needs credentials, or --insecure.
type Exposure struct {
	Users    *Users
	Certs    *Certs
	Insecure bool
}

// CheckClientPort vets an address that serves RESP, HTTP or gRPC. flag names
// it in the error.
func (e Exposure) CheckClientPort(flag, addr string) error {
	if e.Insecure || e.Users != nil || IsLoopback(addr) {
		return nil
	}
	return fmt.Errorf("%s %s can be reached from other machines: give --users, or --insecure to let anyone there spend and delete budgets", flag, addr)
}

// CheckPeerPort vets the address on which a replica hears the others.
func (e Exposure) CheckPeerPort(addr string) error {
	if e.Insecure || e.Certs.Peer() != nil || IsLoopback(addr) {
		return nil
	}
	return fmt.Errorf("peer address %s can be reached from other machines: give --tls-cert, --tls-key and --tls-ca (see `tallyhouse certs`), or --insecure to let anyone there vote", addr)
}

// IsLoopback reports whether only this machine can reach host:port. Names
// other than localhost are not resolved: the answer could change later.
func IsLoopback(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
