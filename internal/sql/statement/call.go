package statement

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// Call is one run of a statement.
type Call struct {
	*sql.Context
	accounts *mysql_db.MySQLDb
}

func newCall(ctx *sql.Context, databases sql.DatabaseProvider) (*Call, error) {
	db, err := databases.Database(ctx, "mysql")
	if err != nil {
		return nil, err
	}
	accounts, ok := db.(*mysql_db.MySQLDb)
	if !ok {
		return nil, fault.New(fault.Denied, "the accounts cannot be read")
	}
	return &Call{Context: ctx, accounts: accounts}, nil
}

// Name is a table's full name. With no Table it is a database, and with neither the whole cluster.
type Name struct{ Database, Table string }

func (n Name) String() string { return cmp.Or(n.Database, "*") + "." + cmp.Or(n.Table, "*") }

// Qualify completes a table's name with the session's database.
func (c *Call) Qualify(name ast.TableName) (Name, error) {
	database := cmp.Or(name.DbQualifier.String(), c.GetCurrentDatabase())
	if database == "" {
		return Name{}, fault.New(fault.BadInput, "No database selected").WithCode(1046)
	}
	return Name{Database: database, Table: name.Name.String()}, nil
}

// User is the name that the caller logged in with.
func (c *Call) User() string { return c.Client().User }

// Has reports whether the caller holds a privilege on a table, a database or
// the cluster. The engine's own check would count a grant on the session's
// database as one on the cluster.
func (c *Call) Has(on Name, privilege sql.PrivilegeType) bool {
	held := c.accounts.UserActivePrivilegeSet(c.Context)
	database := held.Database(on.Database)
	return !c.accounts.Enabled() || held.Has(sql.PrivilegeType_Super) || held.Has(privilege) ||
		on.Database != "" && database.Has(privilege) || on.Table != "" && database.Table(on.Table).Has(privilege)
}

// Require refuses a caller who lacks any of the privileges.
func (c *Call) Require(on Name, privileges ...sql.PrivilegeType) error {
	for _, privilege := range privileges {
		if c.Has(on, privilege) {
			continue
		}
		code := 1227
		if on.Table != "" {
			code = 1142
		} else if on.Database != "" {
			code = 1044
		}
		return fault.New(fault.Denied, "Access denied for user '%s': this needs the %s privilege on %s", c.User(), privilege, on).WithCode(code)
	}
	return nil
}

// Authorize qualifies a table's name and requires privileges on it. It comes
// before any lookup, so that a refusal doesn't tell which tables exist.
func (c *Call) Authorize(table ast.TableName, privileges ...sql.PrivilegeType) (Name, error) {
	name, err := c.Qualify(table)
	if err != nil {
		return name, err
	}
	return name, c.Require(name, privileges...)
}

// Latest commits the open transaction, as MySQL does before a schema change,
// and returns the catalog as it is now. It leaves no transaction open.
func (c *Call) Latest() (*catalog.View, error) {
	if err := session.Commit(c.Context); err != nil {
		return nil, err
	}
	view, err := session.View(c.Context)
	if err != nil {
		return nil, err
	}
	return view, session.Commit(c.Context)
}

// Table finds a table in the Latest view.
func (c *Call) Table(name Name) (*schema.Table, error) {
	view, err := c.Latest()
	if err != nil {
		return nil, err
	}
	return Find(view, name)
}

// Find finds a table in a view.
func Find(view *catalog.View, name Name) (*schema.Table, error) {
	t, ok := view.Table(name.Database, name.Table)
	if !ok {
		return nil, NoSuchTable(name)
	}
	return t, nil
}

// NoSuchTable is MySQL's error 1146.
func NoSuchTable(name Name) error {
	return fault.New(fault.NotFound, "Table '%s' doesn't exist", name).WithCode(1146)
}
