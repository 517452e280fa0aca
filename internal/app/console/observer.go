package console

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/storage/health"
)

const (
	// However many people watch, a node surveys the cluster no more often than this.
	viewLifetime = time.Second
	jobsLimit    = 3 * time.Second
	// tasksLimit outlasts the wait for a silent owner.
	tasksLimit = 6 * time.Second
)

// view is the cluster at one moment.
type view struct {
	at     time.Time
	report *health.Report
	jobs   []catalog.Job // newest first
	tasks  []standing.Status
}

// observer looks at the cluster for the page and the cluster's metrics.
type observer struct {
	survey func(context.Context) (*health.Report, error)
	jobs   func(context.Context) ([]catalog.Job, error)
	tasks  func(context.Context) ([]standing.Status, error)

	mu   sync.Mutex
	last view
}

// ShowCluster adds the status page and the cluster's metrics.
func (s *Server) ShowCluster(
	survey func(context.Context) (*health.Report, error), jobs func(context.Context) ([]catalog.Job, error),
	tasks func(context.Context) ([]standing.Status, error),
) {
	o := &observer{survey: survey, jobs: jobs, tasks: tasks}
	for _, path := range []string{"/{$}", "/page.js", "/page.css"} {
		s.mux.Handle("GET "+path, pageFiles())
	}
	s.mux.Handle("GET /status.json", serveJSON(o.page))
	s.mux.HandleFunc("GET /metrics/cluster", o.serveClusterMetrics)
}

func (o *observer) look(ctx context.Context) (view, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.last.at) < viewLifetime {
		return o.last, nil
	}
	report, err := o.survey(ctx)
	if err != nil {
		return view{}, err
	}
	// With the catalog away the report says so, and the jobs and tasks stay as they last were.
	var asking sync.WaitGroup
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, tasksLimit)
		defer cancel()
		if tasks, err := o.tasks(ctx); err == nil {
			o.last.tasks = tasks
		}
	})
	limited, cancel := context.WithTimeout(ctx, jobsLimit)
	defer cancel()
	if jobs, err := o.jobs(limited); err == nil {
		slices.SortFunc(jobs, func(a, b catalog.Job) int { return cmp.Compare(b.ID, a.ID) })
		o.last.jobs = jobs
	}
	asking.Wait()
	o.last.at, o.last.report = time.Now(), report
	return o.last, nil
}

func tableOf(job catalog.Job) string { return job.Name().String() }
