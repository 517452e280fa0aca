package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bulkhead/internal/app/bench"
	"bulkhead/internal/app/bucket"
	"bulkhead/internal/app/console"
	"bulkhead/internal/app/local"
	"bulkhead/internal/app/shipments"
	"bulkhead/internal/base/pki"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "bench", Short: "Make benchmark data, and time imports and an index build",
		RunE: func(*cobra.Command, []string) error {
			return usagef("choose bench data, bench run, bench season or bench timeline")
		},
	}
	cmd.AddCommand(benchDataCommand(), benchRunCommand(), benchSeasonCommand(), benchTimelineCommand())
	return cmd
}

func nightFlags(flags *pflag.FlagSet, night *shipments.Night) {
	flags.Int64Var(&night.Rows, "rows", cmp.Or(night.Rows, 20_000_000), "rows in a night")
	flags.IntVar(&night.Files, "files", cmp.Or(night.Files, 8000), "files in a night")
	flags.Uint64Var(&night.Seed, "seed", 1, "seed of the data")
	flags.StringVar(&night.Format, "format", shipments.Formats[0], strings.Join(shipments.Formats, ", "))
	flags.Func("shape", "the table's `variant`: "+strings.Join(shipments.ShapeNames(), ", "), func(name string) (err error) {
		night.Shape, err = shipments.ShapeNamed(name)
		return err
	})
}

func benchDataCommand() *cobra.Command {
	var night shipments.Night
	var slice shipments.Slice
	cmd := &cobra.Command{
		Use:   "data DIR",
		Short: "Write a night of shipments as files, and print their sums",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			sums, err := night.Write(cmd.Context(), args[0], slice)
			if err != nil {
				return err
			}
			return printJSON(cmd, sums)
		},
	}
	nightFlags(cmd.Flags(), &night)
	cmd.Flags().IntVar(&night.Number, "night", 1, "which night")
	cmd.Flags().BoolVar(&night.Resends, "resends", false, "add a fiftieth of the first night, for bench run --corrections")
	cmd.Flags().IntVar(&slice.Part, "part", 1, "write only this share of the files, counted from 1")
	cmd.Flags().IntVar(&slice.Of, "of", 1, "the number of shares")
	return cmd
}

// benchRun is the flags of `bench run` and `bench season`.
type benchRun struct {
	config  bench.Config
	night   shipments.Night
	nights  int
	sums    []string
	work    string
	scratch local.Config
	conn    connection
	certs   string
	store   string
}

func benchRunCommand() *cobra.Command {
	var b benchRun
	cmd := &cobra.Command{
		Use:   "run [NIGHT...]",
		Short: "Time jobs A, B and C, check the table, and print one line of JSON",
		Long: "Imports each night in turn (A, B, ...), builds a unique index (C), and checks sums, indexes and uniqueness.\n" +
			"A NIGHT is a folder of CSV files or a URL with wildcards. With none, the nights are generated.\n" +
			"It starts a throwaway cluster, unless --dir or --addr names one; there it leaves its database behind.",
		RunE: b.start,
	}
	flags := cmd.Flags()
	flags.IntVar(&b.nights, "nights", 2, "nights to generate")
	flags.BoolVar(&b.config.Race, "race", false, "make the table without by_tracking, and add that unique index while job A lists its files")
	flags.BoolVar(&b.config.Corrections, "corrections", false, "after job B, time the jobs that skip, replace and delete rows, over six nights")
	flags.IntVar(&b.config.Traffic, "traffic", 0, "single-row inserts and reads per second, beside every job after A")
	for _, other := range []string{"nights", "race", "traffic"} {
		cmd.MarkFlagsMutuallyExclusive("corrections", other)
	}
	b.addFlags(cmd)
	return cmd
}

// addFlags adds those that the two commands share.
func (b *benchRun) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	nightFlags(flags, &b.night)
	flags.StringArrayVar(&b.sums, "sums", nil, "for each URL in turn, a file of the lines that bench data printed")
	flags.DurationVar(&b.config.Settle, "settle", 0, "after each job, wait up to this long for compaction, and report its CPU")
	flags.StringVar(&b.work, "work", "", "where generated data and the throwaway cluster go (default: the temporary folder, or the file root of --dir)")
	flags.StringVar(&b.store, "store", "", "serve the nights as an object store with S3's delays; --store=`HOST:PORT` is for a running cluster that has that as its S3")
	flags.Lookup("store").NoOptDefVal = "127.0.0.1:0"
	flags.StringSliceVar(&b.config.Members, "members", nil, "with --addr: the members' HTTP addresses, for CPU time and memory")
	flags.StringVar(&b.certs, "certs", "", "with --members: the folder of ca.crt and monitor.password")
	cmd.MarkFlagsRequiredTogether("members", "certs")
	shapeFlags(flags, &b.scratch)
	b.conn.addFlags(cmd)
}

