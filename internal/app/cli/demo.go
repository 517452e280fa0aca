package cli

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"bulkhead/internal/app/bench"
	"bulkhead/internal/app/local"
	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
)

func demoCommand() *cobra.Command {
	night := shipments.Night{Number: 1, Seed: 1}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run imports beside new unique indexes, and a pipeline, on a throwaway cluster, and check the result",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			return withWorkFolder(ctx, "", func(work string) error {
				fmt.Fprintln(out, "1. Start three nodes and three metas, each a process of its own.")
				return withScratchCluster(ctx, work, local.Config{FileRoot: work}, func(c *local.Cluster) error {
					target := c.Target(c.Nodes()...)
					target.Database = "demo"
					db, err := bench.NewTable(ctx, target, night.Shape)
					if err != nil {
						return err
					}
					defer db.Close()
					return demo{db, out, work}.run(ctx, night)
				})
			})
		},
	}
	cmd.Flags().Int64Var(&night.Rows, "rows", 2_000_000, "rows to import")
	cmd.Flags().IntVar(&night.Files, "files", 2000, "files to spread them over")
	return cmd
}

const (
	secondIndex = "CREATE UNIQUE INDEX by_customer_invoice ON shipments (customer_id, invoice_ref)"
	// leastRate leaves a small table's batch room beside the build.
	leastRate = 1 << 20
)

type demo struct {
	db   *sql.DB
	out  io.Writer
	work string
}

func (d demo) run(ctx context.Context, night shipments.Night) error {
	fmt.Fprintf(d.out, "2. Write a night's export: %s shipments in %s CSV files.\n", humanize.Comma(night.Rows), humanize.Comma(int64(night.Files)))
	files, err := bench.Generated(night, d.work)(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "3. Import them, while another session runs %s.\n", shipments.CreateIndex)
	if err := d.race(ctx, files.URL); err != nil {
		return err
	}
	fmt.Fprintf(d.out, "4. Slow jobs down, run %s, and import a partner's batch meanwhile.\n", secondIndex)
	batch, sums, err := d.writeBatch(night)
	if err != nil {
		return err
	}
	if err := d.passBuild(ctx, batch, night.Rows); err != nil {
		return err
	}
	files.Sums.Add(sums)
	fmt.Fprintln(d.out, "5. Compare the table with the files, and its indexes with its rows.")
	if err := d.check(ctx, *files.Sums); err != nil {
		return err
	}
	fmt.Fprintln(d.out, "6. Import two more rows, of which the second repeats a stored invoice.")
	if err := d.duplicate(ctx); err != nil {
		return err
	}
	if err := d.check(ctx, *files.Sums); err != nil {
		return err
	}
	fmt.Fprintln(d.out, "7. Have a pipeline watch a folder, in which partners drop three good files and a bad one.")
	if sums, err = d.pipeline(ctx, night); err != nil {
		return err
	}
	files.Sums.Add(sums)
	if err := d.check(ctx, *files.Sums); err != nil {
		return err
	}
	fmt.Fprintln(d.out, "8. Stop the cluster and remove its files. `bulkhead up --dir DIR` starts one that stays.")
	return nil
}

func (d demo) race(ctx context.Context, url string) error {
	job, err := d.submit(ctx, url)
	if err != nil {
		return err
	}
	migrated, start := d.migrate(ctx, shipments.CreateIndex), time.Now()
	if job, err = d.await(ctx, job); err != nil {
		return err
	}
	if err := <-migrated; err != nil {
		return err
	}
	if job.Replans > 0 {
		fmt.Fprintln(d.out, "   The index came first. The import's claim was refused, so it planned again and filled the new index too.")
	} else {
		fmt.Fprintf(d.out, "   The two took turns at the table's fence. The index was ready after %.1f s.\n", time.Since(start).Seconds())
	}
	return nil
}

func (d demo) writeBatch(night shipments.Night) (url string, _ shipments.Sums, _ error) {
	var text bytes.Buffer
	sums, err := night.Batch(0, shipments.Partners{MostRows: shipments.SmallestBatch}).Write(&text)
	if err != nil {
		return "", sums, err
	}
	path := filepath.Join(d.work, "batch.csv")
	return "file://" + path, sums, os.WriteFile(path, text.Bytes(), 0o600)
}

