package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// pastTable returns the table that had the name at the time of an AS OF, with the definition that it had then.
func (d database) pastTable(ctx *sql.Context, name string, how access) (sql.Table, bool, error) {
	if _, hidden := session.Temporary(ctx, catalog.Name{Database: d.Name(), Table: name}); hidden {
		return nil, false, fault.NotSupported("AS OF with the name of a temporary table")
	}
	zone, err := session.Zone(ctx)
	if err != nil {
		return nil, false, err
	}
	past, err := session.Past(ctx, catalog.Name{Database: d.Name(), Table: name}, how.Then.In(zone))
	if err != nil {
		return nil, false, err
	}
	stored, found := past.View().Table(d.Name(), name)
	if !found || schema.IsInternal(name) {
		return nil, false, nil
	}
	if err := d.provider.AuthorizePast(ctx, stored); err != nil {
		return nil, false, err
	}
	t, err := newTable(ctx, d.provider, newLayout(stored), how)
	if err != nil {
		return nil, false, err
	}
	t.past, t.access.Lock = past, false // the past cannot change
	return t, true, nil
}

// IsPast reports whether the table is read AS OF an earlier time.
func (t *Table) IsPast() bool { return t.past != nil }
