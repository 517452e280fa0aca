package sqlclient

import (
	"context"
	"database/sql"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

// Repeat is Query for a statement that is safe to send again, however long it takes. It goes on
// through another node if its own is lost, cut off or silent, for up to outageLimit after that.
func Repeat(ctx context.Context, db *sql.DB, statement string, args ...any) (result Result, err error) {
	if err := reach(ctx, db); err != nil {
		return Result{}, err
	}
	err = outlast(ctx, db, func() (err error) {
		result, err = queryWatched(ctx, db, statement, args...)
		return err
	})
	return result, err
}

// outlast repeats an attempt through other nodes, for up to outageLimit after the first has failed.
func outlast(ctx context.Context, db *sql.DB, attempt func() error) error {
	var failed time.Time
	for {
		began := time.Now()
		err := attempt()
		if failed.IsZero() || time.Since(began) > outageLimit {
			failed = time.Now()
		}
		if !fault.Is(err, fault.Unavailable) || time.Since(failed) > outageLimit {
			return err
		} else if !wait.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
		moveOn(db)
	}
}

// reach fails if no node takes a login. No cluster at all is not an outage to wait out.
func reach(ctx context.Context, db *sql.DB) error {
	ctx, cancel := context.WithTimeout(ctx, 2*attemptLimit)
	defer cancel()
	conn, err := db.Conn(ctx)
	if err != nil {
		return Classify(err)
	}
	return conn.Close()
}

func queryWatched(ctx context.Context, db *sql.DB, statement string, args ...any) (result Result, err error) {
	err = watched(ctx, db, func(ctx context.Context) error {
		session, err := db.Conn(ctx)
		if err != nil {
			return Classify(err)
		}
		defer session.Close()
		result, err = QueryWithWarnings(ctx, session, statement, args...)
		return err
	})
	return result, err
}

// watched gives up once the node no longer answers a second connection.
func watched(ctx context.Context, db *sql.DB, run func(context.Context) error) error {
	watch, err := db.Conn(ctx)
	if err != nil {
		return Classify(err)
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		defer watch.Close()
		for wait.Sleep(running, time.Second) {
			limited, cancel := context.WithTimeout(ctx, attemptLimit)
			if err := watch.PingContext(limited); err != nil {
				stop(fault.New(fault.Unavailable, "the node does not answer: %w", err))
			}
			cancel()
		}
	}()
	err = run(running)
	if err != nil && ctx.Err() == nil && running.Err() != nil {
		err = context.Cause(running)
	}
	return err
}