// passBuild limits each node to a byte a second for each row, so that the build would take some tens of seconds.
func (d demo) passBuild(ctx context.Context, url string, rows int64) error {
	if err := sqlclient.Exec(ctx, d.db, fmt.Sprint("SET GLOBAL bulk_rate_limit = ", max(rows, leastRate))); err != nil {
		return err
	}
	migrated := d.migrate(ctx, secondIndex)
	for ; len(migrated) == 0; time.Sleep(20 * time.Millisecond) {
		if _, running, err := d.runningBuild(ctx); err != nil {
			return err
		} else if running {
			break
		}
	}
	job, err := d.submit(ctx, url)
	if err != nil {
		return err
	}
	if _, err := d.await(ctx, job); err != nil {
		return err
	}
	build, running, err := d.runningBuild(ctx)
	if err != nil {
		return err
	}
	if running {
		fmt.Fprintf(d.out, "   The batch passed the build, which is %.0f%% done, and wrote its own entries of the new index.\n", 100*build.Progress)
	}
	if err := sqlclient.Exec(ctx, d.db, "SET GLOBAL bulk_rate_limit = DEFAULT"); err != nil {
		return err
	}
	return <-migrated
}

// runningBuild finds an index build that has begun to read rows.
func (d demo) runningBuild(ctx context.Context) (_ sqlclient.Job, found bool, _ error) {
	const query = "SHOW IMPORT JOBS WHERE kind = 'index_build' AND state = 'running' AND phase NOT IN ('plan', 'claim')"
	builds, err := sqlclient.Jobs(ctx, d.db, query)
	if len(builds) == 0 {
		return sqlclient.Job{}, false, err
	}
	return builds[0], true, err
}

func (d demo) migrate(ctx context.Context, statement string) <-chan error {
	migrated := make(chan error, 1)
	go func() { migrated <- sqlclient.Exec(ctx, d.db, statement) }()
	return migrated
}

func (d demo) submit(ctx context.Context, url string) (sqlclient.Job, error) {
	return sqlclient.Submit(ctx, d.db, sqlclient.Import{Table: "shipments", URLs: []string{url}})
}

// await shows an import until it is published.
func (d demo) await(ctx context.Context, job sqlclient.Job) (sqlclient.Job, error) {
	job, err := follow(ctx, d.db, job, d.out)
	if err := cmp.Or(err, job.Err()); err != nil {
		return job, err
	}
	fmt.Fprintf(d.out, "   %s\n", summary(job))
	return job, nil
}

func (d demo) check(ctx context.Context, want shipments.Sums) error {
	have, err := bench.TableSums(ctx, d.db)
	if err != nil {
		return err
	}
	if have != want {
		return fmt.Errorf("the table has %+v, and the files %+v", have, want)
	}
	if _, err := sqlclient.Check(ctx, d.db, "shipments"); err != nil {
		return err
	}
	fmt.Fprintf(d.out, "   The table has %s rows with the export's sums, and CHECK TABLE says OK.\n", humanize.Comma(have.Rows))
	return nil
}

func (d demo) duplicate(ctx context.Context) error {
	var invoice string
	if err := d.db.QueryRowContext(ctx, "SELECT invoice_ref FROM shipments WHERE id = ?", shipments.FirstID).Scan(&invoice); err != nil {
		return err
	}
	const rest = ",7,NLRTM,SGSIN,booked,1.5,12.50,2026-06-01 12:00:00,\n"
	path := filepath.Join(d.work, "late.csv")
	if err := os.WriteFile(path, []byte(shipments.Shape{}.Header()+"-1,LATE-1,LATE-1"+rest+"-2,LATE-2,"+invoice+rest), 0o600); err != nil {
		return err
	}
	err := sqlclient.Exec(ctx, d.db, "IMPORT INTO shipments FROM ?", "file://"+path)
	if !fault.Is(err, fault.Duplicate) {
		return errors.Join(errors.New("the duplicate was not refused with error 1062"), err)
	}
	fmt.Fprintf(d.out, "   Refused as a whole: %v\n", err)
	return nil
}
