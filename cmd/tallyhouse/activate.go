package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

func init() { root.AddCommand(activateCommand()) }

func activateCommand() *cobra.Command {
	var (
		caller callerFlags
		addrs  []string
	)
	cmd := &cobra.Command{
		Use:   "activate FORMAT [--http ADDR,..]",
		Short: "End an upgrade, by putting a new format in force",
		Long: `Puts a new format in force, once every replica votes and runs a release that has it.
"tallyhouse status" gives its number. It needs an admin, and may be repeated.
Below format 10 no command is taken until then, so a majority of the replicas is enough.

This cannot be undone. Until now the release before could be installed again. From now
on it refuses the cluster and its folders, so take a backup first.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			number, err := strconv.ParseUint(args[0], 10, 16)
			if err != nil {
				return fmt.Errorf("a format is a number, such as %d, and not %q", format.Supported.Newest, args[0])
			}
			client, err := caller.Client()
			if err != nil {
				return err
			}
			if err := client.Activate(cmd.Context(), addrs, format.Number(number)); err != nil {
				return err
			}
			fmt.Printf("format %d is in force\n", number)
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&addrs, "http", []string{defaultHTTP}, "the --http `addresses` to ask, as for status")
	caller.declare(cmd.Flags())
	return cmd
}
