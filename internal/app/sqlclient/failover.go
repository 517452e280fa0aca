package sqlclient

import (
	"context"
	"crypto/tls"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/fault"
)

const (
	connectTimeout = 5 * time.Second
	shownCauses    = 5
)

// failover connects to the node that last answered, or else to the next that does.
type failover struct {
	addrs   []string
	check   func() error
	nodes   []driver.Connector
	current atomic.Int64
}

// Driver is how moveOn gets from a pool to its failover.
func (f *failover) Driver() driver.Driver { return f }

func (f *failover) Open(string) (driver.Conn, error) { return f.Connect(context.Background()) }

// moveOn turns a pool to its next node. One that is cut off from the cluster may still take logins and answer pings.
func moveOn(db *sql.DB) {
	if f, ok := db.Driver().(*failover); ok {
		f.leave(f.current.Load())
	}
}

func (f *failover) leave(node int64) { f.current.CompareAndSwap(node, (node+1)%int64(len(f.nodes))) }

// mysqlConn is all that database/sql asks of the driver's connections.
type mysqlConn interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ConnPrepareContext
	driver.ExecerContext
	driver.QueryerContext
	driver.NamedValueChecker
	driver.Pinger
	driver.SessionResetter
	driver.Validator
}

// nodeConn is not used again once the pool has left its node.
type nodeConn struct {
	mysqlConn
	pool *failover
	node int64
}

func (c nodeConn) ResetSession(ctx context.Context) error {
	if c.pool.current.Load() != c.node {
		return driver.ErrBadConn
	}
	return c.mysqlConn.ResetSession(ctx)
}

func (f *failover) Connect(ctx context.Context) (conn driver.Conn, err error) {
	if f.check != nil {
		if err := f.check(); err != nil {
			return nil, err
		}
	}
	var causes []error
	kind := fault.Denied // if every certificate is foreign, trying again won't help
	for range f.nodes {
		current := f.current.Load()
		attempt, cancel := context.WithTimeout(ctx, connectTimeout)
		conn, err = f.nodes[current].Connect(attempt)
		cancel()
		if err == nil {
			return nodeConn{conn.(mysqlConn), f, current}, nil
		}
		if _, refused := errors.AsType[*mysql.MySQLError](err); refused && !fault.Is(Classify(err), fault.Unavailable) {
			return nil, err
		}
		if _, foreign := errors.AsType[*tls.CertificateVerificationError](err); !foreign {
			kind = fault.Unavailable
		}
		if errors.Is(err, context.DeadlineExceeded) {
			err = errors.New("no login in time: either it is out of reach, or the metas have no majority")
		}
		causes = append(causes, fmt.Errorf("%s: %w", f.addrs[current], err))
		f.leave(current)
	}
	return nil, fault.New(kind, "cannot connect to any node:\n%w", errors.Join(causes[:min(len(causes), shownCauses)]...))
}
