package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
)

func init() { root.AddCommand(checkCommand()) }

func checkCommand() *cobra.Command {
	var options check.FileOptions
	var asJSON bool
	var key string
	cmd := &cobra.Command{
		Use:   "check RECORD...",
		Short: "Judge what bench recorded: is it linearizable, and is each charge counted once?",
		Long: `Judge the records that "bench --record" wrote. Give all the records that
touched the keys, from their loading to their audit.

It succeeds only if it finds, for every key, an order of the commands that
explains every reply. A search that gives up is not a pass.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if key != "" {
				return check.ShowKey(cmd.OutOrStdout(), paths, key)
			}
			options.Progress = check.PrintProgress(cmd.ErrOrStderr())
			report, err := check.Files(cmd.Context(), paths, options)
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				report.Print(cmd.OutOrStdout())
			}
			// The findings have been printed, so the bare verdict will do.
			return cmp.Or(err, errors.Unwrap(report.Err()))
		},
	}
	f := cmd.Flags()
	f.DurationVar(&options.Tolerance, "tolerance", 50*time.Millisecond, "how far the store's clock may be from the records'; loosens only expiry and limiters")
	f.DurationVar(&options.Uncertainty, "clock-uncertainty", 0, "how far each record's clock may be from true, beyond what it states")
	f.IntVar(&options.Patience, "patience", check.DefaultPatience, "steps that a search may take without getting further")
	f.IntVar(&options.Workers, "workers", 0, "shards to judge at once (default: one a core, up to 8)")
	f.StringVar(&options.TempDir, "temp", "", "`folder` for about 40 bytes a command")
	f.StringVar(&key, "show", "", "judge nothing, and print the commands on this `key`")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	f.BoolVar(&asJSON, "json", false, "print the verdict as JSON")
	return cmd
}
