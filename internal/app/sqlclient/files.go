package sqlclient

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/data/sqlexpr"
)

// File is one that the client sends.
type File struct {
	Name string
	Open func() (io.ReadCloser, error)
	// Once marks one that cannot be read again, such as a pipe.
	Once bool
}

// submitWithFiles sends the files and then their import, which has a label. If the node is lost it starts again through another.
func submitWithFiles(ctx context.Context, db *sql.DB, request Import, statement string) (Job, error) {
	var failed time.Time
	for {
		began := time.Now()
		submitted, sent, err := sendAndSubmit(ctx, db, request, statement)
		if !fault.Is(err, fault.Unavailable) {
			return submitted, err
		}
		if moveOn(db); sent { // the job may have been recorded, and then its label leads to it
			if earlier, err := insist(context.WithoutCancel(ctx), db, statement); err == nil || fault.From(err).Code != imports.CodeNotSent {
				return earlier, err
			}
		}
		if failed.IsZero() || time.Since(began) > outageLimit {
			failed = time.Now()
		}
		if slices.ContainsFunc(request.Files, func(f File) bool { return f.Once }) {
			return Job{}, fmt.Errorf("a pipe cannot be read again, so run the command again under the same label: %w", err)
		} else if time.Since(failed) > outageLimit || !wait.Sleep(ctx, retryPause) {
			return Job{}, err
		}
	}
}

// sendAndSubmit also reports whether it got as far as the import's statement.
func sendAndSubmit(ctx context.Context, db *sql.DB, request Import, statement string) (_ Job, sent bool, _ error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return Job{}, false, classify(err)
	}
	defer conn.Close()
	err = watched(ctx, db, func(ctx context.Context) error {
		for _, file := range request.Files {
			if err := send(ctx, conn, request.Table, file); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return Job{}, false, err
	}
	limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), attemptLimit)
	defer cancel()
	jobs, err := jobsOf(Query(limited, conn, statement))
	if err != nil {
		return Job{}, true, err
	}
	return jobs[0], true, nil
}

// send fails if the file cannot be read to its end. The driver tells the node that it has ended all the same, so no import may follow.
func send(ctx context.Context, conn *sql.Conn, table string, file File) error {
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
	_, err = conn.ExecContext(ctx, fmt.Sprintf("SEND LOCAL INFILE 'Reader::%s' AS %s FOR TABLE %s", handler, sqlexpr.QuoteText(file.Name), QuoteName(table)))
	return classify(err)
}
