package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/session"
)

// pastTable returns the table that had the name at the time of an AS OF, with the definition that it had then.
func (d database) pastTable(ctx *sql.Context, name string, how access) (sql.Table, bool, error) {
	zone, err := session.Zone(ctx)
	if err != nil {
		return nil, false, err
	}
	past, err := session.Past(ctx, catalog.Name{Database: d.Name(), Table: name}, how.Then.In(zone))
	if err != nil {
		return nil, false, err
	}
	stored, found := past.View().Table(d.Name(), name)
	if !found {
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
