package sqlclient

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"

	"bulkhead/internal/base/fault"
)

// submitOnce sends an import as one request, however many tries that takes: see fence.Sending. Its label would not do,
// since a job that is cancelled or fails gives that up while an earlier try may still be on its way.
func submitOnce(ctx context.Context, db *sql.DB, statement string) (Job, error) {
	var shown Result
	err := persist(ctx, db, func(ctx context.Context) (err error) {
		shown, err = Query(ctx, db, "SHOW CLUSTER REVISION")
		return err
	})
	if err != nil && fault.From(err).Code == erParse { // a node of 0.8.0 has only the label
		return submitThrough(ctx, db, db, statement)
	} else if err != nil {
		return Job{}, err
	}
	statement += fmt.Sprintf(", request = '%s', request_revision = %d", rand.Text(), shown.Rows[0]["revision"])
	return submitThrough(ctx, db, &tries{db: db}, statement)
}

// submitThrough waits for as long as the node answers, since a statement that attaches to a label first lists its files.
func submitThrough(ctx context.Context, db *sql.DB, through Querier, statement string) (job Job, err error) {
	err = outlast(ctx, db, func() error {
		return watched(ctx, db, func(ctx context.Context) (err error) {
			job, err = queryJob(ctx, through, statement)
			return err
		})
	})
	return job, err
}

// tries tells the node of each but the first that it is a repeat.
type tries struct {
	db       *sql.DB
	hasBegun bool
}

func (t *tries) QueryContext(ctx context.Context, statement string, args ...any) (*sql.Rows, error) {
	if t.hasBegun {
		statement += ", request_repeated"
	}
	t.hasBegun = true
	return t.db.QueryContext(ctx, statement, args...) //nolint:sqlclosecheck // the caller's
}
