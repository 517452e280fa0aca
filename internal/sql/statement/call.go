package statement

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// Call is one run of a statement.
type Call struct {
	*sql.Context
	accounts accounts
	required []catalog.Privilege
}

// NewCall is for a statement of the given engine.
func NewCall(ctx *sql.Context, engine sql.Catalog) *Call {
	return &Call{Context: ctx, accounts: engine.AuthorizationHandler().(accounts)}
}

type accounts interface {
	sql.AuthorizationHandler
	// Refresh reads them from the catalog.
	Refresh(context.Context) error
}

// Name is a table's full name. With no Table it is a database, and with neither the whole cluster.
type Name = catalog.Name

// Qualify completes a table's name with the session's database.
func (c *Call) Qualify(name ast.TableName) (Name, error) {
	database := cmp.Or(name.DbQualifier.String(), c.GetCurrentDatabase())
	if database == "" {
		return Name{}, sql.ErrNoDatabaseSelected.New()
	} else if schema.IsTemporary(database) {
		return Name{}, sql.ErrDatabaseNotFound.New(database)
	}
	return Name{Database: database, Table: name.Name.String()}, nil
}

// Resolve is Qualify for a statement that works on temporary tables too. It returns the catalog's name.
func (c *Call) Resolve(table ast.TableName) (Name, error) {
	name, err := c.Qualify(table)
	stored, _ := session.Temporary(c.Context, name)
	return stored, err
}

// Killed tells, once the statement has been interrupted, that the cause is not a client that has left.
func (c *Call) Killed() bool { return !server.ErrConnectionWasClosed.Is(context.Cause(c)) }

// Authorize qualifies a table's name and requires privileges on it. It comes
// before any lookup, so that a refusal doesn't tell which tables exist. It refuses a temporary table.
func (c *Call) Authorize(table ast.TableName, privileges ...sql.PrivilegeType) (Name, error) {
	name, err := c.AuthorizeAny(table, privileges...)
	if err == nil && schema.IsTemporary(name.Database) {
		err = RefuseTemporary(name.Table)
	}
	return name, err
}

// RefuseTemporary is the error of a statement that names a temporary table, and works only on others.
func RefuseTemporary(table string) error {
	return fault.NotSupported("this statement with the name of a temporary table, '%s',", table)
}

// AuthorizeAny is Authorize that takes a temporary table too. It returns the catalog's name.
func (c *Call) AuthorizeAny(table ast.TableName, privileges ...sql.PrivilegeType) (Name, error) {
	name, err := c.Resolve(table)
	if err != nil {
		return name, err
	}
	return name, c.Require(name, privileges...)
}

// Latest returns the catalog as it is now. It is for a statement whose kind commits first.
func (c *Call) Latest() (*catalog.View, error) { return session.Latest(c.Context) }

// Table finds a table in the Latest view.
func (c *Call) Table(name Name) (*schema.Table, error) {
	view, err := c.Latest()
	if err != nil {
		return nil, err
	}
	return view.Find(name)
}
