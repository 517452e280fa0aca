package bench

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/wait"
)

const (
	// LeastSeasonNights are one that expires, one that statements read and change, and the one that is timed.
	LeastSeasonNights = 3
	// headStart lets an index build take the table before the night that overlaps it.
	headStart = 200 * time.Millisecond
)

// Season is a night in the life of an old table. All of Config.Nights but the last only age the table.
type Season struct {
	Extras Extras
	// ExtrasURL is the folder, as the nodes read it, that Extras.Write has filled.
	ExtrasURL string
	// ResentURL, if set, takes the place of the corrections. Its files repeat stored rows as they are.
	ResentURL string
	// The rates are per second. Half of the writes insert a row, and half update one.
	BatchRate, ReadRate, WriteRate float64
	// Quiet is how long the batches and statements run before the first job.
	Quiet time.Duration
	// Overlap builds the index beside the other jobs, and not after them.
	Overlap bool
	// Alter, if set, has the clauses of an ALTER TABLE that takes the place of the index build.
	Alter string
	// Update, if set, has the SET of an UPDATE that does.
	Update string
}

// SeasonResult is what a Season adds to a Result.
type SeasonResult struct {
	Steps []Step `json:"steps"`
	// Whole covers all of the steps, and the wait for the last batches and statements.
	Whole Step `json:"whole"`
	// CPUSeconds is that of all members over Whole, and LaterCPUSeconds what they took to settle afterwards.
	CPUSeconds      float64 `json:"cpu_seconds,omitempty"`
	LaterCPUSeconds float64 `json:"later_cpu_seconds,omitempty"`
	// BatchesRanOut is set if the last steps had fewer batches beside them than the rate calls for.
	BatchesRanOut bool `json:"batches_ran_out"`
}

// Step is a job, timed from when it was due, with the batches and statements that were due meanwhile.
type Step struct {
	Name    string            `json:"name"`
	Due     float64           `json:"due_seconds"`
	Seconds float64           `json:"seconds"`
	Rows    int64             `json:"rows,omitempty"`
	Phases  []sqlclient.Phase `json:"phases,omitempty"`
	Batches Percentiles       `json:"batches"`
	Reads   Percentiles       `json:"reads"`
	Inserts Percentiles       `json:"inserts"`
	Updates Percentiles       `json:"updates"`

	period period
}

func (s Step) String() string {
	text := fmt.Sprintf("%-11s %7.2f s   p99 ms:", s.Name, s.Seconds)
	for i, p := range []Percentiles{s.Batches, s.Reads, s.Inserts, s.Updates} {
		if p.Count == 0 {
			continue
		}
		text += fmt.Sprintf("  %s %.0f", []string{"batches", "reads", "inserts", "updates"}[i], p.P99)
		if p.Refusals > 0 {
			text += fmt.Sprintf(" (%d refusals)", p.Refusals)
		}
		if p.Errors > 0 {
			text += fmt.Sprintf(" (%d failed)", p.Errors)
		}
	}
	return text
}

// season is a run's state while it plays one.
type season struct {
	*run
	Season
	// oldest is the night that expires, and yesterday the one whose rows are read and updated.
	oldest, yesterday storedNight
	tonight           Files
	timetable         *timetable
	partners          *partners

	mu      sync.Mutex
	outcome SeasonResult
}

