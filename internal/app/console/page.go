package console

import (
	"context"
	"embed"
	"io/fs"
	"net/http"
	"time"

	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/storage/health"
)

//go:embed page
var embedded embed.FS

const shownJobs = 25

func pageFiles() http.Handler {
	files, _ := fs.Sub(embedded, "page") // fails only for a malformed name
	return http.FileServerFS(files)
}

// pageData is all that the status page shows.
type pageData struct {
	Now     time.Time      `json:"now"`
	Cluster *health.Report `json:"cluster"`
	Jobs    []pageJob      `json:"jobs"`
	Backups []pageBackup   `json:"backups"`
	Tasks   []pageTask     `json:"tasks"`
}

type pageTask struct {
	Kind       string  `json:"kind"`
	Name       string  `json:"name"`
	State      string  `json:"state"`
	Node       string  `json:"node,omitempty"`
	LagSeconds float64 `json:"lag_seconds"`
	Error      string  `json:"error,omitempty"`
}

func pageTasks(all []standing.Status) []pageTask {
	shown := []pageTask{}
	for _, s := range all {
		shown = append(shown, pageTask{string(s.Kind), s.Database + "." + s.Name, s.State(), s.Node, s.Lag().Seconds(), s.Error})
	}
	return shown
}

// pageBackup is the last backup that succeeded of a table, a database or the cluster.
type pageBackup struct {
	Of string `json:"of"`
	// Began is just before its snapshot, so a restore would lose at most what came after it.
	Began time.Time `json:"began"`
}

type pageJob struct {
	ID         uint64  `json:"id"`
	Kind       string  `json:"kind"`
	Table      string  `json:"table"`
	Label      string  `json:"label"`
	State      string  `json:"state"`
	Error      string  `json:"error,omitempty"`
	SlowedBy   string  `json:"slowed_by,omitempty"`
	WaitingFor uint64  `json:"waiting_for,omitempty"`
	Replans    int     `json:"replans"`
	Fraction   float64 `json:"fraction"`
	Files      int64   `json:"files"`
	Bytes      int64   `json:"bytes"`
	Rows       int64   `json:"rows"`

	Timeline []pagePhase `json:"timeline"`
	Finished time.Time   `json:"finished,omitzero"`
}

type pagePhase struct {
	Phase string    `json:"phase"`
	At    time.Time `json:"at"`
}

func (o *observer) page(ctx context.Context) (pageData, error) {
	view, err := o.look(ctx)
	return pageData{view.at, view.report, latestJobs(view.jobs, view.at), lastBackups(view.jobs), pageTasks(view.tasks)}, err
}

// lastBackups takes the jobs newest first, and keeps that order.
func lastBackups(jobs []catalog.Job) []pageBackup {
	backups, seen := []pageBackup{}, map[string]bool{}
	for _, job := range jobs {
		if of := tableOf(job); job.Kind == fence.Backup && job.State == fence.Succeeded && !seen[of] {
			seen[of] = true
			backups = append(backups, pageBackup{of, job.Created})
		}
	}
	return backups
}

// latestJobs is the running jobs and then the ended ones, newest first.
func latestJobs(all []catalog.Job, now time.Time) []pageJob {
	var running, ended []pageJob
	for _, job := range all {
		shown := pageJob{
			ID: job.ID, Kind: string(job.Kind), Table: tableOf(job), Label: job.Label,
			State: job.Status(), WaitingFor: job.WaitingFor, Replans: job.Replans, Finished: job.Finished,
			SlowedBy: job.SlowedBy(now),
			Fraction: job.Progress.Fraction, Files: job.Progress.Files, Bytes: job.Progress.Bytes, Rows: job.Progress.Rows,
		}
		if job.Error != nil {
			shown.Error = account.Nobody().RedactJob(job).Error.Message
		}
		for _, start := range job.Timeline {
			if start.Phase != "done" {
				shown.Timeline = append(shown.Timeline, pagePhase(start))
			}
		}
		if !job.Ended() {
			running = append(running, shown)
		} else if len(ended) < shownJobs {
			ended = append(ended, shown)
		}
	}
	return append(running, ended...)
}
