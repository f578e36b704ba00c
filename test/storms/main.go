//go:build linux

// Storms plays twenty-two retry storms against real processes, and fails unless service is
// normal within two seconds of each one's cause. No caller names a deadline, unless -named says so.
//
// Each storm gets a new cluster. Its usual load is a share of the capacity that has just been
// measured with the same callers on the same cores. The edge, the replicas and the callers
// keep to cores of their own, and the callers need most: give it a calm machine with 20.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
)

var (
	binary = flag.String("binary", "bin/tallyhouse", "the program to test")
	dir    = flag.String("dir", "", "where the replicas' folders go (default: a temporary folder)")
	only   = flag.String("only", "", "play only the storms whose names match this `pattern`")
	share  = flag.Float64("share", 0.85, "the usual load, as a share of the capacity")
	rate   = flag.Float64("rate", 0, "the usual load in requests a second, in place of a share")
	giveUp = flag.Duration("give-up", 0, "the callers' timeout (default: 20 ms for a crowd, 250 ms for gateways, 100 ms for libraries)")
	named  = flag.Bool("named", false, "have the callers name their timeout as a deadline")
)

var storms = []storm{
	{crowd, oneCore, pause},
	{crowd, oneCore, surge},
	{crowd, twoCores, pause},
	{crowd, twoCores, surge},
	{crowd, replicas, stall},
	{gateways, oneCore, stall},
	{gateways, oneCore, restart},
	{gateways, twoCores, surge},
	{gateways, twoCores, restart},
	{gateways, replicas, stall},
	{redisPools, oneCore, stall},
	{redisPools, oneCore, surge},
	{redisPools, twoCores, pause},
	{redisPools, replicas, stall},
	{httpPools, oneCore, stall},
	{httpPools, oneCore, surge},
	{httpPools, twoCores, pause},
	{httpPools, replicas, stall},
	{grpcChannels, oneCore, stall},
	{grpcChannels, twoCores, surge},
	{goClients, replicas, stall},
	{goClients, twoCores, surge},
}

func main() {
	flag.Parse()
	if err := playAll(); err != nil {
		fmt.Fprintln(os.Stderr, "storms:", err)
		os.Exit(1)
	}
}

func playAll() error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	cores, err := ownCores()
	if err != nil {
		return err
	}
	played, ended := 0, 0
	for _, s := range storms {
		if !wanted.MatchString(s.String()) {
			continue
		}
		played++
		if ok, err := s.play(cores); err != nil {
			fmt.Printf("%v: NO VERDICT: %v\n", s, err)
		} else if ok {
			ended++
		}
	}
	if fmt.Printf("%d of %d storms ended within %d s\n", ended, played, allowedSeconds); ended < played || played == 0 {
		return fmt.Errorf("not every storm ended")
	}
	return nil
}
