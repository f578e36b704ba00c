package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

func init() { root.AddCommand(exportCommand()) }

func exportCommand() *cobra.Command {
	var export backup.Export
	var storage storageFlags
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Write a backup's keys as CSV or JSON lines",
		Long: `Writes a row for each key and each open hold of a backup, in no order:

  kind      value                         expires
  counter   balance, open holds deducted  its time to live, if it has one
  window    used so far                   the window's end
  bucket                                  when it is full again
  hold      amount held                   when that comes back`,
		Example: "  tallyhouse export march.backup --prefix usage: > usage.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return storage.read(cmd.Context(), args[0], func(_, path string) error { return export.WriteFile(os.Stdout, path) })
		},
	}
	// JSON lines are off because spreadsheets read CSV; turn them on for programs. There is no gain to measure, and no journal
	// entry.
	cmd.Flags().BoolVar(&export.JSON, "json", false, "write JSON lines instead of CSV")
	cmd.Flags().StringVar(&export.Prefix, "prefix", "", "only the keys that begin with this `text`")
	storage.declare(cmd.Flags())
	return cmd
}
