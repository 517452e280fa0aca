package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

func importCommand() *cobra.Command {
	request := sqlclient.Import{Options: map[string]string{}}
	var options []string
	cmd := &cobra.Command{
		Use:   "import TABLE SOURCE",
		Short: "Import files into a table, all of them or none",
		Long: "Imports SOURCE, an s3:// or file:// URL or a path, and shows the progress. Quote its wildcards.\n" +
			"If its node is lost it goes on through another. Ctrl-C cancels the job.\n\n" +
			"Exit codes: 0 published, 1 failed for good, 2 wrong usage, 75 worth running again, 130 interrupted.",
		Example: "  bulkhead import shop.orders 's3://exports/night-42/*.csv.gz' --label night-42 --with expect_files=800",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 2 {
				return fmt.Errorf("an import has one source, not %d: quote its wildcards, so that the shell leaves them alone", len(args)-1)
			}
			return cobra.ExactArgs(2)(cmd, args)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&request.Columns, "columns", nil, "the columns that the files fill (default all)")
	flags.StringArrayVarP(&options, "with", "w", nil, "an option of IMPORT INTO, as `name[=value]`; may be repeated")
	label := flags.String("label", "", "a name for this load; running it again with the same one never loads twice")
	dryRun := flags.Bool("dry-run", false, "report bad rows and duplicates, and store nothing")
	detach := flags.Bool("detach", false, "print the job and leave it running")
	return clientCommand(cmd, func(c client, args []string) (err error) {
		request.Table = args[0]
		if request.URL, err = sourceURL(args[1]); err != nil {
			return err
		}
		for _, option := range options {
			name, value, valued := strings.Cut(option, "=")
			if !valued {
				value = "true"
			}
			request.Options[strings.ToLower(name)] = value
		}
		if *label != "" {
			request.Options["label"] = *label
		}
		if *dryRun {
			request.Options["dry_run"] = "true"
		}
		// Ctrl-C waits for the job's number, or it could not cancel the job.
		job, err := sqlclient.Submit(context.WithoutCancel(c.Context()), c.db, request)
		if err != nil {
			return err
		}
		if job.State == "succeeded" && request.Options["label"] != "" && job.Kind == "import" {
			c.PrintErrf("Job %d has this label and has succeeded, so nothing is loaded again.\n", job.ID)
		}
		if *detach || request.Options["detached"] == "true" {
			return c.printOutcome(job)
		}
		job, err = follow(c.Context(), c.db, job, c.ErrOrStderr())
		if err != nil && c.Context().Err() != nil {
			c.PrintErrf("Cancelling job %d. Press Ctrl-C again to leave without waiting.\n", job.ID)
			return c.cancel(job.ID, false)
		}
		if err != nil {
			return err
		}
		return c.printOutcome(job)
	})
}

func sourceURL(source string) (string, error) {
	if strings.Contains(source, "://") {
		return source, nil
	}
	path, err := filepath.Abs(source)
	return "file://" + path, err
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

// printOutcome prints a job's result, and returns its failure.
func (c client) printOutcome(job sqlclient.Job) error {
	if c.json {
		if err := printJSON(c.Command, job.Row); err != nil {
			return err
		}
	} else if job.Err() == nil {
		fmt.Fprintln(c.OutOrStdout(), summary(job))
	}
	return job.Err()
}

func jobsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "jobs [ID]",
		Short: "List imports and index builds, or show, follow or cancel one",
		Args:  cobra.MaximumNArgs(1),
	}
	wait := cmd.Flags().BoolP("follow", "f", false, "show the job's progress until it ends, and exit as import would; Ctrl-C leaves it running")
	cancel := cmd.Flags().Bool("cancel", false, "cancel the job")
	badRows := cmd.Flags().Bool("errors", false, "list the job's bad rows")
	cmd.MarkFlagsMutuallyExclusive("follow", "cancel", "errors")
	return clientCommand(cmd, func(c client, args []string) error {
		if len(args) == 0 {
			if *wait || *cancel || *badRows {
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
		case *badRows:
			return c.query(c.db, fmt.Sprintf("SHOW IMPORT ERRORS %d", id))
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
	jobs, err := sqlclient.Jobs(c.Context(), c.db, "SHOW IMPORT JOBS")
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
	out := newTable(c.OutOrStdout(), "JOB", "KIND", "TABLE", "STATE", "PHASE", "ROWS", "SECONDS", "LABEL", "ERROR")
	for _, job := range jobs {
		phase := ""
		if job.Running() {
			phase = fmt.Sprintf("%s, %.0f%%", phaseOf(job), 100*job.Progress)
		}
		out.row(job.ID, job.Kind, job.Database+"."+job.Table, job.State, phase, job.Rows, fmt.Sprintf("%.1f", job.Seconds()), job.Label, job.Error)
	}
	return out.Flush()
}
