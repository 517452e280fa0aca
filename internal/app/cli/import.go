package cli

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/bulk/plan"
)

func importCommand() *cobra.Command {
	var request sqlclient.Import
	var options []string
	var local bool
	cmd := &cobra.Command{
		Use:   "import TABLE SOURCE...",
		Short: "Import files into a table, all of them or none",
		Long: "Imports each SOURCE, an s3:// or file:// URL or a path, as one job, and shows the progress. Quote its wildcards.\n" +
			"With --local each is a file on this machine, or - for standard input, and is sent to the cluster.\n" +
			"If its node is lost it goes on through another. Ctrl-C cancels the job, if this command has started it.\n\n" +
			"--with takes every option of IMPORT INTO, with its value as it is, unquoted: dialect=mysql, compression=gzip, null=, skip_loaded.\n\n" +
			"Exit codes: 0 published, now or earlier under the label, 1 failed for good, 2 wrong usage,\n" +
			"75 worth running again, as when files have yet to arrive, 130 interrupted.",
		Example: "  bulkhead import shop.orders 's3://exports/night-42/*.csv.gz' --label night-42 --with expect_files=800",
		Args: func(cmd *cobra.Command, args []string) error {
			// Names that a shell has expanded would miss the checks of a wildcard, such as that for half-copied files.
			isBareName := func(source string) bool {
				return !strings.Contains(source, "://") && !strings.ContainsAny(source, "*?")
			}
			if !local && len(args) > 2 && slices.ContainsFunc(args[1:], isBareName) {
				return errors.New("one source among several is a plain path: quote its wildcards, so that the shell leaves them alone, or give it as a URL")
			}
			return cobra.MinimumNArgs(2)(cmd, args)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&request.Columns, "columns", nil, "the columns that the files fill (default all)")
	flags.StringArrayVar(&request.Set, "set", nil, "`column=expression`, in which @name is the files' column of that name; may be repeated")
	flags.StringVar(&request.Where, "where", "", "import only the rows that meet this `condition`, after --set")
	flags.StringArrayVarP(&options, "with", "w", nil, "an option of IMPORT INTO, as `name[=value]`; may be repeated")
	flags.BoolVar(&local, "local", false, "send this machine's files, which the nodes need not be able to read")
	label := flags.String("label", "", "a name for this load; running it again with the same one never loads twice")
	dryRun := flags.Bool("dry-run", false, "report bad rows and duplicates, and store nothing")
	detach := flags.Bool("detach", false, "print the job and leave it running")
	return clientCommand(cmd, func(c client, args []string) (err error) {
		request.Table = args[0]
		if local {
			request.Files, err = localFiles(args[1:], c.InOrStdin())
		} else {
			request.URLs, err = sourceURLs(args[1:])
		}
		if err != nil {
			return err
		}
		if flags.Changed("where") && request.Where == "" { // as from a shell variable that is not set
			return usagef("--where needs a condition")
		}
		if flags.Changed("label") {
			options = append(options, "label="+*label)
		}
		if request.Options, err = readOptions(options); err != nil {
			return err
		}
		if request.Options["label"] != "" {
			refuseEmptyPipes(request.Files)
		}
		if *dryRun {
			request.Options["dry_run"] = "true"
		}
		return c.runImport(request, *detach || request.Options["detached"] == "true")
	})
}

// readOptions takes each as name or name=value.
func readOptions(options []string) (map[string]string, error) {
	values := map[string]string{}
	for _, option := range options {
		name, value, valued := strings.Cut(option, "=")
		if name = strings.ToLower(name); !valued && plan.NeedsValue(name) {
			return nil, usagef("the option %s needs = and a value", name)
		} else if !valued {
			value = "true"
		}
		if earlier, repeated := values[name]; repeated && earlier != value {
			return nil, usagef("the option %s is given twice", name)
		}
		values[name] = value
	}
	return values, nil
}

// runImport submits the import, and follows it to its end unless detach is set.
func (c client) runImport(request sqlclient.Import, detach bool) error {
	job, err := sqlclient.Submit(c.Context(), c.db, request)
	if err != nil {
		return err
	}
	if job.Attached != 0 && job.Running() {
		c.PrintErrf("Job %d already has this label, so no other is started.\n", job.ID)
	}
	return c.see(job, detach)
}

// see follows a job to its end, unless detach is set, and prints its outcome.
func (c client) see(job sqlclient.Job, detach bool) (err error) {
	if detach {
		return c.printOutcome(job)
	}
	job, err = follow(c.Context(), c.db, job, c.ErrOrStderr())
	if err != nil && c.Context().Err() != nil && job.Attached == 0 { // an earlier command's job is not this one's to end
		c.PrintErrf("Cancelling job %d. Press Ctrl-C again to leave without waiting.\n", job.ID)
		return c.cancel(job.ID, false)
	}
	if err != nil {
		return err
	}
	return c.printOutcome(job)
}

func sourceURLs(sources []string) (urls []string, err error) {
	urls = make([]string, len(sources))
	for i, source := range sources {
		if urls[i], err = sourceURL(source); err != nil {
			return nil, err
		}
	}
	return urls, nil
}

func sourceURL(source string) (string, error) {
	if strings.Contains(source, "://") {
		return source, nil
	}
	path, err := filepath.Abs(source)
	return "file://" + path, err
}
