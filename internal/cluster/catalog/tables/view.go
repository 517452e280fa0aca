package tables

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"

	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// View is the databases and tables as of one timestamp. Neither it nor its tables
// are ever modified, and a table that has not changed is the same pointer in the
// next view. Names match whatever their case.
type View struct {
	// Stamp is the revision of the last change to anything in the view.
	Stamp int64
	// Defined is the Stamp of a view that differs from this one only by the loads that were published since.
	Defined int64
	// UsersVersion is the Version of the Users.
	UsersVersion uint64
	Losses       evidence.Losses

	databases map[string]Database
	tables    map[string]*schema.Table // by key
	writtenAt map[string]int64         // of the tables' records, by key
	byID      map[schema.TableID]*schema.Table
	byName    map[[2]string]*schema.Table
	lastTable schema.TableID
	views     map[string]*schema.View // by key

	nameplates map[string]order.Name // by the table's key
}

// ReadView reads the view at a revision. It fetches only the tables that have
// changed since known, which must be an earlier view or the zero View.
func ReadView(ctx context.Context, store kv.Store, revision int64, known *View) (*View, error) {
	result, err := store.Read(ctx, kv.Query{Span: kv.Span{Key: Schemas, Prefix: true}, Revision: revision, Known: known.Stamp})
	if err != nil {
		return nil, err
	}
	return NextView(ctx, store, result.Entries, known)
}

// NextView is ReadView for a caller that has the entries under Schemas. Those that have not changed need no value.
func NextView(ctx context.Context, store kv.Store, entries []kv.Entry, known *View) (_ *View, err error) {
	v := &View{
		databases: map[string]Database{},
		tables:    map[string]*schema.Table{},
		views:     map[string]*schema.View{},
		writtenAt: map[string]int64{},
		byID:      map[schema.TableID]*schema.Table{},
		byName:    map[[2]string]*schema.Table{},
	}
	var nameplates []kv.Entry
	for _, entry := range entries {
		switch {
		case strings.HasPrefix(entry.Key, nameplatePrefix):
			nameplates = append(nameplates, entry)
		case entry.Key == SchemaStamp:
			v.Stamp = entry.Revision
		case entry.Key == lastTableKey:
			v.lastTable, err = changed(entry, known.lastTable)
		case entry.Key == usersVersionKey:
			v.UsersVersion, err = changed(entry, known.UsersVersion)
		case entry.Key == evidence.LossesKey:
			v.Losses, err = changed(entry, known.Losses)
		case strings.HasPrefix(entry.Key, databasePrefix):
			v.databases[entry.Key], err = changed(entry, known.databases[entry.Key])
		case strings.HasPrefix(entry.Key, sqlViewPrefix):
			v.views[entry.Key], err = changed(entry, known.views[entry.Key])
		default:
			v.writtenAt[entry.Key] = entry.Revision
			v.tables[entry.Key], err = changed(entry, known.tables[entry.Key])
		}
		if err != nil {
			return nil, err
		}
	}
	if err := v.applyNameplates(nameplates, known); err != nil {
		return nil, err
	}
	if err := v.completeShards(ctx, store); err != nil {
		return nil, err
	}
	for _, t := range v.tables {
		v.byID[t.ID], v.byName[[2]string{order.Fold(t.Database), order.Fold(t.Name)}] = t, t
	}
	v.Defined = v.Stamp
	if v.definesAlike(known) {
		v.Defined = known.Defined
	}
	return v, nil
}

func (v *View) applyNameplates(entries []kv.Entry, known *View) (err error) {
	v.nameplates = map[string]order.Name{}
	for _, entry := range entries {
		key := tablePrefix + strings.TrimPrefix(entry.Key, nameplatePrefix)
		if v.nameplates[key], err = changed(entry, known.nameplates[key]); err != nil {
			return err
		}
		if v.writtenAt[key] = entry.Revision; isStaged(v.tables[key]) { // or else the known view has applied it
			v.tables[key] = UnderName(v.tables[key], v.nameplates[key])
		}
	}
	return nil
}

func (v *View) definesAlike(other *View) bool {
	return v.UsersVersion == other.UsersVersion && reflect.DeepEqual(v.Losses, other.Losses) &&
		reflect.DeepEqual(v.databases, other.databases) && maps.Equal(v.views, other.views) &&
		maps.EqualFunc(v.tables, other.tables, (*schema.Table).SameButForLoads)
}

