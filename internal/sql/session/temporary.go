package session

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// temporaries are a session's temporary tables.
type temporaries struct {
	// stored has the catalog's name of each, by the folded name that statements use.
	stored map[catalog.Name]catalog.Name
	// dropped are the databases of those that only the open transaction still needs. It could not commit without them.
	dropped []string
}

func folded(name catalog.Name) catalog.Name {
	return catalog.Name{Database: order.Fold(name.Database), Table: order.Fold(name.Table)}
}

type withoutTemporaryKey struct{}

// WithoutTemporary returns a context in which no temporary table hides another, as listings and views need.
// It returns ctx if that is one already.
func WithoutTemporary(ctx *sql.Context) *sql.Context {
	if len(Of(ctx).temporaries.stored) == 0 || ctx.Value(withoutTemporaryKey{}) != nil {
		return ctx
	}
	return ctx.WithContext(context.WithValue(ctx.Context, withoutTemporaryKey{}, true))
}

// Temporary returns the catalog's name for the session's temporary table of a name. If there is none, it returns that name.
func Temporary(ctx *sql.Context, name catalog.Name) (_ catalog.Name, found bool) {
	all := Of(ctx).temporaries.stored
	if len(all) == 0 || ctx.Value(withoutTemporaryKey{}) != nil {
		return name, false
	}
	if stored, found := all[folded(name)]; found {
		return stored, true
	}
	return name, false
}

// Resolve returns the catalog's name for the table that a statement names.
func Resolve(ctx *sql.Context, name catalog.Name) (catalog.Name, error) {
	if schema.IsTemporary(name.Database) {
		return name, tables.NoSuchDatabase(name.Database)
	}
	stored, _ := Temporary(ctx, name)
	return stored, nil
}

// Table finds the table that a statement names, or returns nil. A temporary one that is gone still hides any other.
func Table(ctx *sql.Context, view *catalog.View, name catalog.Name) (*schema.Table, error) {
	stored, isTemporary := Temporary(ctx, name)
	t, found := view.Table(stored.Database, stored.Table)
	if isTemporary && !found {
		return nil, fault.New(fault.NotFound, "the temporary table '%s' was lost, as this node was away or the cluster lost data: drop it, or connect again", name).WithCode(1146)
	}
	return t, nil
}

// OwnsTemporary reports whether a database of the catalog is that of one of the session's temporary tables.
func (s *Session) OwnsTemporary(database string) bool {
	for _, stored := range s.temporaries.stored {
		if stored.Database == database {
			return true
		}
	}
	return false
}

// HasTemporaryNamed reports whether the session has such a temporary table, in any database.
func (s *Session) HasTemporaryNamed(table string) bool {
	for _, stored := range s.temporaries.stored {
		if strings.EqualFold(stored.Table, table) {
			return true
		}
	}
	return false
}

// CreateTemporary makes a temporary table of a definition, which statements then know by a free name. It commits
// nothing, and no ROLLBACK undoes it.
func CreateTemporary(ctx *sql.Context, name catalog.Name, t *schema.Table, firstID uint64) error {
	s := Of(ctx)
	t = t.Clone()
	t.Database = schema.TemporaryDatabase(rand.Text(), t.Database)
	created, err := s.catalog.CreateTemporary(ctx, t, firstID)
	if err != nil {
		return err
	}
	if s.temporaries.stored == nil {
		s.temporaries.stored = map[catalog.Name]catalog.Name{}
	}
	if s.temporaries.stored[folded(name)] = order.NameOf(created); s.txn != nil {
		s.txn.Adopt(created)
	}
	return nil
}

// RenameTemporary changes only the name that statements know a temporary table by.
func (s *Session) RenameTemporary(from, to catalog.Name) {
	stored := s.temporaries.stored[folded(from)]
	delete(s.temporaries.stored, folded(from))
	s.temporaries.stored[folded(to)] = stored
}

// DropTemporary frees the name of a temporary table, if the session has it.
func (s *Session) DropTemporary(name catalog.Name) {
	if stored, found := s.temporaries.stored[folded(name)]; found {
		delete(s.temporaries.stored, folded(name))
		s.temporaries.dropped = append(s.temporaries.dropped, stored.Database)
	}
}

// releaseDropped follows a statement.
func (s *Session) releaseDropped() {
	if s.txn != nil {
		return
	}
	for _, database := range s.temporaries.dropped {
		s.catalog.DropTemporary(database)
	}
	s.temporaries.dropped = nil
}

func (s *Session) releaseTemporaries() {
	for name := range s.temporaries.stored {
		s.DropTemporary(name)
	}
	s.releaseDropped()
}
