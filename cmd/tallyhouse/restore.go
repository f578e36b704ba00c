package main

import (
	"bufio"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/replica"
)

func init() { root.AddCommand(restoreCommand()) }

func restoreCommand() *cobra.Command {
	var (
		self   identityFlags
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "restore FILE --id N --peers A0,A1,.. --data DIR",
		Short: "Format one founding replica's folder from a backup",
		Long: `Like "init", but the new cluster starts from a backup. Run it once for each replica,
with the same FILE. The new cluster may be of another size, and is a stranger to the old.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := self.check(); err != nil {
				return err
			}
			summary, err := verifyFile(args[0])
			if err != nil {
				return err
			}
			if err := restoreFile(args[0], self); err != nil {
				return err
			}
			return printSummary(asJSON, self.dir, summary)
		},
	}
	self.declare(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func restoreFile(path string, self identityFlags) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	watched := io.TeeReader(file, newBar("restoring", info.Size()))
	return replica.Restore(self.dir, self.id, len(self.peers), bufio.NewReaderSize(watched, 1<<20))
}
