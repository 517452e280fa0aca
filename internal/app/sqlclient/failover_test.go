package sqlclient

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"io"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// fakeNode takes every login and ping, and answers each query with its refusal, or else with one job.
type fakeNode struct {
	mysqlConn
	refusal error
}

func (n fakeNode) Connect(context.Context) (driver.Conn, error) { return n, nil }
func (fakeNode) Driver() driver.Driver                          { return nil }
func (fakeNode) Ping(context.Context) error                     { return nil }
func (fakeNode) ResetSession(context.Context) error             { return nil }
func (fakeNode) IsValid() bool                                  { return true }
func (fakeNode) Close() error                                   { return nil }

func (n fakeNode) QueryContext(context.Context, string, []driver.NamedValue) (driver.Rows, error) {
	return &oneJob{}, n.refusal
}

type oneJob struct{ read bool }

func (*oneJob) Columns() []string { return []string{"job_id"} }
func (*oneJob) Close() error      { return nil }

func (r *oneJob) Next(row []driver.Value) error {
	if r.read {
		return io.EOF
	}
	r.read, row[0] = true, int64(7)
	return nil
}

func TestCommandsLeaveANodeThatIsCutOff(t *testing.T) {
	for name, command := range map[string]func(context.Context, *sql.DB) error{
		"list": func(ctx context.Context, db *sql.DB) error { _, err := AllJobs(ctx, db); return err },
		"show": func(ctx context.Context, db *sql.DB) error { _, err := Show(ctx, db, 7); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cutOff := fakeNode{refusal: &mysql.MySQLError{Number: 1297}}
			db := sql.OpenDB(&failover{nodes: []driver.Connector{cutOff, cutOff, fakeNode{}}})
			defer db.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			require.NoError(t, command(ctx, db))
		})
	}
}

func TestNextStatusIsAskedOfAnotherNode(t *testing.T) {
	db := sql.OpenDB(&failover{nodes: []driver.Connector{
		fakeNode{refusal: &mysql.MySQLError{Number: 1297, Message: "first"}}, fakeNode{refusal: &mysql.MySQLError{Number: 1297, Message: "second"}},
	}})
	defer db.Close()
	for _, node := range []string{"first", "second"} {
		_, err := Status(t.Context(), db)
		require.ErrorContains(t, err, node)
	}
}

// fullNode has no connection left.
type fullNode struct{ fakeNode }

func (fullNode) Connect(context.Context) (driver.Conn, error) {
	return nil, &mysql.MySQLError{Number: 1040}
}

func TestANodeWithNoConnectionLeftIsPassedOver(t *testing.T) {
	pool := &failover{addrs: []string{"full", "other"}, nodes: []driver.Connector{fullNode{}, fakeNode{}}}
	_, err := pool.Connect(t.Context())
	require.NoError(t, err)

	pool = &failover{addrs: []string{"full"}, nodes: []driver.Connector{fullNode{}}}
	_, err = pool.Connect(t.Context())
	require.True(t, Retryable(err), "%v", err)
}

func TestALackOfRoomIsWorthAnotherTry(t *testing.T) {
	require.True(t, Retryable(Classify(&mysql.MySQLError{Number: 1021})))
	require.True(t, Retryable(Job{State: "failed", ErrorKind: "no_space"}.Err()))
}
