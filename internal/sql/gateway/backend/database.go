package backend

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
)

type database struct {
	provider *Provider
	record   catalog.Database
}

var (
	_ sql.VersionedDatabase       = database{}
	_ sql.CollatedDatabase        = database{}
	_ sql.TriggerDatabase         = database{}
	_ sql.ViewDatabase            = database{}
	_ sql.StoredProcedureDatabase = database{}
	_ sql.EventDatabase           = database{}
)

func (d database) Name() string { return d.record.Name }

func (d database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	return d.table(ctx, name, access{})
}

func (d database) GetTableInsensitiveAsOf(ctx *sql.Context, name string, annotation any) (sql.Table, bool, error) {
	how, err := parseAccess(annotation)
	if err != nil {
		return nil, false, err
	}
	if !how.Then.IsZero() {
		return d.pastTable(ctx, name, how)
	}
	return d.table(ctx, name, how)
}

func (d database) table(ctx *sql.Context, name string, how access) (sql.Table, bool, error) {
	view, err := session.View(ctx)
	if err != nil {
		return nil, false, err
	}
	stored, ok := diversionOf(ctx).created(d.Name(), name)
	if !ok {
		stored, err = session.Table(ctx, view, catalog.Name{Database: d.Name(), Table: name})
	}
	if v, isView := view.FindView(catalog.Name{Database: d.Name(), Table: name}); isView && stored == nil && err == nil {
		return &View{d.provider, v}, true, nil
	}
	if stored == nil || schema.IsInternal(name) {
		return nil, false, err
	}
	t, err := newTable(ctx, d.provider, d.provider.layout(stored), how)
	if err != nil {
		return nil, false, err
	}
	return t, true, nil
}

func (d database) GetTableNames(ctx *sql.Context) (names []string, err error) {
	view, err := session.Definitions(ctx)
	if err != nil {
		return nil, err
	}
	for _, t := range view.Tables(d.Name()) {
		names = append(names, t.Name)
	}
	for _, v := range view.Views(d.Name()) {
		names = append(names, v.Name)
	}
	slices.Sort(names)
	return names, nil
}

// GetTableNamesAsOf is asked for SHOW TABLES AS OF, and for names to suggest when an annotated table is not found.
func (d database) GetTableNamesAsOf(_ *sql.Context, annotation any) ([]string, error) {
	_, err := parseAccess(annotation)
	return nil, err
}

func (d database) GetCollation(*sql.Context) sql.CollationID {
	return sqltype.Collation(d.record.Collation)
}

func (d database) SetCollation(*sql.Context, sql.CollationID) error {
	return fault.NotSupported("ALTER DATABASE")
}

// The engine asks for views on every lookup, for triggers on every write, and for procedures and events in SHOW.
// It gets views as tables, and none of the others.

func (d database) AllViews(*sql.Context) ([]sql.ViewDefinition, error) { return nil, nil }
func (d database) GetViewDefinition(*sql.Context, string) (sql.ViewDefinition, bool, error) {
	return sql.ViewDefinition{}, false, nil
}
func (d database) CreateView(*sql.Context, string, string, string) error {
	return fault.NotSupported("VIEW")
}
func (d database) DropView(*sql.Context, string) error { return fault.NotSupported("VIEW") }

func (d database) GetTriggers(*sql.Context) ([]sql.TriggerDefinition, error) { return nil, nil }
func (d database) DropTrigger(*sql.Context, string) error                    { return fault.NotSupported("TRIGGER") }
func (d database) CreateTrigger(*sql.Context, sql.TriggerDefinition) error {
	return fault.NotSupported("TRIGGER")
}

func (d database) GetStoredProcedures(*sql.Context) ([]sql.StoredProcedureDetails, error) {
	return nil, nil
}
func (d database) GetStoredProcedure(*sql.Context, string) (sql.StoredProcedureDetails, bool, error) {
	return sql.StoredProcedureDetails{}, false, nil
}
func (d database) DropStoredProcedure(*sql.Context, string) error {
	return fault.NotSupported("PROCEDURE")
}
func (d database) SaveStoredProcedure(*sql.Context, sql.StoredProcedureDetails) error {
	return fault.NotSupported("PROCEDURE")
}

func (d database) GetEvents(*sql.Context) ([]sql.EventDefinition, any, error) { return nil, nil, nil }
func (d database) GetEvent(*sql.Context, string) (sql.EventDefinition, bool, error) {
	return sql.EventDefinition{}, false, nil
}
func (d database) NeedsToReloadEvents(*sql.Context, any) (bool, error) { return false, nil }
func (d database) SaveEvent(*sql.Context, sql.EventDefinition) (bool, error) {
	return false, fault.NotSupported("EVENT")
}
func (d database) UpdateEvent(*sql.Context, string, sql.EventDefinition) (bool, error) {
	return false, fault.NotSupported("EVENT")
}
func (d database) UpdateLastExecuted(*sql.Context, string, time.Time) error {
	return fault.NotSupported("EVENT")
}
func (d database) DropEvent(*sql.Context, string) error { return fault.NotSupported("EVENT") }
