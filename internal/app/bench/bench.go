// Package bench times the three jobs that Bulkhead is built for, as a client
// sees them, and then checks that the table is right:
//
//	A  import a night into the empty table
//	B  import a second night (B2, B3, ... are further nights)
//	C  CREATE UNIQUE INDEX over all of them
//
// A Season times the same work on an old table that others are using.
package bench

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"io"
	"math"
	"time"

	"bulkhead/internal/app/bucket"
	"bulkhead/internal/app/console"
	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
)

// Config is one run.
type Config struct {
	// Target's database is made by the run, and must not exist.
	Target sqlclient.Target
	// Members are the HTTP addresses that CPU time and memory are read from.
	Members []string
	Console *console.Client
	Shape   shipments.Shape
	Nights  []Night
	// Store, unless nil, serves the nights that lie in folders. The cluster's nodes must have it for their S3.
	Store *bucket.Server
	// Race leaves by_tracking out of the new table, and adds it while job A lists its files.
	Race bool
	// Corrections times those of CorrectedNights in the place of B and what follows it.
	Corrections bool
	// Season, unless nil, takes the place of the three jobs.
	Season *Season
	// Traffic is statements per second beside every job after A.
	Traffic int
	// Settle is how long to wait after each job for compaction to end.
	Settle time.Duration
	Log    io.Writer
}

// Result is what a run prints.
type Result struct {
	Nodes int   `json:"nodes"`
	Jobs  []Job `json:"jobs"`
	// Idle is the live traffic with no job beside it.
	Idle      *Latency      `json:"idle_traffic,omitempty"`
	Corrected *Corrected    `json:"corrected,omitempty"`
	Season    *SeasonResult `json:"season,omitempty"`
	// Sums are the table's, without the live traffic's rows.
	Sums shipments.Sums `json:"sums"`
	// SumsChecked is false if a night came with no sums to compare. The row count always is.
	SumsChecked       bool    `json:"sums_checked"`
	SumSeconds        float64 `json:"sum_seconds"`
	CheckSeconds      float64 `json:"check_seconds"`
	DuplicatesRefused bool    `json:"duplicates_refused"`
	// PeakMemory is the largest node's, over the whole run.
	PeakMemory int64  `json:"peak_node_memory_bytes,omitempty"`
	OK         bool   `json:"ok"`
	Error      string `json:"error,omitempty"`
}

// Job is one timed statement.
type Job struct {
	Name    string            `json:"name"`
	Rows    int64             `json:"rows"`
	Files   int64             `json:"files,omitempty"`
	Bytes   int64             `json:"bytes,omitempty"`
	Replans int               `json:"replans"`
	Seconds float64           `json:"seconds"`
	Phases  []sqlclient.Phase `json:"phases"`
	// CPUSeconds is that of all members, and LaterCPUSeconds what they took to settle afterwards.
	CPUSeconds       float64  `json:"cpu_seconds,omitempty"`
	MetaCPUSeconds   float64  `json:"meta_cpu_seconds,omitempty"`
	LaterCPUSeconds  float64  `json:"later_cpu_seconds,omitempty"`
	RowsPerCPUSecond int64    `json:"rows_per_cpu_second,omitempty"`
	PeakMemory       int64    `json:"peak_node_memory_bytes,omitempty"`
	Traffic          *Latency `json:"traffic,omitempty"`
	Costs            Costs    `json:"costs"`

	ReplacedRows  int64 `json:"replaced_rows,omitempty"`
	DuplicateRows int64 `json:"duplicate_rows,omitempty"`
	DeletedRows   int64 `json:"deleted_rows,omitempty"`
}

const idleTime = 5 * time.Second

type run struct {
	Config
	db      *sql.DB
	traffic *traffic // nil until job A has made rows to read
	want    shipments.Sums
	result  Result
}

// Run returns the figures so far even if it fails.
func Run(ctx context.Context, config Config) (Result, error) {
	r := &run{Config: config, result: Result{Nodes: len(config.Target.Addrs), SumsChecked: true}}
	err := r.all(ctx)
	if r.result.OK = err == nil; err != nil {
		r.result.Error = err.Error()
	}
	return r.result, err
}

func (r *run) all(ctx context.Context) (err error) {
	if r.Race {
		if r.Shape, err = r.Shape.WithoutTrackingIndex(); err != nil {
			return err
		}
	}
	if r.db, err = NewTable(ctx, r.Target, r.Shape); err != nil {
		return err
	}
	defer r.db.Close()
	defer func() {
		if r.traffic != nil {
			r.traffic.close()
		}
	}()
	if r.Season != nil {
		if err := r.playSeason(ctx); err != nil {
			return err
		}
		return r.verify(ctx)
	}
	if r.Corrections {
		if err := r.correct(ctx); err != nil {
			return err
		}
		return r.verify(ctx)
	}
	for i, night := range r.Nights {
		name := fmt.Sprintf("B%d", i)
		if i < 2 {
			name = "AB"[i : i+1]
		}
		if err := r.load(ctx, name, night); err != nil {
			return fmt.Errorf("job %s: %w", name, err)
		}
		if i == 0 && r.Traffic > 0 {
			if r.traffic, err = newTraffic(ctx, r.Config, r.want.Rows); err != nil {
				return err
			}
			stop := r.traffic.start(ctx)
			time.Sleep(idleTime)
			r.result.Idle = stop()
			fmt.Fprintf(r.Log, "idle  %s\n", r.result.Idle)
		}
	}
	build := func(ctx context.Context) error { return sqlclient.Exec(ctx, r.db, shipments.CreateIndex) }
	if _, err := r.measure(ctx, "C", "index_build", build); err != nil {
		return fmt.Errorf("job C: %w", err)
	}
	return r.verify(ctx)
}

