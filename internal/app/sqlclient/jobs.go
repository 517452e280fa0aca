package sqlclient

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/sqlexpr"
)

const (
	// attemptLimit is how long a node may stay silent before another is asked.
	attemptLimit = 15 * time.Second
	// outageLimit is how long a client waits for the cluster to come back.
	outageLimit = 2 * time.Minute
	retryPause  = 250 * time.Millisecond
)

// Job is a row of SHOW IMPORT JOBS.
type Job struct {
	ID           uint64     `json:"job_id"`
	Kind         string     `json:"kind"`
	Database     string     `json:"database_name"`
	Table        string     `json:"table_name"`
	State        string     `json:"state"`
	Phase        string     `json:"phase"`
	Replans      int        `json:"replans"`
	Files        int64      `json:"files"`
	Bytes        int64      `json:"bytes"`
	BytesDone    int64      `json:"bytes_done"`
	Rows         int64      `json:"rows"`
	SkippedRows  int64      `json:"skipped_rows"`
	FilteredRows int64      `json:"filtered_rows"`
	Progress     float64    `json:"progress"`
	Label        string     `json:"label"`
	WaitingFor   uint64     `json:"waiting_for"`
	SlowedBy     string     `json:"slowed_by"`
	Warning      string     `json:"warning"`
	Error        string     `json:"error"`
	ErrorKind    fault.Kind `json:"error_kind"`
	Created      string     `json:"created"`
	Timeline     []Phase    `json:"timeline"`

	SkippedFiles int64 `json:"skipped_files"`
	IgnoredFiles int64 `json:"ignored_files"`

	ReplacedRows  int64 `json:"replaced_rows"`
	DuplicateRows int64 `json:"duplicate_rows"`
	DeletedRows   int64 `json:"deleted_rows"`
	// Attached is 1 if Submit found the job by its label, and started none.
	Attached int `json:"attached"`

	// Row has every column.
	Row Row `json:"-"`
}

// Phase is one stretch of a job's timeline.
type Phase struct {
	Phase   string  `json:"phase"`
	Seconds float64 `json:"seconds"`
}

// Running reports whether the job has yet to end.
func (j Job) Running() bool { return j.State == "running" || j.State == "paused" }

// Seconds is how long the job has taken.
func (j Job) Seconds() (seconds float64) {
	for _, phase := range j.Timeline {
		seconds += phase.Seconds
	}
	return seconds
}

// WorkingSeconds is what the job's rate is of. It leaves out the wait for the table, but not the listing, during which rows are read.
func (j Job) WorkingSeconds() (seconds float64) {
	for _, phase := range j.Timeline {
		if phase.Phase != "claim" {
			seconds += phase.Seconds
		}
	}
	return seconds
}

// Err is why the job failed or was cancelled, or else nil.
func (j Job) Err() error {
	switch j.State {
	case "failed":
		return fault.New(j.ErrorKind, "job %d failed: %s", j.ID, j.Error)
	case "cancelled":
		return fault.New(fault.Cancelled, "job %d was cancelled, and changed nothing", j.ID)
	}
	return nil
}

// Jobs runs a statement that returns jobs' rows.
func Jobs(ctx context.Context, db *sql.DB, statement string, args ...any) ([]Job, error) {
	return jobsOf(Query(ctx, db, statement, args...))
}

// AllJobs lists those that the user may see.
func AllJobs(ctx context.Context, db *sql.DB) ([]Job, error) {
	return jobsOf(Repeat(ctx, db, "SHOW IMPORT JOBS"))
}

func jobsOf(result Result, err error) ([]Job, error) {
	if err != nil {
		return nil, err
	}
	jobs := make([]Job, len(result.Rows))
	for i, row := range result.Rows {
		if err := row.Decode(&jobs[i]); err != nil {
			return nil, fmt.Errorf("read a job's row: %w", err)
		}
		jobs[i].Row = row
	}
	return jobs, nil
}

// Import is an IMPORT INTO statement.
type Import struct {
	Table   string // "table" or "database.table"
	Columns []string
	// Set and Where are SQL, without their keywords.
	Set   []string
	Where string
	URLs  []string
	// Files are the client's own, in place of URLs.
	Files   []File
	Options map[string]string // a bare option is "true"
}

var optionName = regexp.MustCompile(`^[a-z_]+$`)

