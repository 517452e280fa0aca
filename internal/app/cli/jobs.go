package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

func jobsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "jobs [ID]",
		Short: "List imports and index builds, or show, follow, pause or cancel one",
		Args:  cobra.MaximumNArgs(1),
	}
	wait := cmd.Flags().BoolP("follow", "f", false, "show the job's progress until it ends, and exit as import would; Ctrl-C leaves it running")
	cancel := cmd.Flags().Bool("cancel", false, "cancel the job")
	pause := cmd.Flags().Bool("pause", false, "pause the index build")
	resume := cmd.Flags().Bool("resume", false, "resume the paused index build")
	badRows := cmd.Flags().Bool("errors", false, "list the job's bad rows")
	cmd.MarkFlagsMutuallyExclusive("follow", "cancel", "pause", "resume", "errors")
	return clientCommand(cmd, func(c client, args []string) error {
		if len(args) == 0 {
			if *wait || *cancel || *pause || *resume || *badRows {
				return usagef("name a job")
			}
			return c.listJobs()
		}
		id, err := strconv.ParseUint(args[0], 10, 64)
		switch {
		case err != nil:
			return usagef("%q is not a job's number", args[0])
		case *cancel:
			return c.cancel(id, true)
		case *pause:
			return sqlclient.Exec(c.Context(), c.db, fmt.Sprint("PAUSE IMPORT JOB ", id))
		case *resume:
			return sqlclient.Exec(c.Context(), c.db, fmt.Sprint("RESUME IMPORT JOB ", id))
		case *badRows:
			result, err := sqlclient.Repeat(c.Context(), c.db, fmt.Sprintf("SHOW IMPORT ERRORS %d", id))
			if err != nil {
				return err
			}
			return c.printResult(result)
		}
		job, err := sqlclient.Show(c.Context(), c.db, id)
		if err != nil {
			return err
		}
		if !*wait {
			return c.printRecord(job.Row)
		}
		if job, err = follow(c.Context(), c.db, job, c.ErrOrStderr()); err != nil {
			return err
		}
		return c.printOutcome(job)
	})
}

func (c client) listJobs() error {
	jobs, err := sqlclient.AllJobs(c.Context(), c.db)
	if err != nil {
		return err
	}
	if c.json {
		rows := []sqlclient.Row{}
		for _, job := range jobs {
			rows = append(rows, job.Row)
		}
		return printJSON(c.Command, rows)
	}
	out := newTable(c.OutOrStdout(), "JOB", "KIND", "TABLE", "STATE", "PHASE", "ROWS", "CREATED (UTC)", "SECONDS", "LABEL", "ERROR")
	for _, job := range jobs {
		phase := ""
		if job.Running() {
			phase = fmt.Sprintf("%s, %.0f%%", phaseOf(job), 100*job.Progress)
		}
		created, _, _ := strings.Cut(job.Created, ".")
		out.row(job.ID, job.Kind, cmp.Or(job.Database, "*")+"."+cmp.Or(job.Table, "*"), job.State, phase, job.Rows, created, fmt.Sprintf("%.1f", job.Seconds()), job.Label, job.Error)
	}
	return out.Flush()
}

// cancel prints how the job ended. If being cancelled was the aim, then that is the success.
func (c client) cancel(id uint64, aim bool) error {
	job, err := sqlclient.Cancel(context.WithoutCancel(c.Context()), c.db, id)
	if sqlclient.Retryable(err) {
		return fmt.Errorf("job %d may still be running: %w", id, err)
	} else if err != nil {
		return fmt.Errorf("cannot cancel job %d: %w", id, err)
	}
	err = c.printOutcome(job)
	switch {
	case job.State == "succeeded" && aim:
		return fmt.Errorf("too late to cancel: job %d had succeeded", id)
	case job.State == "succeeded":
		c.PrintErrf("Too late to cancel: job %d had succeeded.\n", id)
	case aim:
		c.PrintErrln(err)
		return nil
	}
	return err
}

// printOutcome prints a job's result, and returns its failure. The exit code tells of the job alone, even if the result
// cannot be written: a scheduler must not take a published import for a failed one.
func (c client) printOutcome(job sqlclient.Job) error {
	brokenPipe := make(chan os.Signal, 1) // which would otherwise end the process
	signal.Notify(brokenPipe, syscall.SIGPIPE)
	defer signal.Stop(brokenPipe)

	if job.Warning != "" {
		c.printWarning(job.Warning)
	}
	var err error
	if c.json {
		err = printJSON(c.Command, job.Row)
	} else if job.Err() == nil {
		_, err = fmt.Fprintln(c.OutOrStdout(), summary(job))
	}
	if err != nil {
		c.printWarning(fmt.Sprintf("cannot write the result of job %d (%s): %v", job.ID, job.State, err))
	}
	return job.Err()
}