func (b *benchRun) start(cmd *cobra.Command, args []string) error {
	if err := checkShape(cmd.Flags(), b.scratch); err != nil {
		return err
	}
	b.config.Log, b.config.Shape = cmd.ErrOrStderr(), b.night.Shape
	return withWorkFolder(cmd.Context(), b.work, func(work string) error { return b.run(cmd, work, args) })
}

func (b *benchRun) run(cmd *cobra.Command, work string, args []string) (err error) {
	if b.store != "" {
		stop, err := b.serveStore(cmd.Context())
		if err != nil {
			return err
		}
		defer stop()
	}
	if !b.conn.named() {
		// The cluster is on loopback with a new password, and the nights may lie anywhere.
		b.scratch.FileRoot = "/"
		return withScratchCluster(cmd.Context(), work, b.scratch, func(c *local.Cluster) error {
			b.config.Target = c.Target(c.Nodes()...)
			return b.measure(cmd, c, work, args)
		})
	}
	var c *local.Cluster
	if b.config.Target, c, err = b.conn.resolve(cmd); err != nil {
		return err
	}
	if c != nil && b.work == "" {
		work = c.FileRoot
	}
	return b.measure(cmd, c, work, args)
}

// serveStore also names the store to a throwaway cluster.
func (b *benchRun) serveStore(ctx context.Context) (stop func(), _ error) {
	if b.conn.named() && strings.HasSuffix(b.store, ":0") {
		return nil, usagef("for a running cluster, give --store=HOST:PORT the address in its nodes' AWS_ENDPOINT_URL")
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", b.store)
	if err != nil {
		return nil, err
	}
	b.config.Store = new(bucket.Server)
	server := &http.Server{Handler: b.config.Store, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // an import says so if it has stopped
	b.scratch.Env = []string{
		"AWS_ENDPOINT_URL_S3=http://" + listener.Addr().String(), "AWS_ACCESS_KEY_ID=bench", "AWS_SECRET_ACCESS_KEY=bench",
		"AWS_EC2_METADATA_DISABLED=true", "NO_PROXY=*",
	}
	return func() { _ = server.Close() }, nil
}

// measure runs the benchmark. The cluster is nil unless it is a local one.
func (b *benchRun) measure(cmd *cobra.Command, c *local.Cluster, work string, args []string) (err error) {
	if b.config.Nights, err = b.listNights(work, args); err != nil {
		return err
	}
	for i, night := range b.config.Nights {
		if b.config.Store != nil {
			b.config.Nights[i] = bench.InStore(night, b.config.Store)
		}
	}
	removeExtras, err := writeExtras(cmd.Context(), b.config.Season, work)
	defer removeExtras()
	if err != nil {
		return err
	}
	if b.config.Target.Database == "" {
		b.config.Target.Database = "bench"
	}
	if c != nil {
		b.certs, b.config.Members = string(c.Certs()), nil
		for _, m := range c.Members {
			b.config.Members = append(b.config.Members, m.HTTPAddr)
		}
	}
	if b.certs != "" {
		if b.config.Console, err = console.NewClient(pki.Dir(b.certs)); err != nil {
			return err
		}
	}
	result, err := bench.Run(cmd.Context(), b.config)
	if errors.Is(err, context.Canceled) {
		return err
	}
	return errors.Join(err, printJSON(cmd, result))
}

func (b *benchRun) listNights(work string, args []string) (nights []bench.Night, err error) {
	if b.config.Corrections {
		b.nights = bench.CorrectedNights
	}
	for b.night.Number = 1; len(args) == 0 && b.night.Number <= max(1, b.nights); b.night.Number++ {
		b.night.Resends = b.config.Corrections && bench.Resends(b.night.Number)
		nights = append(nights, bench.Generated(b.night, work))
	}
	for _, arg := range args {
		if !strings.Contains(arg, "://") {
			dir, err := filepath.Abs(arg)
			if err != nil {
				return nil, err
			}
			nights = append(nights, bench.Folder(dir))
			continue
		}
		var sums *shipments.Sums
		if len(b.sums) > 0 {
			if sums, err = readSums(b.sums[0]); err != nil {
				return nil, fmt.Errorf("%s: %w", b.sums[0], err)
			}
			b.sums = b.sums[1:]
		}
		nights = append(nights, bench.Remote(arg, sums))
	}
	return nights, nil
}

// readSums adds up the sums of a night's slices.
func readSums(path string) (*shipments.Sums, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	total := &shipments.Sums{}
	for decoder := json.NewDecoder(file); ; {
		var slice shipments.Sums
		if err := decoder.Decode(&slice); errors.Is(err, io.EOF) {
			return total, nil
		} else if err != nil {
			return nil, err
		}
		total.Add(slice)
	}
}
