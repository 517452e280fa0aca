package console

import (
	"cmp"
	"context"
	"embed"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/catalog"
	"bulkhead/internal/health"
)

//go:embed page
var pageFiles embed.FS

const (
	shownJobs = 25
	// However many people watch, a node surveys the cluster no more often than this.
	pageRefresh = time.Second
	jobsLimit   = 3 * time.Second
)

// pageData is all that the status page shows.
type pageData struct {
	Now     time.Time      `json:"now"`
	Cluster *health.Report `json:"cluster"`
	Jobs    []pageJob      `json:"jobs"`
}

type pageJob struct {
	ID         uint64  `json:"id"`
	Kind       string  `json:"kind"`
	Table      string  `json:"table"`
	Label      string  `json:"label"`
	State      string  `json:"state"`
	Error      string  `json:"error,omitempty"`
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

// ShowPage adds the status page.
func (s *Server) ShowPage(survey func(context.Context) (*health.Report, error), jobs func(context.Context) ([]catalog.Job, error)) {
	files, _ := fs.Sub(pageFiles, "page") // fails only for a malformed name
	for _, path := range []string{"/{$}", "/page.js", "/page.css"} {
		s.mux.Handle("GET "+path, http.FileServerFS(files))
	}
	var mu sync.Mutex
	var last pageData
	s.mux.Handle("GET /status.json", serveJSON(func(ctx context.Context) (pageData, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last.Now) < pageRefresh {
			return last, nil
		}
		report, err := survey(ctx)
		if err != nil {
			return pageData{}, err
		}
		ctx, cancel := context.WithTimeout(ctx, jobsLimit)
		defer cancel()
		// With the catalog away the page still shows the members, and the jobs as they last were.
		if all, err := jobs(ctx); err == nil {
			last.Jobs = latestJobs(all)
		}
		last.Now, last.Cluster = time.Now(), report
		return last, nil
	}))
}

// latestJobs is the running jobs and then the ended ones, newest first.
func latestJobs(all []catalog.Job) []pageJob {
	slices.SortFunc(all, func(a, b catalog.Job) int { return cmp.Compare(b.ID, a.ID) })
	var running, ended []pageJob
	for _, job := range all {
		shown := pageJob{
			ID: job.ID, Kind: string(job.Kind), Table: job.Database + "." + job.TableName, Label: job.Label,
			State: string(job.State), WaitingFor: job.WaitingFor, Replans: job.Replans, Finished: job.Finished,
			Fraction: job.Progress.Fraction, Files: job.Progress.Files, Bytes: job.Progress.Bytes, Rows: job.Progress.Rows,
		}
		if job.Error != nil {
			shown.Error = job.Error.Message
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
