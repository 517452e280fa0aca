package past

import (
	"context"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Oldest is the safe points, and each table as its oldest possible reader sees it. The shards collect by it.
// It is one snapshot of the catalog, so the log of the past reaches back to every safe point in it.
type Oldest struct {
	SafePoints
	present *tables.View
	// changed has the present tables whose records have changed since their safe points.
	changed map[schema.TableID]tables.Earlier
	dropped map[schema.TableID]int64
	// logsAllDrops is set once no job or transaction can be older than the log.
	logsAllDrops bool
}

// ReadOldest reads the catalog as it is now. It fetches only what known, which may be the zero value, does not say.
func ReadOldest(ctx context.Context, store kv.Store, known Oldest) (o Oldest, err error) {
	if known.present == nil {
		known.present = new(tables.View)
	}
	readErr := kv.ReadAt(ctx, store, 0, func(tx *kv.Tx) {
		o = Oldest{SafePoints: ReadSafePoints(tx), changed: map[schema.TableID]tables.Earlier{}, dropped: tables.DroppedAt(tx)}
		o.logsAllDrops = tx.Get(logBeganKey, nil) && tx.WrittenAt(logBeganKey) <= o.Floor.Revision()
		if o.present, err = tables.ReadView(ctx, store, tx.Revision(), known.present); err != nil {
			return
		}
		for id := range o.present.IDs() {
			switch revision := o.Of(id).Revision(); {
			case o.present.WrittenAt(id) <= revision:
			case revision < known.changed[id].Until:
				o.changed[id] = known.changed[id]
			default:
				o.changed[id] = tables.Logged(tx, id, revision)
			}
		}
	})
	if readErr != nil {
		return known, readErr
	}
	if err != nil {
		return known, err
	}
	return o, nil
}

// table returns a present table as of its safe point, or nil if it did not exist then.
func (o Oldest) table(id schema.TableID) *schema.Table {
	if logged, changed := o.changed[id]; changed {
		return logged.Table
	}
	t, _ := o.present.TableByID(id)
	return t
}

// Dead reports whether an index, or its whole table, was dropped before the table's safe point. Nobody can read it
// or undrop it, and ids are never reused, so it stays dead.
func (o Oldest) Dead(table schema.TableID, index schema.IndexID) bool {
	if revision, dropped := o.dropped[table]; dropped {
		return revision <= o.Of(table).Revision()
	}
	if _, exists := o.present.TableByID(table); !exists {
		return table <= o.present.LastID() && o.logsAllDrops
	}
	t := o.table(table)
	isIt := func(i schema.Index) bool { return i.ID == index }
	return t != nil && index < t.NextIndexID && !slices.ContainsFunc(t.Indexes, isIt)
}

// SeenByAll reports whether a load was published before its table's safe point.
func (o Oldest) SeenByAll(table schema.TableID, version mvcc.Timestamp) bool {
	t := o.table(table)
	return t != nil && version <= t.LastLoad
}
