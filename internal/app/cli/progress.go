package cli

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"bulkhead/internal/app/sqlclient"
)

// follow shows a job until it ends: as a bar on a terminal, and otherwise as lines for a log.
func follow(ctx context.Context, db *sql.DB, job sqlclient.Job, out io.Writer) (sqlclient.Job, error) {
	report, finish := progressLines(out), func() {}
	if isTerminal(out) {
		report, finish = progressBar(out)
	}
	job, err := sqlclient.Follow(ctx, db, job, report)
	finish()
	if err != nil {
		err = fmt.Errorf("job %d may still be running (`bulkhead jobs %[1]d --follow`): %w", job.ID, err)
	}
	return job, err
}

func isTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func progressLines(out io.Writer) func(sqlclient.Job) {
	var phase string
	var printed time.Time
	return func(job sqlclient.Job) {
		if job.Running() && job.Phase != "" && (phaseOf(job) != phase || time.Since(printed) > 10*time.Second) {
			phase, printed = phaseOf(job), time.Now()
			fmt.Fprintln(out, progressText(job))
		}
	}
}

func progressBar(out io.Writer) (report func(sqlclient.Job), finish func()) {
	const steps = 1000
	var text atomic.Value
	text.Store("")
	screen := mpb.New(mpb.WithOutput(out), mpb.WithRefreshRate(100*time.Millisecond))
	bar := screen.AddBar(steps+1, mpb.BarWidth(12), mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return text.Load().(string) })))
	report = func(job sqlclient.Job) {
		text.Store(progressText(job))
		bar.SetCurrent(int64(job.Progress * steps))
	}
	return report, func() {
		bar.Abort(true)
		screen.Wait()
	}
}

func phaseOf(job sqlclient.Job) string {
	if job.State == "paused" {
		return job.State
	}
	if job.WaitingFor != 0 {
		return fmt.Sprintf("waiting for job %d", job.WaitingFor)
	}
	return job.Phase
}

// Before so many seconds and such a share of a job, its rate and the time left would be wild guesses.
const leastTimed, leastDone = 1, 0.02

// progressText gives the phase, rows, bytes, rate and time left, as far as they are known.
func progressText(job sqlclient.Job) string {
	parts := []string{strings.TrimSpace(fmt.Sprintf("job %d %s", job.ID, phaseOf(job)))}
	if job.Rows == 0 && job.Files > 0 {
		parts = append(parts, counted(job.Files, "file"))
	}
	if job.Rows > 0 {
		parts = append(parts, counted(job.Rows, "row"))
	}
	if job.Bytes > 0 {
		parts = append(parts, humanize.Bytes(uint64(job.BytesDone))+" of "+humanize.Bytes(uint64(job.Bytes)))
	}
	if seconds := job.WorkingSeconds(); seconds >= leastTimed && job.Rows > 0 && job.Progress >= leastDone {
		left := time.Duration(seconds * (1 - job.Progress) / job.Progress * float64(time.Second))
		parts = append(parts, rate(job.Rows, seconds), (left+time.Second-1).Truncate(time.Second).String()+" left")
	}
	return strings.Join(parts, ", ")
}

func counted(n int64, noun string) string {
	return humanize.Comma(n) + " " + english.PluralWord(int(n), noun, "")
}

func rate(rows int64, seconds float64) string {
	return strings.ReplaceAll(humanize.SIWithDigits(float64(int64(float64(rows)/seconds)), 1, ""), " ", "") + " rows/s"
}

// summary is one sentence on a job that is running or has succeeded.
func summary(job sqlclient.Job) string {
	if job.Running() {
		return fmt.Sprintf("Job %d is running.", job.ID)
	}
	if job.Kind == "delete" {
		return fmt.Sprintf("Job %d deleted %s in %.1f s.", job.ID, counted(job.DeletedRows, "row"), job.Seconds())
	}
	if job.Kind == "undo" {
		return fmt.Sprintf("Job %d undid the earlier job in %.1f s. It deleted %s and brought back %s.",
			job.ID, job.Seconds(), counted(job.DeletedRows, "row"), counted(job.Rows, "row"))
	}
	verb := map[string]string{
		"dry_run": "checked, and did not store,", "index_build": "indexed",
		"backup": "backed up", "restore": "restored", "export": "exported",
	}[job.Kind]
	if verb == "" {
		verb = "published"
	}
	text := fmt.Sprintf("Job %d %s %s", job.ID, verb, counted(job.Rows, "row"))
	if job.Attached != 0 {
		text = fmt.Sprintf("Attached to job %d, which already had this label, so nothing is loaded again. That job loaded %s", job.ID, counted(job.Rows, "row"))
	}
	if job.Files > 0 {
		direction := "from"
		if job.Kind == "backup" || job.Kind == "export" {
			direction = "to"
		}
		text += fmt.Sprintf(" %s %s (%s)", direction, counted(job.Files, "file"), humanize.Bytes(uint64(job.Bytes)))
	}
	text += fmt.Sprintf(" in %.1f s.", job.Seconds())
	if job.ReplacedRows+job.DuplicateRows+job.DeletedRows > 0 {
		text += fmt.Sprintf(" Stored rows: %s replaced, %s deleted. Duplicates left out: %s.",
			humanize.Comma(job.ReplacedRows), humanize.Comma(job.DeletedRows), humanize.Comma(job.DuplicateRows))
	}
	if job.FilteredRows > 0 {
		text += fmt.Sprintf(" Its condition left out %s.", counted(job.FilteredRows, "row"))
	}
	if job.SkippedFiles > 0 {
		text += fmt.Sprintf(" It left out %s that earlier jobs had loaded.", counted(job.SkippedFiles, "file"))
	}
	if job.IgnoredFiles > 0 {
		text += fmt.Sprintf(" Wildcards passed over %s, such as markers.", counted(job.IgnoredFiles, "file"))
	}
	if job.SlowedBy != "" && job.Attached == 0 {
		text += fmt.Sprintf(" What slowed it: %s.", job.SlowedBy)
	}
	if job.SkippedRows > 0 {
		text += fmt.Sprintf(" It skipped %s: `bulkhead jobs %d --errors`.", counted(job.SkippedRows, "bad row"), job.ID)
	}
	return text
}