// NewTable makes the target's database with an empty shipments table, and connects to it.
func NewTable(ctx context.Context, target sqlclient.Target, shape shipments.Shape) (*sql.DB, error) {
	bare := target
	bare.Database = ""
	db, err := bare.Open()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	if err := sqlclient.Exec(ctx, db, "CREATE DATABASE "+sqlclient.QuoteName(target.Database)); err != nil {
		return nil, err
	}
	table, err := target.Open()
	if err != nil {
		return nil, err
	}
	// The count waits until every shard has a leader, so that start-up is not timed as part of a job.
	for _, statement := range []string{shape.CreateTable(), "SELECT COUNT(*) FROM shipments"} {
		if err := sqlclient.Exec(ctx, table, statement); err != nil {
			table.Close()
			return nil, err
		}
	}
	return table, nil
}

func (r *run) load(ctx context.Context, name string, night Night) error {
	files, err := night(ctx)
	if err != nil {
		return err
	}
	defer files.remove()
	job, err := r.measure(ctx, name, "import", func(ctx context.Context) error {
		load := func(ctx context.Context) error {
			return sqlclient.Exec(ctx, r.db, "IMPORT INTO shipments FROM ?", files.URL)
		}
		if r.Race && name == "A" {
			return r.raceIndex(ctx, load)
		}
		return load(ctx)
	})
	if err != nil {
		return err
	}
	r.expect(files, job.Rows)
	return nil
}

// expect adds a night, of which so many rows were loaded, to what the table must hold.
func (r *run) expect(files Files, rows int64) {
	if files.Sums == nil {
		r.result.SumsChecked = false
		files.Sums = &shipments.Sums{Rows: rows}
	}
	r.want.Add(*files.Sums)
}

// measure times a statement, which makes a job of the given kind, from sending it to its reply.
func (r *run) measure(ctx context.Context, name, kind string, statement func(context.Context) error) (Job, error) {
	before, err := r.usage(ctx)
	if err != nil {
		return Job{}, err
	}
	stopTraffic := func() *Latency { return nil }
	if r.traffic != nil {
		stopTraffic = r.traffic.start(ctx)
	}
	start := time.Now()
	err = statement(ctx)
	job := Job{Name: name, Seconds: round(time.Since(start).Seconds())}
	job.Traffic = stopTraffic()
	if err != nil {
		return job, err
	}
	after, err := r.usage(ctx)
	if err != nil {
		return job, err
	}
	settled, err := r.settle(ctx, after)
	if err != nil {
		return job, err
	}
	record, err := r.lastJob(ctx, kind)
	if err != nil {
		return job, err
	}
	job.Rows, job.Files, job.Bytes, job.Replans = record.Rows, record.Files, record.Bytes, record.Replans
	job.ReplacedRows, job.DuplicateRows, job.DeletedRows = record.ReplacedRows, record.DuplicateRows, record.DeletedRows
	job.Phases, job.Costs = phasesOf(record), costsOf(job, before, after)
	job.CPUSeconds, job.MetaCPUSeconds = round(after.cpu-before.cpu), round(after.metaCPU-before.metaCPU)
	job.LaterCPUSeconds, job.PeakMemory = round(settled.cpu-after.cpu), settled.peakMemory
	if job.CPUSeconds > 0 {
		job.RowsPerCPUSecond = int64(float64(job.Rows) / job.CPUSeconds)
	}
	r.result.Jobs = append(r.result.Jobs, job)
	fmt.Fprintf(r.Log, "%-4s  %d rows in %.2f s, %.1f CPU s  %v  %s  %s\n", name, cmp.Or(job.Rows, job.DeletedRows), job.Seconds, job.CPUSeconds, job.Phases, job.Costs, job.Traffic)
	return job, nil
}

func phasesOf(job sqlclient.Job) (phases []sqlclient.Phase) {
	for _, phase := range job.Timeline {
		phase.Seconds = round(phase.Seconds)
		if phase.Phase != "done" {
			phases = append(phases, phase)
		}
	}
	return phases
}

func (r *run) lastJob(ctx context.Context, kind string) (last sqlclient.Job, err error) {
	jobs, err := sqlclient.Jobs(ctx, r.db, "SHOW IMPORT JOBS")
	for _, job := range jobs {
		if job.Database == r.Target.Database && job.Kind == kind && job.ID > last.ID {
			last = job
		}
	}
	return last, err
}

func round(v float64) float64 { return math.Round(v*1000) / 1000 }
