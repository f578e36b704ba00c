package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/accounts"
)

func init() {
	cmd := &cobra.Command{
		Use:   "accounts",
		Short: "Show, set and list accounts, apply a file of tiers, and export statements",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(showAccountCommand(), setAccountCommand(), listAccountsCommand(), tiersCommand(), applyTiersCommand(), statementsCommand())
	root.AddCommand(cmd)
}

// onAccounts completes a subcommand with the flags that lead to a store, and has it run there.
func onAccounts(cmd *cobra.Command, run func(ctx context.Context, store client.Accounts, args []string) error) *cobra.Command {
	var caller callerFlags
	var addrs []string
	var cluster string
	cmd.Flags().StringSliceVar(&addrs, "addrs", []string{"127.0.0.1:7379"}, "the --listen `addresses` of edges or replicas")
	cmd.Flags().StringVar(&cluster, "cluster", "", "use only the cluster or store of this `name`; a first split is refused while a client runs without it")
	caller.declare(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := caller.dial(cmd.Context(), addrs, cluster)
		if err != nil {
			return err
		}
		defer c.Close()
		return run(cmd.Context(), c.Accounts(), args)
	}
	return cmd
}

func (c *callerFlags) dial(ctx context.Context, addrs []string, cluster string) (*client.Client, error) {
	login, err := c.overRESP("")
	if err != nil {
		return nil, err
	}
	options := []client.Option{client.WithTLS(login.TLSConfig), client.WithCluster(cluster)}
	if login.Password != "" {
		options = append(options, client.WithPassword(login.Username, login.Password))
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Status)
	defer cancel()
	return client.Dial(ctx, addrs, options...)
}

func showAccountCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Use: "show PATH", Short: "Show an account's terms, use, money and refusals", Args: cobra.ExactArgs(1)}
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, with the totals and statements too")
	return onAccounts(cmd, func(ctx context.Context, store client.Accounts, args []string) error {
		switch a, found, err := store.Get(ctx, args[0]); {
		case err != nil:
			return err
		case !found:
			return fmt.Errorf("the customer of %q has not been set", args[0])
		case asJSON:
			return printJSON(os.Stdout, a)
		default:
			return accounts.Write(os.Stdout, args[0], a)
		}
	})
}

func setAccountCommand() *cobra.Command {
	terms := client.Terms{}
	return onAccounts(&cobra.Command{
		Use:     "set PATH [OPTION VALUE ..]",
		Short:   "Make an account, or change the options named; the value - removes one",
		Example: "  tallyhouse accounts set acme tier pro tokens/minute 500000 from 2027-03-15 suspended -",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args)%2 != 1 {
				return errors.New("give a path, and then each option and its value, with spaces between them")
			}
			for rest := args[1:]; len(rest) > 0; rest = rest[2:] {
				if _, repeated := terms[rest[0]]; repeated {
					return fmt.Errorf("%s is given twice", rest[0])
				}
				terms[rest[0]] = accounts.OptionValue(rest[0], rest[1])
			}
			return nil
		},
	}, func(ctx context.Context, store client.Accounts, args []string) error {
		return store.Set(ctx, args[0], terms)
	})
}

func listAccountsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [PREFIX]", Short: "List accounts; the prefix acme/ finds acme and all below it", Args: cobra.MaximumNArgs(1)}
	flags := cmd.Flags()
	// It is off so that a listing hides nothing unasked. There is no gain to measure, and no journal entry.
	customers := flags.Bool("customers", false, "only customers")
	spent := flags.Int("spent", 0, "only customers who have spent this `percent` of their allowance")
	below := flags.Int64("below", 0, "only customers who have less than `n` available")
	cmd.MarkFlagsMutuallyExclusive("spent", "below")
	return onAccounts(cmd, func(ctx context.Context, store client.Accounts, args []string) error {
		var filter client.Filter
		switch {
		case flags.Changed("spent"):
			filter = client.Spent(*spent)
		case flags.Changed("below"):
			filter = client.Below(*below)
		case *customers:
			filter = client.Customers()
		}
		paths, err := accounts.Paths(ctx, store, prefixIn(args), filter)
		out := bufio.NewWriter(os.Stdout)
		for _, path := range paths {
			fmt.Fprintln(out, accounts.Printable(path))
		}
		return errors.Join(err, out.Flush())
	})
}

func prefixIn(args []string) string { return append(args, "")[0] }

func tiersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tiers", Short: "Print every tier, as a file for apply", Args: cobra.NoArgs}
	return onAccounts(cmd, func(ctx context.Context, store client.Accounts, _ []string) error {
		tiers, err := accounts.Tiers(ctx, store)
		if err != nil {
			return err
		}
		return accounts.WriteTiers(os.Stdout, tiers)
	})
}

func applyTiersCommand() *cobra.Command {
	var tiers []accounts.Tier
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Give tiers the options in a YAML file, and show what changes",
		Long: `Gives each tier in the file exactly the options that it has there, and shows what changes.
Other tiers stay as they are. Nothing changes unless the whole file is right.

  tiers:
    key: {requests/minute: 60}
    pro:
      allowance: 1000000
      members: key`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			tiers, err = accounts.ReadTiers(args[0])
			return err
		},
	}
	// It is off because the command is there to change tiers; turn it on to review a file. There is no gain to measure, and no journal entry.
	dryRun := cmd.Flags().Bool("dry-run", false, "only show what would change")
	return onAccounts(cmd, func(ctx context.Context, store client.Accounts, _ []string) error {
		edits, err := accounts.Compare(ctx, store, tiers)
		for _, edit := range edits {
			fmt.Println(edit)
		}
		if err != nil {
			return err
		}
		outcome := "would change"
		if !*dryRun {
			outcome, err = "changed", accounts.Apply(ctx, store, edits)
		}
		if err == nil {
			fmt.Printf("%d of the file's %d tiers %s\n", len(edits), len(tiers), outcome)
		}
		return err
	})
}

func statementsCommand() *cobra.Command {
	var export accounts.Export
	var after, until string
	cmd := &cobra.Command{
		Use:   "statements [PREFIX]",
		Short: "Write customers' statements as CSV",
		Long: `Writes a row for each period that has ended. It has what to invoice, which is the
difference from the statement before, and then the totals. In every row,

  cost            = from_allowance + from_promotions + from_balance
  closing_balance = opening_balance + topped_up + refunded - from_balance

Four statements are kept, so the oldest may have only totals. With --after, that is an
error: subtract the totals of the last statement that you invoiced.

A name that a spreadsheet would run or alter gets an apostrophe before it. One with a
control character, or a formula after a semicolon, is percent-encoded behind '%.`,
		Example: "  tallyhouse accounts statements --after 2027-03-01 --until 2027-04-01 > march.csv",
		Args:    cobra.MaximumNArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			export, err = accounts.NewExport(prefixIn(args), after, until)
			return err
		},
	}
	cmd.Flags().StringVar(&after, "after", "", "only periods that ended after this `time`: a day in UTC, or RFC 3339")
	cmd.Flags().StringVar(&until, "until", "", "only periods that had ended by this `time`, which must have passed")
	return onAccounts(cmd, func(ctx context.Context, store client.Accounts, _ []string) error {
		onlyTotals, err := export.Write(ctx, store, os.Stdout)
		if err == nil && onlyTotals > 0 && after != "" {
			err = fmt.Errorf("the rows of %d customers begin with only totals, since their earlier statements are gone: subtract the totals that you last invoiced", onlyTotals)
		}
		return err
	})
}
