//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

const replicas = 5

// site is a running cluster.
type site struct {
	*local.Cluster
	dir  string
	edge *local.Process
	// tls is the clients', or nil.
	tls *tls.Config
}

func startSite(secure bool) (s *site, err error) {
	s = new(site)
	if s.dir, err = os.MkdirTemp(*dir, "interfaces"); err != nil {
		return nil, err
	}
	if err = s.start(secure); err != nil {
		s.close()
	}
	return s, err
}

func (s *site) start(secure bool) (err error) {
	config := local.Config{Binary: *binary, Dir: s.dir, Replicas: replicas, Edges: 1, Rules: filepath.Join(s.dir, "rules")}
	if err := errors.Join(os.Mkdir(config.Rules, 0o750), os.WriteFile(filepath.Join(config.Rules, "timed.yaml"), []byte(rules), 0o640)); err != nil {
		return err
	}
	if s.Cluster, err = local.New(config); err != nil {
		return err
	}
	if s.edge = s.Edges[0]; secure {
		if err := s.requireTLS(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return s.Start(ctx)
}

func (s *site) requireTLS() error {
	const host = "127.0.0.1"
	folder := filepath.Join(s.dir, "certs")
	hosts := host + strings.Repeat(","+host, replicas-1)
	if out, err := exec.Command(*binary, "certs", "--dir", folder, "--replica-hosts", hosts, "--edge-hosts", host).CombinedOutput(); err != nil {
		return fmt.Errorf("making certificates: %w: %s", err, out)
	}
	authority := filepath.Join(folder, "ca.crt")
	certs, err := auth.LoadCerts(auth.CertFiles{CA: authority})
	if err != nil {
		return err
	}
	s.tls = certs.Gateway()
	for id, p := range s.Processes() {
		own := filepath.Join(folder, fmt.Sprint("replica", id))
		if p == s.edge {
			own = filepath.Join(folder, "edge")
		}
		p.Flags = append(p.Flags, "--tls-cert", own+".crt", "--tls-key", own+".key", "--tls-ca", authority)
		p.Client = status.NewClient(s.tls.Clone())
	}
	return nil
}

func (s *site) close() {
	if s.Cluster != nil {
		s.Close()
	}
	os.RemoveAll(s.dir)
}

type processorTime struct{ edge, replicas, client time.Duration }

func (s *site) processorTime() processorTime {
	spent := processorTime{edge: timeOf(s.edge.PID()), client: timeOf(os.Getpid())}
	for _, p := range s.Replicas {
		spent.replicas += timeOf(p.PID())
	}
	return spent
}

// timeOf reads the clock that clock_getcpuclockid(3) would name.
func timeOf(pid int) time.Duration {
	var spent unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &spent) // a process that has ended fails its requests
	return time.Duration(spent.Nano())
}
