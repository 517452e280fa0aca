package statement

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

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
	}
	return Name{Database: database, Table: name.Name.String()}, nil
}

// Killed tells, once the statement has been interrupted, that the cause is not a client that has left.
func (c *Call) Killed() bool { return !server.ErrConnectionWasClosed.Is(context.Cause(c)) }

// Authorize qualifies a table's name and requires privileges on it. It comes
// before any lookup, so that a refusal doesn't tell which tables exist.
func (c *Call) Authorize(table ast.TableName, privileges ...sql.PrivilegeType) (Name, error) {
	name, err := c.Qualify(table)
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
