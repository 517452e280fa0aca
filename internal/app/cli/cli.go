// Package cli is the bulkhead command line.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

// Exit codes, for schedulers.
const (
	exitFinal       = 1   // running it again will fail again
	exitUsage       = 2   // the command line is wrong
	exitRetryable   = 75  // EX_TEMPFAIL: the same command may succeed later
	exitInterrupted = 130 // stopped by Ctrl-C or SIGTERM
)

// usageError is a mistake on the command line that only the command itself can see.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Main runs the command line of this process, and returns its exit code.
func Main(version string) int {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = info.Main.Version
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	parsed := false
	root := &cobra.Command{
		Use:           "bulkhead",
		Short:         "Bulk imports into a sharded, replicated SQL store: fenced, verified, all or nothing",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
			parsed = err == nil
			return err
		},
	}
	addGroup(root, "On one machine", demoCommand(), upCommand(), downCommand(), benchCommand())
	addGroup(root, "Clients", importCommand(), exportCommand(), backupCommand(), restoreCommand(), undoCommand(),
		jobsCommand(), checkCommand(), statusCommand(), sqlCommand(),
		drainCommand(), giveUpCommand(), giveUpMetaCommand(), addMetaCommand(), removeMetaCommand(),
		acceptLossCommand(), acceptCatalogCommand())
	addGroup(root, "Standing tasks", taskCommands()...)
	addGroup(root, "On real machines", certsCommand(), metaCommand(), nodeCommand(), upgradeCommand())

	root.AddCommand(&cobra.Command{Use: "version", Short: "Print this binary's version", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), root.Name(), "version", version)
		return err
	}})

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	for line := range strings.SplitSeq("bulkhead: "+err.Error(), "\n") {
		fmt.Fprintln(os.Stderr, plain(strings.ReplaceAll(line, "\t", "  ")))
	}
	_, misused := errors.AsType[usageError](err)
	switch {
	case misused || !parsed:
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	case ctx.Err() != nil:
		return exitInterrupted
	case sqlclient.Retryable(err):
		return exitRetryable
	}
	return exitFinal
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
	}
	root.AddCommand(commands...)
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func printJSON(cmd *cobra.Command, value any) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// size is a flag for bytes, such as 512MiB.
type size int64

func (s *size) Type() string { return "size" }

func (s *size) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

func (s *size) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if *s = size(bytes); err != nil || *s <= 0 {
		return errors.New("not a size such as 512MiB or 8GiB")
	}
	return nil
}
