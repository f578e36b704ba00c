package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// UpkeepScenarios are what a cluster meets only now and then in its life. They
// need a Hostile round with TLS.
func UpkeepScenarios() []Scenario {
	return []Scenario{
		{"rot under a running replica", rotWhileRunning},
		{"a stuttering coordinator", stutter},
		{"a strict cold start", strictColdStart},
		{"a user is removed", removeUser},
		{"the authority is replaced", replaceAuthority},
	}
}

// addFlags applies to the starts of this scenario.
func (r *round) addFlags(who set, flags ...string) {
	for _, id := range who.ids() {
		p := r.processes[id]
		before := p.Flags
		p.Flags = slices.Concat(before, flags)
		r.undo = append(r.undo, func() { p.Flags = p.Flags[:min(len(p.Flags), len(before))] })
	}
}

// rotWhileRunning flips bits in a saved state until its replica repairs one. It must answer
// throughout the repair, and after it its disk must be good enough to complete a majority.
func rotWhileRunning(r *round) {
	c := r.cast()
	victim, p := setOf(c[0]), r.processes[c[0]]
	r.checkpoint()
	r.addFlags(victim, "--scrub-every", "1s")
	r.kill(victim)
	r.start(victim)
	r.observeFor(0)

	r.fault("rot", c[0])
	repairs := func() int {
		log, _ := os.ReadFile(p.LogPath)
		return bytes.Count(log, []byte("written again"))
	}
	before := repairs()
	if !r.await(func() bool {
		r.must(r.flipBitInPlace(filepath.Join(p.Dir, "state-segments")))
		r.observeFor(100 * time.Millisecond)
		return repairs() > before
	}) {
		r.broken("rot is found and repaired: %d has repaired nothing", c[0])
	}
	// A repair writes all keys again, a sixteenth of them at each barrier, and merges wait for its end.
	// Barriers come at least once a second, and the checkpoint then has its usual time.
	const limit = 16*time.Second + timeout
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	merged := make(chan error, 1)
	go func() { merged <- p.Checkpoint(ctx) }()
	for len(merged) == 0 && r.going() {
		r.observeFor(0)
	}
	if err := <-merged; err != nil {
		r.broken("rot is found and repaired: %d could take no checkpoint in %v: %v", c[0], limit, err)
	}
	r.turnStrictStartOff()
	r.crash(allReplicas)
	r.start(setOf(c[:majority]...))
	r.observe()
}

func (r *round) flipBitInPlace(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	at, b := r.random.Int64N(info.Size()), []byte{0}
	if _, err := file.ReadAt(b, at); err != nil {
		return nil // the file has just shrunk
	}
	b[0] ^= 1 << r.random.IntN(8)
	_, err = file.WriteAt(b, at)
	return errors.Join(err, file.Sync())
}

// stutter freezes replicas for about as long as it takes to give one up, so that
// old coordinators wake in the middle of elections, and the edge's probations overlap.
func stutter(r *round) {
	for range 20 {
		victim := setOf(r.cast()[0])
		r.pause(victim)
		time.Sleep(5*time.Millisecond + r.upTo(300*time.Millisecond>>r.random.IntN(5)))
		r.resume(victim)
		time.Sleep(r.upTo(100 * time.Millisecond))
	}
}

// strictColdStart must wait for all the replicas, and for nothing else.
func strictColdStart(r *round) {
	c := r.cast()
	r.crash(allReplicas)
	r.now.barred = allReplicas
	r.start(setOf(c[:majority]...))
	r.observeFor(max(r.Hold, 1500*time.Millisecond))
	startTheRest(r, setOf(c[:majority]...))
	r.observe()
}

// upset is a fault of a minority, for an operator's work to meet.
func upset(r *round) {
	faults := []func(){func() { r.crash(r.some(2)) }, func() { r.pause(r.some(2)) }, func() { partition(r) }, func() { bridge(r) }}
	faults[r.random.IntN(len(faults))]()
}

// removeUser does so while some replicas are in no state to notice.
func removeUser(r *round) {
	visitor, path := newUser("visitor"), filepath.Join(r.Dir, "users.yaml")
	visitor.tls = r.tls
	users, err := os.ReadFile(path)
	r.must(errors.Join(err, os.WriteFile(r.secretFile(visitor), []byte(visitor.secret), 0o600)))
	r.replaceFile(path, bytes.Replace(users, []byte("users:\n"), []byte("users:\n  - {name: visitor, role: read, secret_file: visitor.secret}\n"), 1))
	var conns [replicas + 1]*workload.Client
	for id, p := range r.processes {
		if !r.await(func() bool { conns[id], err = visitor.dial(r.ctx, p.Addr); return err == nil }) || err != nil {
			r.broken("users change without a restart: %s says %v", p.Name, err)
			return
		}
		defer conns[id].Close()
	}

	upset(r)
	r.fault("a user is removed", "")
	r.replaceFile(path, users)
	r.observe()
	r.mend()
	r.observeFor(0)
	for id, p := range r.processes {
		if !r.await(func() bool { _, err := exchange(conns[id], timeout, [][]string{{"PING"}}); return err != nil }) {
			r.broken("removing a user closes its connections: %s still answers", p.Name)
		}
		if conn, err := visitor.dial(r.ctx, p.Addr); err == nil {
			conn.Close()
			r.broken("a user that was removed cannot log in: %s let it", p.Name)
		}
	}
}

func (r *round) replaceFile(path string, contents []byte) {
	r.must(os.WriteFile(path+".new", contents, 0o600))
	r.must(os.Rename(path+".new", path))
}

// replaceAuthority follows docs/operating/security.md, with a fault in each of its steps.
func replaceAuthority(r *round) {
	// Every process reads its certificates once a second.
	const reloadTakes = 1500 * time.Millisecond
	old, next := r.authority, 1-r.authority
	r.authority = next
	issued := func(authority int, file string) []byte {
		contents, err := os.ReadFile(filepath.Join(r.authorityDir(authority), file))
		r.must(err)
		return contents
	}
	step := func(name string, change func()) {
		upset(r)
		r.fault("a step of replacing the authority", name)
		change()
		r.observeFor(reloadTakes)
		r.mend()
		r.observeFor(reloadTakes)
	}
	step("trust both", func() {
		r.replaceFile(r.certificate("ca.crt"), append(issued(old, "ca.crt"), issued(next, "ca.crt")...))
	})
	step("new certificates", func() {
		for id := range r.processes {
			for _, file := range []string{certificateName(id) + ".crt", certificateName(id) + ".key"} {
				r.replaceFile(r.certificate(file), issued(next, file))
			}
		}
	})
	step("trust the new one", func() { r.replaceFile(r.certificate("ca.crt"), issued(next, "ca.crt")) })
	for _, id := range r.cast() {
		r.stop(setOf(id))
		r.start(setOf(id))
		r.observeFor(0)
	}

	revoked, err := tls.X509KeyPair(issued(old, "replica0.crt"), issued(old, "replica0.key"))
	r.must(err)
	for _, p := range r.cluster.Replicas {
		if err := r.poseAsPeer(p, revoked); !strings.Contains(fmt.Sprint(err), "remote error: tls") {
			r.broken("a revoked certificate cannot vote: at %s, it got %v", p.Name, err)
		}
	}
}

// poseAsPeer returns the first error. In TLS 1.3 a refusal comes after the client's handshake.
func (r *round) poseAsPeer(p *local.Process, certificate tls.Certificate) error {
	config := r.tls.Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: timeout}, "tcp", p.Peer, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	_, err = conn.Read(make([]byte, 1))
	return err
}