// playSeason takes the place of jobs A, B and C.
func (r *run) playSeason(ctx context.Context) (err error) {
	s := &season{run: r, Season: *r.Season}
	r.result.Season = &s.outcome
	if err := s.age(ctx); err != nil {
		return err
	}
	if s.tonight, err = r.Nights[len(r.Nights)-1](ctx); err != nil {
		return err
	}
	defer s.tonight.remove()
	before, err := r.usage(ctx)
	if err != nil {
		return err
	}
	pools, err := connectToNodes(s.Target, 0)
	if err != nil {
		return err
	}
	defer pools.close()
	for _, db := range pools {
		db.SetMaxOpenConns(0) // no batch waits for another's connection
	}
	s.partners = &partners{nodes: pools, extras: s.Extras, url: s.ExtrasURL, unsettled: map[int]bool{}}
	if err := s.play(ctx); err != nil {
		return err
	}
	after, err := r.usage(ctx)
	if err != nil {
		return err
	}
	settled, err := r.settle(ctx, after)
	if err != nil {
		return err
	}
	s.outcome.CPUSeconds, s.outcome.LaterCPUSeconds = round(after.cpu-before.cpu), round(settled.cpu-after.cpu)
	fmt.Fprintln(s.Log, "sending again any batches that failed")
	batches, err := s.partners.settle(ctx)
	s.want.Add(batches)
	return err
}

// age loads every night but the last.
func (s *season) age(ctx context.Context) error {
	for i, night := range s.Nights[:len(s.Nights)-1] {
		before := s.want
		if err := s.load(ctx, fmt.Sprint("N", i+1), night); err != nil {
			return fmt.Errorf("night %d: %w", i+1, err)
		}
		sums := s.want
		sums.Remove(before)
		s.yesterday = storedNight{Files: Files{Sums: &sums}}
		if i > 0 {
			continue
		}
		s.oldest = s.yesterday
		if err := s.oldest.locate(ctx, s.db, 0); err != nil {
			return err
		}
	}
	return s.yesterday.locate(ctx, s.db, 0)
}

// play runs the jobs beside the timetable.
func (s *season) play(ctx context.Context) error {
	// Each kind has its own connections, so that writes which wait for a job cannot make the reads look late.
	readers, err := connectToNodes(s.Target, s.ReadRate)
	if err != nil {
		return err
	}
	defer readers.close()
	writers, err := connectToNodes(s.Target, s.WriteRate)
	if err != nil {
		return err
	}
	s.traffic = &traffic{nodes: writers}

	s.timetable = newTimetable()
	batches := s.timetable.add(ctx, s.BatchRate, s.nextBatch)
	reads := s.timetable.add(ctx, s.ReadRate, readers.reads(s.skewedIDs(1)))
	inserts := s.timetable.add(ctx, s.WriteRate/2, s.traffic.inserts())
	// With the reads' skew, one row would get an eighth of the updates, and its queue would be all that is measured.
	updates := s.timetable.add(ctx, s.WriteRate/2, s.traffic.updates(s.skewedIDs(100)))
	err = s.runJobs(ctx)
	s.timetable.stop()

	describe := func(step *Step) {
		in := step.period
		step.Due, step.Seconds = round(in.from.Seconds()), round((in.to - in.from).Seconds())
		step.Batches, step.Reads = batches.summary(in), reads.summary(in)
		step.Inserts, step.Updates = inserts.summary(in), updates.summary(in)
		fmt.Fprintln(s.Log, step)
	}
	slices.SortFunc(s.outcome.Steps, func(a, b Step) int { return cmp.Compare(a.period.from, b.period.from) })
	for i := range s.outcome.Steps {
		describe(&s.outcome.Steps[i])
	}
	s.outcome.Whole = Step{Name: "whole", period: period{0, s.timetable.elapsed()}}
	describe(&s.outcome.Whole)
	return errors.Join(err, batches.wrongAnswer(), reads.wrongAnswer(), inserts.wrongAnswer(), updates.wrongAnswer())
}

func (s *season) nextBatch() statement {
	send := s.partners.next()
	if send == nil {
		s.outcome.BatchesRanOut = true
		fmt.Fprintln(s.Log, "the batches have run out: give more --batches")
	}
	return send
}

// skewedIDs draws from yesterday's, the highest most often. About so many of them are nearly as likely as that one.
func (s *season) skewedIDs(hottest float64) func() int64 {
	ranks := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), skew, hottest, uint64(s.yesterday.Sums.Rows-1))
	return func() int64 { return s.yesterday.lastID - s.Shape.IDStep()*int64(ranks.Uint64()) }
}

