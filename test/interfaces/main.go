//go:build linux

// Interfaces times a small request, "take 1 from this window", and a large one on eight long keys, over RESP, HTTP, gRPC,
// the Go client and a script, each with and without TLS. It uses stock clients, five replicas and one edge, and checks every answer.
//
// Each is timed at a steady rate, with waits counted from when a request was due, and then as fast as a fixed
// number of callers can go. It fails on a wrong answer. The clients need most of the cores: give it a calm machine with 32.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"time"
)

var (
	binary  = flag.String("binary", "bin/tallyhouse", "the program to time")
	dir     = flag.String("dir", "", "where the replicas' folders go (default: a temporary folder)")
	only    = flag.String("only", "", "time only the rows whose names match this `pattern`")
	rate    = flag.Int("rate", 20_000, "the steady load, in requests a second")
	callers = flag.Int("callers", 1024, "how many requests are in flight at the peak")
	length  = flag.Duration("length", 3*time.Second, "of each measurement")
)

func main() {
	flag.Parse()
	wanted, err := regexp.Compile(*only)
	if err == nil && (*rate < 1 || *callers < 1 || *length <= 0) {
		err = errors.New("-rate, -callers and -length must be above zero")
	}
	if err == nil {
		fmt.Println("| | p50, ms | p99, ms | peak, thousands a second | edge, µs | replicas, µs | client, µs | failed |\n|---|---|---|---|---|---|---|---|")
		err = errors.Join(timeAll(wanted, false), timeAll(wanted, true))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "interfaces:", err)
		os.Exit(1)
	}
}

func timeAll(wanted *regexp.Regexp, secure bool) error {
	s, err := startSite(secure)
	if err != nil {
		return err
	}
	defer s.close()
	for _, way := range ways {
		for _, size := range sizes {
			name := way.name + ", " + size.name
			if secure {
				name += ", TLS"
			}
			if !wanted.MatchString(name) {
				continue
			}
			if err := timeOne(s, way, size, name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// timeOne prints a row. Its processor times are for each request at the peak.
func timeOne(s *site, way way, size size, name string) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	take, err := way.connect(ctx, s)
	if err != nil {
		return err
	}
	l := newLoad(way.name, size, take)
	l.saturate(time.Second) // which opens the connections
	waits := l.steady(*length)
	before, began := s.processorTime(), time.Now()
	answers := l.saturate(*length)
	took, after := time.Since(began), s.processorTime()
	each := func(spent time.Duration) float64 { return spent.Seconds() * 1e6 / float64(max(answers, 1)) }
	ms := func(percent int) float64 { return waits[len(waits)*percent/100].Seconds() * 1e3 }
	fmt.Printf("| %s | %.1f | %.1f | %.0f | %.1f | %.1f | %.1f | %d |\n", name, ms(50), ms(99), float64(answers)/took.Seconds()/1e3,
		each(after.edge-before.edge), each(after.replicas-before.replicas), each(after.client-before.client), l.failed.Load())
	if answers == 0 {
		return fmt.Errorf("nothing was answered: %w", *l.failure.Load())
	}
	return l.verdict()
}
