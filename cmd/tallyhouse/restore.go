package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func init() { root.AddCommand(restoreCommand()) }

func restoreCommand() *cobra.Command {
	var (
		self    identityFlags
		storage storageFlags
		asJSON  bool
		rewind  rewindFlag
		keep    bool
		group   int
		alone   bool
		beside  []string
		whole   bool
		child   string
	)
	cmd := &cobra.Command{
		Use:   "restore FILE --id N --peers A0,A1,.. --data DIR",
		Short: "Format one founding replica's folder from a backup",
		Long: `Like "init", but the new cluster starts from a backup. Run it once for each replica,
with the same FILE. The new cluster may be of another size, and is a stranger to the old.
It is in this release's newest format, or in that of --beside. FILE may be "-" for standard input,
or a place that "backup s3://bucket/prefix --list" shows.

For a store with several groups, FILE is the folder that "backup" made. Its files must
cover every slot once. With --alone, FILE is one group's, such as a salvaged one.

No backup knows of later splits. So give --whole-store if the cluster has never been split, or
no other group runs on. Otherwise give --beside, to learn of splits and plans from those that do.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := self.check(); err != nil {
				return err
			}
			target := backup.Restore{Dir: self.dir, ID: self.id, Replicas: len(self.peers), KeepFormat: keep, Alone: alone, Beside: beside, WholeStore: whole, Rewind: rewind.given(cmd), RepeatPeriods: rewind.repeatPeriods}
			if cmd.Flags().Changed("group") {
				target.Group = &group
			}
			if cmd.Flags().Changed("child") {
				slots, err := slot.ParseSet(child)
				if err != nil {
					return fmt.Errorf("--child: %w", err)
				}
				target.Child = slots
			}
			return storage.read(cmd.Context(), args[0], func(_, path string) error {
				summary, err := target.FromFile(path)
				if err != nil {
					return err
				}
				self.markFounded()
				return printSummary(os.Stdout, asJSON, self.dir, summary)
			})
		},
	}
	self.declare(cmd)
	storage.declare(cmd.Flags())
	cmd.Flags().IntVar(&group, "group", 0, "this replica's group, by the number that status shows for it")
	// This lets one group be salvaged or resized while the others run. It is off so that one file is not taken for a
	// whole store's backup. There is no gain to measure; journal/1780 has the reasons.
	cmd.Flags().BoolVar(&alone, "alone", false, "restore one group of a store from its own file, without the other groups' files")
	cmd.Flags().StringSliceVar(&beside, "beside", nil, "new backup `files` of running groups: all that were split from this one after FILE was taken, or else any one; the same on every replica")
	cmd.Flags().StringVar(&child, "child", "", "make the lost group that got these `slots` in a split, from a FILE that was taken before; name its parent in --beside")
	declareWholeStore(cmd, &whole)
	rewind.declare(cmd)
	// This lets the release before run the new cluster. It is off because commands then keep that release's meanings; turn it on
	// for a restore in the middle of an upgrade. There is no gain to measure; journal/1421 has the reasons.
	cmd.Flags().BoolVar(&keep, "keep-format", false, "stay in the backup's format, or 10 if that is older, so that the release before can still be installed; the same on every replica")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func declareWholeStore(cmd *cobra.Command, whole *bool) {
	// This lets a cluster be founded with no look at other groups. It is off because one that runs on may have this one's slots or newer
	// plans; turn it on if there has been no split, for a drill, or when every group goes back. There is no gain to measure; journal/bugs/9707 has the reasons.
	cmd.Flags().BoolVar(whole, "whole-store", false, "your word that the cluster has never been split, or that no other group of its store runs on")
}

// rewindFlag is for every command that founds a cluster from a backup.
type rewindFlag struct {
	by            time.Duration
	repeatPeriods bool
}

func (r *rewindFlag) declare(cmd *cobra.Command) {
	// This gives keys their right lives back after the cluster's clock has been wrong. It is off because it would shift every
	// life in a sound backup; turn it on only after such a jump. The gain was not measured (journal/bugs/470).
	cmd.Flags().DurationVar(&r.by, "rewind", 0, "move every time in the backup back by this much, after the cluster's clock has jumped forward, or forward if negative; the same on every replica (default: forward by the lag that the backup records)")
	// This lets a rewind go back further than some books reach. It is off because those keys can then get an allowance
	// twice; turn it on once you have kept the list of them. There is no gain to measure; journal/bugs/5102 has the reasons.
	cmd.Flags().BoolVar(&r.repeatPeriods, "repeat-periods", false, "your word that what --rewind has listed may get an earlier period's allowance or limit again")
}

// given is nil if the flag was not.
func (r *rewindFlag) given(cmd *cobra.Command) *time.Duration {
	if !cmd.Flags().Changed("rewind") {
		return nil
	}
	return &r.by
}