// runJobs makes each job due when the one before it has ended.
func (s *season) runJobs(ctx context.Context) error {
	quiet := func(ctx context.Context) (sqlclient.Job, error) {
		wait.Sleep(ctx, s.Quiet)
		return sqlclient.Job{}, ctx.Err()
	}
	if err := s.step(ctx, "quiet", quiet); err != nil {
		return err
	}
	if !s.Overlap {
		if err := s.runNightly(ctx); err != nil {
			return err
		}
		return s.migrate(ctx)
	}
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.Go(func() error { return s.migrate(ctx) })
	wait.Sleep(ctx, headStart)
	jobs.Go(func() error { return s.runNightly(ctx) })
	return jobs.Wait()
}

func (s *season) runNightly(ctx context.Context) error {
	if err := s.step(ctx, "night", s.importNight); err != nil {
		return err
	}
	if err := s.step(ctx, "corrections", s.correctNight); err != nil {
		return err
	}
	return s.step(ctx, "expiry", s.expire)
}

func (s *season) step(ctx context.Context, name string, run func(context.Context) (sqlclient.Job, error)) error {
	due := s.timetable.elapsed()
	job, err := run(ctx)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.Log, "%s ended after %.2f s\n", name, (s.timetable.elapsed() - due).Seconds())
	s.outcome.Steps = append(s.outcome.Steps, Step{Name: name, Rows: job.Rows, Phases: phasesOf(job), period: period{due, s.timetable.elapsed()}})
	return nil
}

// importFrom returns the job's row once it has succeeded.
func importFrom(ctx context.Context, db *sql.DB, url, label, onDuplicate string) (sqlclient.Job, error) {
	jobs, err := sqlclient.Jobs(ctx, db, "IMPORT INTO shipments FROM ? WITH label = ?, on_duplicate = ?", url, label, onDuplicate)
	if err != nil {
		return sqlclient.Job{}, err
	}
	return jobs[0], nil
}

func (s *season) importNight(ctx context.Context) (sqlclient.Job, error) {
	job, err := importFrom(ctx, s.db, s.tonight.URL, "night", "fail")
	s.expect(s.tonight, job.Rows)
	return job, err
}

func (s *season) correctNight(ctx context.Context) (sqlclient.Job, error) {
	url := cmp.Or(s.ResentURL, fmt.Sprintf("%s/%s/*.%s", s.ExtrasURL, correctionsFolder, s.Extras.Night.Ending()))
	if s.ResentURL == "" {
		s.want.ChargeCents += s.Extras.Night.CorrectedRows() * shipments.ResentCents
	}
	job, err := importFrom(ctx, s.db, url, "corrections", "replace")
	if err == nil && job.ReplacedRows != job.Rows {
		err = fmt.Errorf("only %d of their %d rows were in the table: give the --rows, --files and --seed of the nights, or --resent",
			job.ReplacedRows, job.Rows)
	}
	return job, err
}

// expire leaves it to the cluster whether the DELETE is a job.
func (s *season) expire(ctx context.Context) (job sqlclient.Job, err error) {
	result, err := s.db.ExecContext(ctx, "DELETE FROM shipments WHERE "+s.oldest.byDate)
	if err != nil {
		return job, err
	}
	s.want.Remove(*s.oldest.Sums)
	job.Rows, err = result.RowsAffected()
	return job, err
}

func (s *season) migrate(ctx context.Context) error {
	name, statement := "index", shipments.CreateIndex
	if s.Alter != "" {
		name, statement = "alter", "ALTER TABLE shipments "+s.Alter
	} else if s.Update != "" {
		name, statement = "update", "UPDATE shipments SET "+s.Update
	}
	return s.step(ctx, name, func(ctx context.Context) (sqlclient.Job, error) {
		return sqlclient.Job{}, sqlclient.Exec(ctx, s.db, statement)
	})
}
