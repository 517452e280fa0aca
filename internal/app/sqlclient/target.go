// Package sqlclient is the client's side of Bulkhead's SQL, shared by the
// command line, the benchmark and the tests.
package sqlclient

import (
	"database/sql"
	"math"
	"net"
	"regexp"
	"strconv"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pki"
)

// Target says where and as whom to connect.
type Target struct {
	Addrs    []string // tried in turn, so that a lost node costs only a reconnect
	User     string
	Password string
	Database string
	CAFile   string // needed off loopback, where nodes require TLS
	// Verify uses TLS on loopback too, so that only a node of CAFile's cluster can answer.
	Verify bool
	// LockWait is how long to wait for a held table. Zero leaves the server's default.
	LockWait time.Duration
	// TimeZone is the session's. Empty leaves the server's default.
	TimeZone string
	// KeepZeroID adds NO_AUTO_VALUE_ON_ZERO to the session's sql_mode.
	KeepZeroID bool
	// Check, if set, may refuse each new connection.
	Check func() error
}

// Open returns a pool. It connects on first use.
func (t Target) Open() (*sql.DB, error) {
	if len(t.Addrs) == 0 {
		return nil, fault.New(fault.BadInput, "no node to connect to")
	}
	pool := &failover{addrs: t.Addrs, check: t.Check}
	for _, addr := range t.Addrs {
		config, err := t.config(addr)
		if err != nil {
			return nil, err
		}
		connector, err := mysql.NewConnector(config)
		if err != nil {
			return nil, err
		}
		pool.nodes = append(pool.nodes, connector)
	}
	return sql.OpenDB(pool), nil
}

var zoneName = regexp.MustCompile(`^[\w/:+-]+$`)

func (t Target) config(addr string) (*mysql.Config, error) {
	config := mysql.NewConfig()
	config.Net, config.Addr = "tcp", addr
	config.User, config.Passwd, config.DBName = t.User, t.Password, t.Database
	config.InterpolateParams = true // one round trip for each statement
	config.Logger = &mysql.NopLogger{}
	config.Params = map[string]string{}
	if t.LockWait > 0 {
		config.Params["lock_wait_timeout"] = strconv.Itoa(int(math.Ceil(t.LockWait.Seconds())))
	}
	if t.TimeZone != "" {
		if !zoneName.MatchString(t.TimeZone) {
			return nil, fault.New(fault.BadInput, "%q is not a time zone, such as +02:00 or Europe/Oslo", t.TimeZone)
		}
		config.Params["time_zone"] = "'" + t.TimeZone + "'"
	}
	if t.KeepZeroID {
		config.Params["sql_mode"] = "CONCAT(@@sql_mode, ',NO_AUTO_VALUE_ON_ZERO')"
	}
	host, _, err := net.SplitHostPort(addr)
	switch {
	case err != nil:
		return nil, fault.New(fault.BadInput, "%w", err)
	case pki.Loopback(host) && !t.Verify:
		return config, nil
	case t.CAFile == "":
		return nil, fault.New(fault.BadInput, "%s is not on loopback, so TLS needs the cluster's ca.crt (--ca)", addr)
	}
	config.TLS, err = pki.Client(t.CAFile)
	return config, err
}
