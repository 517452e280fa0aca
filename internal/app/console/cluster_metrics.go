package console

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/storage/health"
)

// serveClusterMetrics gives what holds for the whole cluster, so any one node
// will do. It counts nothing itself, so a restart loses nothing.
func (o *observer) serveClusterMetrics(w http.ResponseWriter, r *http.Request) {
	view, err := o.look(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: "bulkhead_" + name, Help: help}, labels)
	}

	gauge("cluster_serving", "1 if the catalog and every shard have a majority.").WithLabelValues().Set(Count(view.report.Serving))
	gauge("cluster_safe_to_restart", "1 if no member is down or catching up.").WithLabelValues().Set(Count(view.report.SafeToRestart))
	shards := gauge("cluster_shards", "Shards by state.", "state")
	for _, state := range []health.ShardState{health.Whole, health.Moving, health.Degraded, health.Unavailable} {
		shards.WithLabelValues(string(state)).Set(float64(view.report.Count(state)))
	}
	members := gauge("cluster_members", "Members by role and state.", "role", "state")
	for _, meta := range view.report.Metas {
		members.WithLabelValues("meta", string(meta.State)).Inc()
	}
	for _, node := range view.report.Nodes {
		members.WithLabelValues("node", string(node.State)).Inc()
	}
	waiters := gauge("table_waiters", "Jobs and schema changes that wait for a table.", "table")
	for _, fence := range view.report.Fences {
		waiters.WithLabelValues(fence.Table).Set(float64(len(fence.Waiters)))
	}

	ended := gauge("job_last_ended_timestamp_seconds", "When a table's latest job of each kind and outcome ended.", "table", "kind", "state")
	nightEnded := gauge("night_last_ended_timestamp_seconds",
		"The same for its imports of over 16 MiB (large), and for those together with the ones that have a wildcard (bulk).", "table", "kind", "state", "class")
	running := []string{"table", "kind", "job_id"}
	age := gauge("job_age_seconds", "Age of a running job.", running...)
	progress := gauge("job_progress_ratio", "Share of a running job that is done.", running...)
	rows := gauge("job_rows", "Rows that a running job has read.", running...)
	latest := map[[4]string]time.Time{}
	for _, job := range view.jobs {
		if !job.Ended() {
			labels := []string{tableOf(job), string(job.Kind), strconv.FormatUint(job.ID, 10)}
			age.WithLabelValues(labels...).Set(view.at.Sub(job.Created).Seconds())
			progress.WithLabelValues(labels...).Set(job.Progress.Fraction)
			rows.WithLabelValues(labels...).Set(float64(job.Progress.Rows))
			continue
		}
		for _, class := range job.Classes() {
			if key := [4]string{tableOf(job), string(job.Kind), string(job.State), string(class)}; job.Finished.After(latest[key]) {
				latest[key] = job.Finished
			}
		}
	}
	for key, at := range latest {
		if seconds := float64(at.UnixMilli()) / 1000; fence.Class(key[3]) == fence.AnyJob {
			ended.WithLabelValues(key[:3]...).Set(seconds)
		} else {
			nightEnded.WithLabelValues(key[:]...).Set(seconds)
		}
	}

	lag := gauge("task_lag_seconds", "How far a pipeline, event or changefeed is behind.", "kind", "task")
	failing := gauge("task_failing", "1 if it has an error, such as a lost node or a failed run.", "kind", "task")
	paused := gauge("task_paused", "1 if it is paused.", "kind", "task")
	for _, task := range pageTasks(view.tasks) {
		lag.WithLabelValues(task.Kind, task.Name).Set(task.LagSeconds)
		failing.WithLabelValues(task.Kind, task.Name).Set(Count(task.Error != ""))
		paused.WithLabelValues(task.Kind, task.Name).Set(Count(task.State == "paused"))
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// Count is a condition as a metric's value.
func Count(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
