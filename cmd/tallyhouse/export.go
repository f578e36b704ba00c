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
  sliding   what still counts             when nothing does
  bucket                                  when it is full again
  hold      amount held                   when that comes back
  books     used in one period            that period's end
  string    its text                      its time to live, if it has one
  list, set its elements                  the same
  hash      each field, then its value    the same
  zset      each member, then its score   the same
  tier      each option, then its value
  customer  balance, options and totals   its period's end
  level     usage as last written, options
  statement number, tier and totals       that period's end
  call      amounts held                  when it lapses

In CSV, a collection's value is itself a line of CSV, and the kind of a key in
database 2 ends in @2. In JSON, the last nine have "items" in place of "value",
and a field that is not UTF-8 is in base64, under its name with "_base64".`,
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
