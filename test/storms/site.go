//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// target is where the callers send: to an edge of so many cores, or with none to the replicas.
type target struct {
	name      string
	edgeCores int
}

var oneCore, twoCores, replicas = target{"edge1", 1}, target{"edge2", 2}, target{"replicas", 0}

const rules = `domain: storm
descriptors:
  - key: account
    rate_limit: {unit: day, requests_per_unit: 1000000}
`

// site is a running cluster.
type site struct {
	*local.Cluster
	dir string
	// The addresses that the callers use.
	resp, http, grpc []string
}

func (t target) start(cores []int) (_ *site, err error) {
	s := new(site)
	if s.dir, err = os.MkdirTemp(*dir, "storm"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.close())
		}
	}()
	config := local.Config{Binary: *binary, Dir: s.dir, Replicas: 3, Edges: min(t.edgeCores, 1), Rules: filepath.Join(s.dir, "rules")}
	config.ServeFlags, config.EdgeFlags = []string{"--threads", "2"}, []string{"--threads", strconv.Itoa(t.edgeCores)}
	if err := errors.Join(os.Mkdir(config.Rules, 0o750), os.WriteFile(filepath.Join(config.Rules, "storm.yaml"), []byte(rules), 0o640)); err != nil {
		return nil, err
	}
	if s.Cluster, err = local.New(config); err != nil {
		return nil, err
	}
	if err := s.divide(cores, t.edgeCores); err != nil {
		return nil, err
	}
	if s.resp, s.http = s.Addrs(), s.HTTPAddrs(); len(s.Edges) > 0 {
		edge := s.Edges[0]
		s.resp, s.http, s.grpc = []string{edge.Addr}, []string{edge.HTTP}, []string{edge.GRPC}
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return s, s.Start(ctx)
}

// close keeps the logs and the folders if a process has raised an alarm.
func (s *site) close() error {
	if s.Cluster != nil {
		s.Close()
		if err := s.Alarms(); err != nil {
			return err
		}
	}
	return os.RemoveAll(s.dir)
}

// divide gives the edge its cores, the replicas a quarter of all but at most one each, and this process the rest.
func (s *site) divide(cores []int, edgeCores int) error {
	served := edgeCores + min(len(cores)/4, len(s.Replicas))
	err := errors.Join(s.confine("edge", s.Edges, cores[:edgeCores]), s.confine("replica", s.Replicas, cores[edgeCores:served]))
	return errors.Join(err, confineSelf(cores[served:]))
}

// confine goes through a script, so that it holds from the first moment of every start.
func (s *site) confine(name string, processes []*local.Process, cores []int) error {
	path := filepath.Join(s.dir, name+".sh")
	for _, p := range processes {
		p.Binary = path
	}
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	return os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %s %q \"$@\"\n", list, *binary), 0o750)
}

func confineSelf(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	runtime.GOMAXPROCS(len(cores))
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &set) // it may have ended
	}
	return err
}

func ownCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if len(cores) < 4 {
		return nil, errors.New("this needs four cores at the least")
	}
	return cores, nil
}
