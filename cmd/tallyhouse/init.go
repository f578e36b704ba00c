package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

func init() { root.AddCommand(initCommand()) }

func initCommand() *cobra.Command {
	var self identityFlags
	var ifEmpty bool
	var group groupFlags
	cmd := &cobra.Command{
		Use:   "init --id N --peers A0,A1,.. --data DIR",
		Short: "Format one founding replica's folder",
		Long: `Formats one founding replica's folder. Run it once for each replica of a new cluster.

Never run it to replace a lost disk: a majority of such folders would found a new
cluster with no keys. Start "serve" on the empty folder, and it will rejoin.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := self.check(); err != nil {
				return err
			}
			ownership, err := group.ownership()
			if err != nil {
				return err
			}
			found := offline.InitGroup
			if ifEmpty {
				found = offline.InitUnattended
			}
			if err := found(self.dir, self.id, len(self.peers), ownership); ifEmpty && errors.Is(err, offline.ErrNotEmpty) {
				fmt.Printf("%s is in use, and has been left as it is\n", self.dir)
				return nil
			} else if err != nil {
				return err
			}
			if !ifEmpty { // without a marker the first start waits for the other founders, who may know of an earlier disk
				self.markFounded()
			}
			fmt.Printf("%s is ready for replica %d of %d\n", self.dir, self.id, len(self.peers))
			if ownership != nil {
				fmt.Printf("its group owns slots %s of store %s\n", ownership.Slots(), ownership.Name)
			}
			return nil
		},
	}
	self.declare(cmd)
	group.declare(cmd)
	// This lets init run before every start of a pod that is being founded. It is off because a second init is usually a
	// mistake that should be heard of; turn it on only in a step that may be repeated. The gain was not measured
	// (journal/bugs/250).
	cmd.Flags().BoolVar(&ifEmpty, "if-empty", false, "succeed, and change nothing, if the folder is in use; this founds no lone replica, and the first start waits for all founders")
	return cmd
}

// identityFlags say which replica is meant, to init, serve and restore.
type identityFlags struct {
	id             int
	peers          []string
	dir, markerDir string
}

func (f *identityFlags) declare(cmd *cobra.Command) {
	f.offer(cmd)
	cmd.MarkFlagRequired("id")
	cmd.MarkFlagRequired("peers")
}

// offer is declare for a command that can do without an id.
func (f *identityFlags) offer(cmd *cobra.Command) {
	cmd.Flags().IntVar(&f.id, "id", 0, "this replica's index in --peers, from 0")
	cmd.Flags().StringSliceVar(&f.peers, "peers", nil, "the `addresses` at which the 1, 3, 5 or 7 replicas reach each other")
	cmd.Flags().StringVar(&f.dir, "data", "", "this replica's `folder`")
	cmd.Flags().StringVar(&f.markerDir, "marker-dir", "", "a `folder` in memory, for the file that tells a restart from a reboot (default: in /dev/shm)")
	cmd.MarkFlagRequired("data")
}

// markFounded only warns, since the folder is good without a marker.
func (f *identityFlags) markFounded() {
	if err := offline.MarkFoundedAt(marker.Place{Dir: f.markerDir, Folder: f.dir, Replica: f.id}); err != nil {
		fmt.Fprintf(os.Stderr, "the folder has no marker, so its first start counts as one after a reboot: %v\n", err)
	}
}

func (f *identityFlags) check() error {
	switch n := len(f.peers); {
	case !slices.Contains([]int{1, 3, 5, 7}, n):
		return fmt.Errorf("a cluster has 1, 3, 5 or 7 replicas, not %d", n)
	case f.id < 0 || f.id >= n:
		return fmt.Errorf("--id is an index in --peers, from 0 to %d, not %d", n-1, f.id)
	case len(slices.Compact(slices.Sorted(slices.Values(f.peers)))) < n:
		return fmt.Errorf("--peers lists an address twice")
	}
	return nil
}
