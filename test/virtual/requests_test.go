//go:build testhooks

package virtual

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
)

// losing keeps the first import that is sent through it, as a paused node would, and breaks that connection.
type losing struct {
	driver.Connector
	meanwhile func()
	lost      string
}

type losingConn struct {
	driver.Conn
	*losing
}

func (l *losing) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := l.Connector.Connect(ctx)
	return losingConn{conn, l}, err
}

func (c losingConn) QueryContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Rows, error) {
	if c.lost == "" && strings.HasPrefix(query, "IMPORT") {
		c.lost = query
		c.meanwhile()
		return nil, mysql.ErrInvalidConn
	}
	return c.Conn.(driver.QueryerContext).QueryContext(ctx, query, args)
}

// correctThroughALoss also returns the text of the command's first try.
func (k *ticking) correctThroughALoss(meanwhile func()) (_ sqlclient.Job, lost string, _ error) {
	k.WriteFile("fix/rows.csv", "id,code,n\n9,fix,5\n")
	l := &losing{Connector: k.Nodes[1].connector("root", k.password, "d"), meanwhile: meanwhile}
	job, err := sqlclient.Submit(k.Context(), sql.OpenDB(l), sqlclient.Import{
		Table: "t", URLs: []string{"s3://files/fix/rows.csv"}, Options: map[string]string{"replace_where": "n = 5", "label": "fix"},
	})
	return job, l.lost, err
}

func TestACommandSendsNoCorrectionAgainBehindALaterImport(t *testing.T) {
	for name, later := range map[string]func(k *ticking){
		"batch": func(k *ticking) { k.load("2,b,5", "") },
		"unfinished": func(k *ticking) {
			k.succeeds(k.send(0, k.slowBatch("2,b,5", "detached", 5*time.Second)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				_, lost, err := k.correctThroughALoss(func() { later(k) })
				require.ErrorContains(k, err, "has lost its place")
				require.True(k, sqlclient.Retryable(err))
				k.fails(k.send(2, lost), "has been refused")
				time.Sleep(time.Minute)
				require.Equal(k, "1,a,5 2,b,5", k.rows())
			})
		})
	}
}

func TestACancelledImportsFirstTryNeverRuns(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		release := testhook.Set("before-claim")
		job, lost, err := k.correctThroughALoss(func() {})
		require.NoError(k, err)
		_, err = sqlclient.Cancel(k.Context(), k.db, job.ID)
		require.NoError(k, err)
		release()

		repeated := k.succeeds(k.send(2, lost))
		require.Equal(k, job.ID, repeated.ID)
		require.Equal(k, "cancelled", repeated.State)

		k.load("2,b,5", "")
		time.Sleep(10 * time.Minute) // its receipt is gone by then
		k.fails(k.send(2, lost), "1180")
		require.Equal(k, "1,a,5 2,b,5", k.rows())
	})
}