// Submit starts the import and returns its job. An import with no label gets a
// random one, which outlasts the history of jobs. The end of ctx stops only the sending of Files.
func Submit(ctx context.Context, db *sql.DB, request Import) (job Job, err error) {
	var statement strings.Builder
	statement.WriteString("IMPORT INTO " + QuoteName(request.Table))
	if len(request.Columns) > 0 {
		var columns []string
		for _, column := range request.Columns {
			columns = append(columns, quoteIdentifier(column))
		}
		statement.WriteString(" (" + strings.Join(columns, ", ") + ")")
	}
	// The driver would take a question mark in an expression for a parameter, so the statement has none.
	// A line break ends any comment.
	if len(request.Set) > 0 {
		statement.WriteString(" SET " + strings.Join(request.Set, "\n, ") + "\n")
	}
	var urls []string
	for _, file := range request.Files {
		urls = append(urls, sqlexpr.QuoteText(source.LocalScheme+file.Name))
	}
	for _, url := range request.URLs {
		urls = append(urls, sqlexpr.QuoteText(url))
	}
	statement.WriteString(" FROM " + strings.Join(urls, ", "))
	if request.Where != "" {
		statement.WriteString(" WHERE (" + request.Where + "\n)")
	}
	statement.WriteString(" WITH detached")
	options := map[string]string{"label": "auto-" + strings.ToLower(rand.Text())}
	maps.Copy(options, request.Options)
	delete(options, "detached")
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if !optionName.MatchString(name) {
			return Job{}, fault.New(fault.BadInput, "%q is not an option's name", name)
		}
		statement.WriteString(", " + name + " = " + sqlexpr.QuoteText(options[name]))
	}
	// An interrupt waits for the job's number, or it could not cancel the job.
	lasting := context.WithoutCancel(ctx)
	if err := reach(lasting, db); err != nil {
		return Job{}, err
	}
	if request.Files == nil {
		job, err = submitOnce(lasting, db, statement.String())
	} else {
		job, err = submitWithFiles(ctx, db, request, statement.String())
	}
	if err == nil && request.Options["label"] == "" {
		job.setAttached(0) // a random label can only have led to this call's own job
	}
	return job, err
}

func (j *Job) setAttached(attached int) {
	j.Attached, j.Row["attached"] = attached, attached
}

// Show returns a job.
func Show(ctx context.Context, db *sql.DB, id uint64) (Job, error) {
	return insist(ctx, db, "SHOW IMPORT JOB "+strconv.FormatUint(id, 10))
}

// Follow reports a job until it ends, through another node if its own is lost.
// The error is about following: see Job.Err for the job's own.
func Follow(ctx context.Context, db *sql.DB, job Job, report func(Job)) (Job, error) {
	pauses := wait.Backoff{First: 10 * time.Millisecond, Longest: 200 * time.Millisecond}
	for report(job); job.Running(); report(job) {
		if !pauses.Sleep(ctx) {
			return job, ctx.Err()
		}
		next, err := Show(ctx, db, job.ID)
		if job.Attached != 0 && err != nil && fault.From(err).Code == erSpecificAccessDenied {
			return job, fault.New(fault.Unavailable, "job %d has the label and is still running, but it is another account's: %w", job.ID, err)
		} else if fault.Is(err, fault.BadInput) { // as when the history has dropped it
			return job, fault.Undecided(fmt.Errorf("job %d cannot be followed: %w", job.ID, err))
		} else if err != nil {
			return job, err
		}
		next.setAttached(job.Attached)
		job = next
	}
	return job, nil
}

// Cancel cancels a job, and returns it as it ended: it may have been published first.
func Cancel(ctx context.Context, db *sql.DB, id uint64) (Job, error) {
	refusal := persist(ctx, db, func(ctx context.Context) error {
		return Exec(ctx, db, "CANCEL IMPORT JOB "+strconv.FormatUint(id, 10))
	})
	if Retryable(refusal) {
		return Job{}, refusal
	}
	job, err := Show(ctx, db, id)
	if err == nil && job.Running() {
		err = refusal
	}
	return job, err
}

// insist runs a repeatable statement that returns one job.
func insist(ctx context.Context, db *sql.DB, statement string) (job Job, err error) {
	err = persist(ctx, db, func(ctx context.Context) (err error) {
		job, err = queryJob(ctx, db, statement)
		return err
	})
	return job, err
}

func queryJob(ctx context.Context, db Querier, statement string) (Job, error) {
	jobs, err := jobsOf(Query(ctx, db, statement))
	if err != nil {
		return Job{}, err
	} else if len(jobs) != 1 {
		return Job{}, fault.New(fault.NotFound, "no such job")
	}
	return jobs[0], nil
}

// persist repeats a quick attempt while the cluster is out of reach, up to outageLimit.
func persist(ctx context.Context, db *sql.DB, attempt func(context.Context) error) error {
	return outlast(ctx, db, func() error {
		limited, cancel := context.WithTimeout(ctx, attemptLimit)
		defer cancel()
		return attempt(limited)
	})
}
