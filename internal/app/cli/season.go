package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bulkhead/internal/app/bench"
	"bulkhead/internal/app/shipments"
)

var rushHourFlags = map[string]string{
	"batch-rate": "50", "batches": "6000", "batch-rows": "10000", "random-keys": "0.3", "resending": "0.3", "bad-files": "0.02",
	"reads": "10000", "writes": "5000",
}

func setUnlessGiven(flags *pflag.FlagSet, values map[string]string) error {
	for name, value := range values {
		if flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

func benchSeasonCommand() *cobra.Command {
	season := new(bench.Season)
	b := benchRun{config: bench.Config{Season: season}, night: shipments.Night{Rows: 2_000_000, Files: 800}}
	var writeTo string
	var rushHour bool
	var scale float64
	cmd := &cobra.Command{
		Use:   "season [NIGHT...]",
		Short: "Age a table, and time a night's jobs on it beside batches, reads and writes",
		Long: "Imports all nights but the last. Then it times that night, its corrections, the oldest night's expiry and a unique\n" +
			"index, beside timetabled batches, reads and writes. It checks sums, indexes and uniqueness, and prints one line of JSON.\n" +
			"NIGHT and the choice of a cluster are as in bench run.",
		RunE: func(cmd *cobra.Command, args []string) error {
			if rushHour {
				if err := setUnlessGiven(cmd.Flags(), rushHourFlags); err != nil {
					return err
				}
			}
			season.BatchRate, season.ReadRate, season.WriteRate = scale*season.BatchRate, scale*season.ReadRate, scale*season.WriteRate
			season.Extras.Night = b.night
			season.Extras.Night.Number = cmp.Or(len(args), b.nights)
			if season.Extras.Night.Number < bench.LeastSeasonNights {
				return usagef("a season takes at least %d nights", bench.LeastSeasonNights)
			}
			for _, rate := range []float64{season.BatchRate, season.ReadRate, season.WriteRate} {
				if rate < 0 || rate > 1e6 {
					return usagef("a rate is from 0 to 1,000,000 a second")
				}
			}
			if err := season.Extras.Check(); err != nil {
				return err
			}
			if writeTo != "" {
				return season.Extras.Write(cmd.Context(), writeTo)
			}
			season.ExtrasURL = strings.TrimSuffix(season.ExtrasURL, "/")
			return b.start(cmd, args)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&b.nights, "nights", 31, "nights to generate, of which the last is timed")
	flags.Float64Var(&season.BatchRate, "batch-rate", 5, "batches per second")
	flags.IntVar(&season.Extras.Batches, "batches", 600, "batches to make beforehand, which should outlast the jobs")
	flags.Int64Var(&season.Extras.Partners.MostRows, "batch-rows", 100_000, "rows in the largest batch; the smallest has 100")
	flags.Float64Var(&season.Extras.Partners.RandomKeys, "random-keys", 0, "the `share` of batches whose ids are random")
	flags.Float64Var(&season.Extras.Partners.Resending, "resending", 0, "the `share` of batches in which a tenth of the rows replace an earlier batch's")
	flags.Float64Var(&season.Extras.Partners.Bad, "bad-files", 0, "the `share` of batches that have a bad value or repeat rows, and must be refused")
	flags.BoolVar(&rushHour, "rush-hour", false, "default to 50 batches a second of all those kinds, 10,000 reads and 5,000 writes; --write-extras needs it too")
	flags.Float64Var(&scale, "scale", 1, "multiply the rates of batches, reads and writes")
	flags.Float64Var(&season.ReadRate, "reads", 2000, "point reads per second")
	flags.Float64Var(&season.WriteRate, "writes", 2000, "single-row writes per second: half inserts, half updates")
	flags.DurationVar(&season.Quiet, "quiet", 5*time.Second, "how long batches, reads and writes run before the first job")
	flags.StringVar(&season.Alter, "alter", "", "the clauses of an ALTER TABLE to run in place of the index build")
	flags.StringVar(&season.Update, "update", "", "the SET of an UPDATE to run in place of the index build")
	flags.BoolVar(&season.Overlap, "overlap", false, "start the index first, and run the other jobs beside it")
	flags.StringVar(&writeTo, "write-extras", "", "only write the batches and corrections into this new `folder`, for --extras")
	flags.StringVar(&season.ExtrasURL, "extras", "", "the `URL` at which the nodes read the folder of --write-extras")
	flags.StringVar(&season.ResentURL, "resent", "", "the `URL` of some of the last night's files, to send again in place of corrections")
	b.addFlags(cmd)
	return cmd
}

// writeExtras makes a season's batches and corrections below work, unless the nodes have them already.
func writeExtras(ctx context.Context, season *bench.Season, work string) (remove func(), err error) {
	if season == nil || season.ExtrasURL != "" {
		return func() {}, nil
	}
	parent, err := os.MkdirTemp(work, "season-")
	if err != nil {
		return func() {}, err
	}
	dir := filepath.Join(parent, "extras")
	season.ExtrasURL = "file://" + dir
	return func() { os.RemoveAll(parent) }, season.Extras.Write(ctx, dir)
}
