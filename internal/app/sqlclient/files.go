package sqlclient

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/sqlexpr"
)

// File is one that the client sends.
type File struct {
	Name string
	Open func() (io.ReadCloser, error)
	// Once marks one that cannot be read again, such as a pipe.
	Once bool
}

// submitWithFiles sends the files and then their import, which has a label. If the node is lost it starts again through another,
// unless the import overwrites rows: it would then count as sent after the batches that have come meanwhile.
func submitWithFiles(ctx context.Context, db *sql.DB, request Import, statement string) (Job, error) {
	var failed time.Time
	for {
		began := time.Now()
		submitted, progress, err := sendAndSubmit(ctx, db, request, statement)
		if !fault.Is(err, fault.Unavailable) {
			return submitted, err
		}
		if moveOn(db); progress == submitting { // the job may have been recorded, and then its label leads to it
			if earlier, err := insist(context.WithoutCancel(ctx), db, statement); err == nil || fault.From(err).Code != imports.CodeNotSent {
				return earlier, err
			}
		}
		if failed.IsZero() || time.Since(began) > outageLimit {
			failed = time.Now()
		}
		if slices.ContainsFunc(request.Files, func(f File) bool { return f.Once }) {
			return Job{}, fmt.Errorf("a pipe cannot be read again, so run the command again under the same label: %w", err)
		} else if plan.Overwrites(request.Options) && progress != notConnected {
			return Job{}, fmt.Errorf("the import has lost its place, and would now replace rows that have come since: "+
				"if that is meant, run the command again under the same label: %w", err)
		} else if time.Since(failed) > outageLimit || !wait.Sleep(ctx, retryPause) {
			return Job{}, err
		}
	}
}

func isDryRun(options map[string]string) bool {
	isDry, _ := strconv.ParseBool(options["dry_run"])
	return isDry
}

// target is what follows FOR TABLE. It names the options that the import lacks, so that fewer jobs wait for its files.
func target(request Import) string {
	lacked := slices.DeleteFunc([]string{"replace_where", "on_duplicate"}, func(option string) bool {
		return request.Options[option] != "" && !isDryRun(request.Options)
	})
	if len(lacked) == 0 {
		return QuoteName(request.Table)
	}
	return QuoteName(request.Table) + " WITHOUT " + strings.Join(lacked, ", ")
}

// stage is how far sendAndSubmit got.
type stage int

const (
	notConnected stage = iota
	sending
	submitting
)

func sendAndSubmit(ctx context.Context, db *sql.DB, request Import, statement string) (_ Job, _ stage, _ error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return Job{}, notConnected, Classify(err)
	}
	defer conn.Close()
	err = watched(ctx, db, func(ctx context.Context) error {
		for _, file := range request.Files {
			if err := send(ctx, conn, target(request), file); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return Job{}, sending, err
	}
	limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptLimit)
	defer cancel()
	jobs, err := jobsOf(Query(limited, conn, statement))
	if err != nil {
		return Job{}, submitting, err
	}
	return jobs[0], submitting, nil
}

// send fails if the file cannot be read to its end. The driver tells the node that it has ended all the same, so no import may follow.
func send(ctx context.Context, conn *sql.Conn, target string, file File) error {
	in, err := file.Open()
	if err != nil {
		return err
	}
	defer in.Close()
	// The pipe lets the driver go when ctx ends, even if the file has nothing to give.
	from, to := io.Pipe()
	defer from.Close()
	defer context.AfterFunc(ctx, func() { to.CloseWithError(ctx.Err()) })()
	go func() {
		_, err := io.CopyBuffer(to, struct{ io.Reader }{in}, make([]byte, 256<<10))
		if err != nil {
			err = fault.New(fault.BadInput, "%v", err) // or it could pass for the network's
		}
		to.CloseWithError(err)
	}()
	handler := rand.Text()
	mysql.RegisterReaderHandler(handler, func() io.Reader { return from })
	defer mysql.DeregisterReaderHandler(handler)
	return untilAdmitted(ctx, func() error { // a refusal comes before the node asks for the file
		_, err := conn.ExecContext(ctx, fmt.Sprintf("SEND LOCAL INFILE 'Reader::%s' AS %s FOR TABLE %s", handler, sqlexpr.QuoteText(file.Name), target))
		return err
	})
}
