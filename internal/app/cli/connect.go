package cli

import (
	"cmp"
	"database/sql"
	"os"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/pki"
)

// connection is the flags that say which cluster to talk to.
type connection struct {
	given        sqlclient.Target
	dir          string
	passwordFile string
}

func (c *connection) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&c.dir, "dir", "", "the folder of a cluster that up started ($BULKHEAD_DIR)")
	flags.StringSliceVar(&c.given.Addrs, "addr", nil, "nodes' SQL addresses; give several, to outlast the loss of one ($BULKHEAD_ADDR)")
	flags.StringVar(&c.given.User, "user", "", "SQL account ($BULKHEAD_USER, default root)")
	flags.StringVar(&c.passwordFile, "password-file", "", "file with the account's password (or set $BULKHEAD_PASSWORD)")
	flags.StringVar(&c.given.CAFile, "ca", "", "the cluster's ca.crt, needed off loopback ($BULKHEAD_CA)")
	flags.StringVarP(&c.given.Database, "database", "D", "", "the database of tables that are named without one")
	flags.DurationVar(&c.given.LockWait, "lock-wait", 0, "how long to wait for a table that a job holds (default 24h)")
	flags.StringVar(&c.given.TimeZone, "time-zone", "", "the zone of times that name none, such as +02:00 or Europe/Oslo (default UTC)")
	flags.BoolVar(&c.given.KeepZeroID, "keep-zero-id", false, "store a 0 in an AUTO_INCREMENT column as 0, as NO_AUTO_VALUE_ON_ZERO does")
	cmd.MarkFlagsMutuallyExclusive("dir", "addr")
}

// named reports whether a flag names a cluster.
func (c *connection) named() bool { return c.dir != "" || len(c.given.Addrs) > 0 }

// resolve applies the environment and cluster.json. The cluster is nil unless a folder named it.
func (c *connection) resolve(cmd *cobra.Command) (target sqlclient.Target, cluster *local.Cluster, err error) {
	if addrs := os.Getenv("BULKHEAD_ADDR"); !c.named() && addrs != "" {
		if err := cmd.Flags().Set("addr", addrs); err != nil {
			return target, nil, err
		}
	}
	target = c.given
	target.User = cmp.Or(target.User, os.Getenv("BULKHEAD_USER"), "root")
	target.CAFile = cmp.Or(target.CAFile, os.Getenv("BULKHEAD_CA"))
	target.Password = os.Getenv("BULKHEAD_PASSWORD")
	if len(target.Addrs) == 0 {
		dir := cmp.Or(c.dir, os.Getenv("BULKHEAD_DIR"))
		if dir == "" {
			return target, nil, usagef("name a cluster with --dir or --addr")
		}
		if cluster, err = local.Load(dir); err != nil {
			return target, nil, err
		}
		stored := cluster.Target(cluster.Nodes()...)
		target.Addrs, target.CAFile, target.Check = stored.Addrs, stored.CAFile, cluster.CheckRunning
		if target.User == stored.User {
			target.Password = cmp.Or(target.Password, stored.Password)
		}
	}
	if c.passwordFile != "" {
		target.Password, err = pki.ReadPassword(c.passwordFile)
	}
	return target, cluster, err
}

// client is one run of a command that talks SQL.
type client struct {
	*cobra.Command
	db      *sql.DB
	json    bool
	cluster *local.Cluster // nil unless a folder named it
}

// clientCommand gives cmd the connection's flags and --json, and runs run connected.
func clientCommand(cmd *cobra.Command, run func(c client, args []string) error) *cobra.Command {
	var conn connection
	conn.addFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		target, cluster, err := conn.resolve(cmd)
		if err != nil {
			return err
		}
		db, err := target.Open()
		if err != nil {
			return err
		}
		defer db.Close()
		return run(client{cmd, db, *asJSON, cluster}, args)
	}
	return cmd
}
