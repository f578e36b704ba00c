package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

func init() { root.AddCommand(promoteCommand()) }

func promoteCommand() *cobra.Command {
	var (
		self            identityFlags
		asJSON, partial bool
		rewind          rewindFlag
		beside          []string
		whole           bool
	)
	cmd := &cobra.Command{
		Use:   "promote FILE --id N --peers A0,A1,.. --data DIR",
		Short: "Make a follower a founding replica, when its cluster is gone",
		Long: `Like "restore", but for a stopped follower's folder. FILE is what "backup --salvage" has
saved of the follower that got furthest. Run it once for each follower, with the same FILE.

It says what is lost. The new cluster has a new name, and while it runs it stops for good
every replica of the old one that it can reach. So never use it for a drill: use "restore".`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := self.check(); err != nil {
				return err
			}
			target := backup.Restore{Dir: self.dir, ID: self.id, Replicas: len(self.peers), Beside: beside, WholeStore: whole, Rewind: rewind.given(cmd), RepeatPeriods: rewind.repeatPeriods}
			summary, loss, err := target.Promote(args[0], partial)
			if err != nil {
				return err
			}
			if self.markFounded(); asJSON {
				return printJSON(os.Stdout, map[string]any{"backup": summary, "loss": loss})
			}
			_, err = fmt.Printf("%s holds %s\n%s\n", self.dir, summary, loss)
			return err
		},
	}
	self.declare(cmd)
	rewind.declare(cmd)
	declareWholeStore(cmd, &whole)
	cmd.Flags().StringSliceVar(&beside, "beside", nil, "as for restore, since the followers may have missed a split or a change of a plan: new backup `files` of running groups")
	// This promotes a follower whose folder is damaged. It is off because that may be the only copy of what lies beyond the damage;
	// turn it on once the folder has been copied, or given up. There is no gain to measure; journal/bugs/4002 has the reasons.
	cmd.Flags().BoolVar(&partial, "partial", false, "give up whatever lies beyond any damage in this follower's folder")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