// ViewOf returns a view of one table, or of none.
func ViewOf(t *schema.Table, losses evidence.Losses) *View {
	v := &View{Losses: losses}
	if t != nil {
		v.byID = map[schema.TableID]*schema.Table{t.ID: t}
		v.byName = map[[2]string]*schema.Table{{order.Fold(t.Database), order.Fold(t.Name)}: t}
	}
	return v
}

// completeShards gives the tables whose records name no shard count the cluster's first, which never changes.
func (v *View) completeShards(ctx context.Context, store kv.Store) error {
	return kv.ReadAt(ctx, store, 0, func(tx *kv.Tx) {
		for key, t := range v.tables {
			if t.Shards == 0 && topology.FirstShards(tx) > 0 {
				v.tables[key] = t.WithShards(topology.FirstShards(tx))
			}
		}
	})
}

func changed[T any](entry kv.Entry, known T) (record T, err error) {
	if entry.Value == nil {
		return known, nil
	}
	err = kv.Decode(entry, &record)
	return record, err
}

// Database finds a database by name.
func (v *View) Database(name string) (Database, bool) {
	db, found := v.databases[databaseKey(name)]
	return db, found
}

// Databases lists the databases by name.
func (v *View) Databases() []Database {
	return slices.SortedFunc(maps.Values(v.databases), func(a, b Database) int { return cmp.Compare(a.Name, b.Name) })
}

// Table finds a table by name.
func (v *View) Table(database, name string) (*schema.Table, bool) {
	t, found := v.byName[[2]string{order.Fold(database), order.Fold(name)}]
	return t, found
}

// Resolve returns the table that has the name, if any, or all the tables of a database.
func (v *View) Resolve(name order.Name) []*schema.Table {
	if name.Table == "" {
		return v.Tables(name.Database)
	}
	if t, found := v.Table(name.Database, name.Table); found {
		return []*schema.Table{t}
	}
	return nil
}

// Find is Table, with MySQL's error for a name that has none.
func (v *View) Find(name order.Name) (*schema.Table, error) {
	if t, found := v.Table(name.Database, name.Table); found {
		return t, nil
	} else if _, isView := v.FindView(name); isView {
		return nil, NotTable(name)
	}
	return nil, NoSuchTable(name)
}

// TableByID finds a table by id.
func (v *View) TableByID(id schema.TableID) (*schema.Table, bool) {
	t, found := v.byID[id]
	return t, found
}

// SuccessorOf finds the table that had an id before it was rewritten.
func (v *View) SuccessorOf(id schema.TableID) (*schema.Table, bool) {
	for _, t := range v.byID {
		if slices.Contains(t.Lineage.FormerIDs, id) {
			return t, true
		}
	}
	return nil, false
}

// Tables lists a database's tables by name, without the internal ones.
func (v *View) Tables(database string) []*schema.Table {
	return slices.DeleteFunc(v.tablesOf(database), func(t *schema.Table) bool { return schema.IsInternal(t.Name) })
}

func (v *View) tablesOf(database string) (tables []*schema.Table) {
	database = order.Fold(database)
	for name, t := range v.byName {
		if name[0] == database {
			tables = append(tables, t)
		}
	}
	slices.SortFunc(tables, func(a, b *schema.Table) int { return cmp.Compare(a.Name, b.Name) })
	return tables
}

// AllTables lists the tables by database and name, with the internal ones.
func (v *View) AllTables() (tables []*schema.Table) {
	for _, database := range v.Databases() {
		tables = append(tables, v.tablesOf(database.Name)...)
	}
	return tables
}

// IDs yields the ids of all tables, hidden ones too.
func (v *View) IDs() iter.Seq[schema.TableID] { return maps.Keys(v.byID) }

// LastID is the highest id that a table has had.
func (v *View) LastID() schema.TableID { return v.lastTable }

// WrittenAt is the revision at which a table last changed.
func (v *View) WrittenAt(id schema.TableID) int64 { return v.writtenAt[tableKey(id)] }

// NoteUsers puts the version of the accounts into the view.
func NoteUsers(tx *kv.Tx, version uint64) {
	tx.Put(usersVersionKey, version)
	StampSchema(tx)
}
