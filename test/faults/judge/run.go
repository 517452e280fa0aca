package main

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/faults/history"
	"bulkhead/test/faults/workload"
)

type run struct {
	addrs                         []string
	ca, passwordFile, out, s3URL  string
	duration                      time.Duration
	lanes, rows                   int
	corrections                   bool
	seed                          uint64
	nodes                         []*sql.DB
	publish                       func(context.Context, string) (string, error)
	name                          string
	started, violations, unjudged atomic.Int64
	// beginning keeps the lanes out of step: no client watches a round's first loads, so a fault there doesn't count.
	beginning sync.Mutex
}

const (
	bucket = "judge"
	// maxRounds keeps the rounds' jobs, 11 on average, and some repeats, among the 1,000 that a cluster remembers.
	maxRounds = 75
	// manyFiles is enough for an import to read ahead of its claim.
	manyFiles = 600
)

func runCommand() *cobra.Command {
	var r run
	cmd := &cobra.Command{
		Use: "run", Short: "Run rounds of imports, index builds and statements, and check each", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return r.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&r.addrs, "addr", nil, "every node's SQL address")
	flags.StringVar(&r.ca, "ca", "", "the cluster's ca.crt")
	flags.StringVar(&r.passwordFile, "password-file", "", "a file with root's password")
	flags.StringVar(&r.out, "out", "", "a folder for sources and histories; without --s3 it must be below every node's file root")
	flags.StringVar(&r.s3URL, "s3", "", "the nodes' S3 endpoint; sources go to its bucket "+bucket+", with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.DurationVar(&r.duration, "for", 5*time.Minute, "how long to start new rounds")
	flags.IntVar(&r.lanes, "lanes", 2, "rounds at once")
	flags.IntVar(&r.rows, "rows", 50_000, "rows in a night")
	flags.BoolVar(&r.corrections, "corrections", false, "in every second round, replace and remove rows too; the cluster must run those DELETEs as jobs")
	flags.Uint64Var(&r.seed, "seed", 1, "decides the data and the statements")
	for _, name := range []string{"addr", "password-file", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func (r *run) run(ctx context.Context) error {
	if err := r.connect(ctx); err != nil {
		return err
	}
	var (
		lanes sync.WaitGroup
		mu    sync.Mutex
		done  []*workload.Round
	)
	until := time.Now().Add(r.duration)
	for range r.lanes {
		lanes.Go(func() {
			for time.Now().Before(until) && r.started.Load() < maxRounds {
				round, err := r.round(ctx)
				if err != nil {
					r.unjudged.Add(1)
					fmt.Println(history.Now(), "STUCK:", err)
				}
				if round == nil {
					return
				}
				r.judge(ctx, round)
				mu.Lock()
				done = append(done, round)
				mu.Unlock()
			}
		})
	}
	lanes.Wait()
	fmt.Println("reading every round again, in case a later fault cost it something")
	for lane := range r.lanes {
		lanes.Go(func() {
			for i := lane; i < len(done); i += r.lanes {
				r.judge(ctx, done[i])
			}
		})
	}
	lanes.Wait()
	if r.violations.Load()+r.unjudged.Load() > 0 {
		return fmt.Errorf("%d violations, and %d rounds that got stuck or could not be read", r.violations.Load(), r.unjudged.Load())
	}
	fmt.Printf("no broken promise in %d rounds; `judge check` tells whether their jobs survived the faults\n", len(done))
	return nil
}

// round races an import, an index build, a migration and any corrections or swap, each sent after a random delay.
func (r *run) round(ctx context.Context) (*workload.Round, error) {
	n := r.started.Add(1)
	name, seed := fmt.Sprintf("%s_%03d", r.name, n), r.seed<<16+uint64(n)
	config := workload.Config{
		Nodes: r.nodes, Database: name, Seed: seed, Rows: r.rows, NoteSize: 40, Dir: filepath.Join(r.out, name), Publish: r.publish,
		Corrections: r.corrections && n%2 == 1, DeletesAreJobs: r.corrections, Swap: n%4 == 0,
	}
	if n%4 == 2 {
		config.Files = manyFiles
	}
	r.beginning.Lock()
	round, err := workload.Begin(ctx, config)
	r.beginning.Unlock()
	if err != nil {
		return nil, err
	}
	round.Fault(history.Fault{Kind: "unknown"}) // excuses any abort, until the check command is told the faults
	defer round.Traffic(ctx, 100*time.Millisecond)()
	racing, cancel := context.WithTimeout(ctx, 4*time.Minute)
	defer cancel()
	var (
		racers   sync.WaitGroup
		asideErr error
	)
	random := rand.New(rand.NewPCG(seed, 0))
	for _, racer := range []func(){
		// Finish sends again what fails here, and reports it if it keeps failing.
		func() { _ = round.Load(racing, workload.RacedNight) },
		func() { _ = round.Load(racing, workload.IndexBuild) },
		func() { round.DropIndex(racing) },
		func() { _ = round.Correct(racing) },
		func() {
			if config.Swap {
				asideErr = round.QueueSwap(racing, workload.QueueWithin)()
			} else if config.Corrections {
				asideErr = round.Copy(racing)
			}
		},
	} {
		time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
		racers.Go(racer)
	}
	racers.Wait()
	if err := errors.Join(asideErr, round.Finish(ctx)); err != nil {
		return round, err
	}
	return round, round.AwaitCount(ctx)
}

func (r *run) judge(ctx context.Context, round *workload.Round) {
	h, broken, err := round.Judge(ctx)
	if err != nil {
		r.unjudged.Add(1)
		fmt.Println(history.Now(), round.Database, "UNREAD:", err)
		return
	}
	r.violations.Add(int64(len(broken)))
	report(h, broken)
}

func (r *run) connect(ctx context.Context) error {
	password, err := os.ReadFile(r.passwordFile)
	if err != nil {
		return err
	}
	for _, addr := range r.addrs {
		db, err := sqlclient.Target{Addrs: []string{addr}, User: "root", Password: strings.TrimSpace(string(password)), CAFile: r.ca}.Open()
		if err != nil {
			return err
		}
		db.SetMaxIdleConns(8 * r.lanes)
		r.nodes = append(r.nodes, db)
	}
	r.name = "judge_" + time.Now().UTC().Format("060102_150405")
	if r.out, err = filepath.Abs(r.out); err != nil {
		return err
	}
	if r.s3URL == "" {
		r.publish = workload.InPlace
		return nil
	}
	r.publish, err = uploader(ctx, r.s3URL)
	return err
}

func uploader(ctx context.Context, endpoint string) (func(context.Context, string) (string, error), error) {
	address, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new(address.String()), UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(
			os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")),
	})
	if _, err = client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: new(bucket)}); err != nil {
		_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
	}
	return func(ctx context.Context, dir string) (string, error) {
		prefix := filepath.Base(filepath.Dir(dir)) + "/" + filepath.Base(dir)
		files, err := os.ReadDir(dir)
		for _, file := range files {
			content, failed := os.ReadFile(filepath.Join(dir, file.Name()))
			if failed == nil {
				upload := &s3.PutObjectInput{Bucket: new(bucket), Key: new(prefix + "/" + file.Name()), Body: bytes.NewReader(content)}
				_, failed = client.PutObject(ctx, upload)
			}
			err = errors.Join(err, failed)
		}
		return "s3://" + bucket + "/" + prefix, err
	}, err
}
