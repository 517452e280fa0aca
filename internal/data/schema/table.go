package schema

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"bulkhead/internal/data/mvcc"
)

// Ids are never reused. Table ids start at 1.
type (
	TableID uint32
	IndexID uint32
)

// PrimaryID is the id of the index that holds the rows.
const PrimaryID IndexID = 1

// LoadedFilesID takes an index's place in the keys that record which files were imported. No index reaches it.
const LoadedFilesID IndexID = 1<<32 - 2

// Table is one generation of a table.
type Table struct {
	ID       TableID `json:"id"`
	Database string  `json:"database"`
	Name     string  `json:"name"`
	// Shards is how many of the cluster's shards the table lies on, counted from the first. It never changes,
	// since it decides where each key belongs. The catalog sets it.
	Shards int `json:"shards,omitempty"`
	// Generation rises with every schema change.
	Generation uint64 `json:"generation"`
	// LastLoad is the version of the newest published import or index build.
	LastLoad mvcc.Timestamp `json:"last_load,omitempty"`
	// Overtaken is as in mvcc.Snapshot.
	Overtaken mvcc.Jobs `json:"overtaken,omitempty"`
	// LastImport is the newest published job that has a record in the table's history of loaded files.
	LastImport uint64 `json:"last_import,omitempty"`
	// LastImportKeys completes that record, which the job wrote before it had read its rows.
	LastImportKeys KeySpan `json:"last_import_keys,omitzero"`
	// EarlierImports were published before the LastImport, and their records do not say so yet.
	EarlierImports []Import `json:"earlier_imports,omitempty"`
	// LastSkip is the highest ticket of an import that has skipped stored rows: see package skips.
	LastSkip mvcc.Timestamp `json:"last_skip,omitempty" since:"7"`
	// LastAmend is the highest ticket of an import with on_duplicate = 'update'. The rows that it has updated lack that ticket.
	LastAmend mvcc.Timestamp `json:"last_amend,omitempty" since:"8"`
	// LastTicket is the highest of a published import. It is 0 if all came before cluster version 8.
	LastTicket mvcc.Timestamp `json:"last_ticket,omitempty" since:"8"`
	// LastOfName is the highest that its name had before it. It may hold the rows of such imports, without their tickets.
	// In a copy that has taken its source's name, its own imports until then count too.
	LastOfName mvcc.Timestamp `json:"last_of_name,omitempty" since:"8"`
	// LastUnpiped is the version of the newest import of files that was no pipeline's.
	LastUnpiped mvcc.Timestamp `json:"last_unpiped,omitempty" since:"8"`
	// RestoredAt is when a dump created the table, in nanoseconds since 1970, or 0. A dump has no such history.
	RestoredAt int64 `json:"restored_at,omitempty"`
	// Removing is set while a job removes the rows that meet a condition. Nobody may write such a row meanwhile.
	Removing *Removal `json:"removing,omitempty"`
	// Closing has the jobs that have looked for locks on the rows, and are about to publish. No later lock may commit.
	Closing []uint64 `json:"closing,omitempty" since:"6"`
	// FrozenBy names the turn of a RENAME or a rewrite that is about to put a copy in the table's place.
	// Nothing may commit to it meanwhile.
	FrozenBy string  `json:"frozen_by,omitempty"`
	Lineage  Lineage `json:"lineage,omitzero"`

	// Columns is in storage order and only grows, so a position names a column
	// for good. Dropped columns stay, since old rows still hold them.
	Columns []Column `json:"columns"`
	// Visible lists the positions of the columns that SQL shows, in SQL's order.
	Visible []int `json:"visible"`
	// ProvenanceAt is the position of the first column of the Provenance, or 0. OldRows is the OldOrigin of a table that has it.
	ProvenanceAt int    `json:"provenance_at,omitempty" since:"7"`
	OldRows      Origin `json:"old_rows,omitempty" since:"7"`
	// Indexes[0] is the primary key. Without a declared one it covers a hidden RowID column.
	Indexes     []Index `json:"indexes"`
	NextIndexID IndexID `json:"next_index_id"`
	Checks      []Check `json:"checks,omitempty"`
	Collation   string  `json:"collation,omitempty"`
	Comment     string  `json:"comment,omitempty"`
	// Unproven is set while a migration adds constraints.
	Unproven *Unproven `json:"unproven,omitempty"`
}

// Column is a stored column.
type Column struct {
	Name          string `json:"name"`
	Type          Type   `json:"type"`
	Nullable      bool   `json:"nullable,omitempty"`
	AutoIncrement bool   `json:"auto_increment,omitempty"`
	// Default and OnUpdate are SQL expressions, or empty.
	Default  string `json:"default,omitempty"`
	OnUpdate string `json:"on_update,omitempty"`
	// NoDefault is set by DROP DEFAULT, after which even a nullable column has none.
	NoDefault bool `json:"no_default,omitempty"`
	// Backfill is the encoded value of rows written before the column was added; nil is NULL.
	Backfill []byte `json:"backfill,omitempty"`
	// Generated is nil for a column that writers give its values.
	Generated *Generated `json:"generated,omitempty"`
	Dropped   bool       `json:"dropped,omitempty"`
	Comment   string     `json:"comment,omitempty"`
}

// Index is a key over columns. Unique indexes are sharded by their own value;
// the others lie on their row's shard.
type Index struct {
	ID      IndexID `json:"id"`
	Name    string  `json:"name"`
	Columns []int   `json:"columns"`
	Unique  bool    `json:"unique,omitempty"`
	// WriteOnly marks an index that writers maintain and readers ignore while it is built.
	WriteOnly bool   `json:"write_only,omitempty"`
	Comment   string `json:"comment,omitempty"`
	// Sound marks a unique index that was made from 0.9.0 on. An earlier release may have left one that lacks entries.
	Sound bool `json:"sound,omitempty" since:"8"`
}

// HasAllEntries reports whether a stored row's entry is known to be in the index without a look.
func (i Index) HasAllEntries() bool { return i.Sound && !i.WriteOnly }

// Check is a CHECK constraint.
type Check struct {
	Name       string `json:"name"`
	Expression string `json:"expression"`
	// Columns are the positions that Expression names.
	Columns []int `json:"columns,omitempty"`
	// Revised is as in Generated.
	Revised bool `json:"revised,omitempty" since:"8"`
}

// Condition picks rows, and gives one answer for one row on any node at any time.
type Condition struct {
	// Expression is SQL.
	Expression string `json:"expression"`
	TimeZone   string `json:"time_zone"`
	// Now is the current time for it, in microseconds since 1970.
	Now int64 `json:"now"`
	// Connection is nil for the server's own settings.
	Connection *Connection `json:"connection,omitempty"`
	Variables  []Variable  `json:"variables,omitempty"`
	// Shown is Expression with the values of its variables, if it has any. It is for people and labels.
	Shown string `json:"shown,omitempty"`
	// Line, unless 0, leaves out the rows of the imports that were accepted after it: see IsLater.
	Line mvcc.Timestamp `json:"line,omitempty" since:"7"`
	// InDefinition and Unrevised are set by Constraint.Breaking, and are never stored.
	InDefinition bool `json:"-"`
	Unrevised    bool `json:"-"`
}

// Breaking is BrokenBy, to be evaluated as the table's CHECKs are.
func (c Constraint) Breaking() Condition {
	c.BrokenBy.InDefinition, c.BrokenBy.Unrevised = true, !c.NotNull && !c.Revised
	return c.BrokenBy
}

// NoRow is the condition of a job whose rows are listed. It holds up no writer, but keeps out other jobs that remove rows.
func NoRow() *Condition { return &Condition{Expression: "false", TimeZone: "UTC"} }

// PicksNoRow reports whether the condition is that one.
func (c Condition) PicksNoRow() bool { return c.Expression == NoRow().Expression }

// Text is the condition as people and labels know it.
func (c Condition) Text() string { return cmp.Or(c.Shown, c.Expression) }

// Connection is the settings of a session, beside its time zone, that change what an expression means.
type Connection struct {
	Collation string `json:"collation"`
	// Mode is sql_mode.
	Mode string `json:"mode"`
}

// Variable is a user variable that a condition names, with its value as a column of its type would store it.
type Variable struct {
	// Name is as the condition spells it.
	Name string `json:"name"`
	// Type has no Kind if the value is NULL.
	Type  Type   `json:"type"`
	Int   int64  `json:"int,omitempty"`
	Bytes []byte `json:"bytes,omitempty"`
}

// Removal is the condition of a job.
type Removal struct {
	Job uint64 `json:"job"`
	// OnlyStored is only there to be decoded, in the records of 0.7.
	OnlyStored bool `json:"only_stored,omitempty"`
	Condition
}

// Snapshot is what a reader at the given timestamp sees of t, which must be the table as of then.
func (t *Table) Snapshot(at mvcc.Timestamp) mvcc.Snapshot {
	return mvcc.Snapshot{At: at, LastLoad: t.LastLoad, Overtaken: t.Overtaken}
}

// MayChangeKey reports whether an UPDATE that assigns some columns may give a row another key in an index.
// One that writes a row anew changes a hidden key too.
func (t *Table) MayChangeKey(index int, assigns func(column string) bool) bool {
	var changes func(position int) bool
	changes = func(position int) bool {
		c := t.Columns[position]
		return assigns(c.Name) || c.OnUpdate != "" || c.Type.Kind == RowID || c.Generated != nil && slices.ContainsFunc(c.Generated.Columns, changes)
	}
	return slices.ContainsFunc(t.Indexes[index].Columns, changes)
}

// MayFreeKeys reports whether such an UPDATE may give up a key for which another row would be skipped.
func (t *Table) MayFreeKeys(assigns func(column string) bool) bool {
	_, hidden := t.RowIDColumn()
	for i, index := range t.Indexes {
		if (i == 0 && !hidden || i > 0 && index.Unique) && t.MayChangeKey(i, assigns) {
			return true
		}
	}
	return false
}

// SameButForLoads reports whether publishing loads could have turned one table into the other.
func (t *Table) SameButForLoads(other *Table) bool {
	return t == other || reflect.DeepEqual(t.withoutLoads(), other.withoutLoads())
}

func (t *Table) withoutLoads() Table {
	bare := *t
	bare.Closing, bare.LastSkip, bare.LastAmend, bare.LastUnpiped, bare.LastTicket = nil, 0, 0, 0, 0
	bare.LastLoad, bare.Overtaken, bare.Lineage.LastChange = 0, "", 0
	bare.LastImport, bare.LastImportKeys, bare.EarlierImports = 0, KeySpan{}, nil
	return bare
}

// Import is a published job that has a record in a table's history of loaded files, with what completes that record.
type Import struct {
	Job  uint64  `json:"job"`
	Keys KeySpan `json:"keys,omitzero"`
}

// RecentImports returns those of which only the table may know that they were published.
func (t *Table) RecentImports() []Import {
	if t.LastImport == 0 {
		return nil
	}
	return append(slices.Clone(t.EarlierImports), Import{t.LastImport, t.LastImportKeys})
}

// Clone returns a copy whose columns, indexes and checks may be replaced, added and removed.
func (t *Table) Clone() *Table {
	clone := *t
	clone.Columns = slices.Clone(t.Columns)
	clone.Visible = slices.Clone(t.Visible)
	clone.Indexes = slices.Clone(t.Indexes)
	clone.Checks = slices.Clone(t.Checks)
	return &clone
}

// WithShards returns a copy that lies on so many shards.
func (t *Table) WithShards(shards int) *Table {
	placed := t.Clone()
	placed.Shards = shards
	return placed
}

// ShardIDs lists the shards that the table lies on.
func (t *Table) ShardIDs() []int {
	ids := make([]int, t.Shards)
	for id := range ids {
		ids[id] = id
	}
	return ids
}

// Column finds a visible column by name, ignoring case, and returns its position in Columns.
func (t *Table) Column(name string) (position int, ok bool) {
	for _, position := range t.Visible {
		if strings.EqualFold(t.Columns[position].Name, name) {
			return position, true
		}
	}
	return 0, false
}

// Index returns the position in Indexes of the index with the given id.
func (t *Table) Index(id IndexID) (position int, ok bool) {
	position = slices.IndexFunc(t.Indexes, func(index Index) bool { return index.ID == id })
	return position, position >= 0
}

// IndexNamed finds a readable index by name, ignoring case.
func (t *Table) IndexNamed(name string) (position int, ok bool) {
	position = slices.IndexFunc(t.Indexes, func(index Index) bool {
		return !index.WriteOnly && strings.EqualFold(index.Name, name)
	})
	return position, position >= 0
}

// RowIDColumn returns the position of the hidden key, if the table declares no primary key.
func (t *Table) RowIDColumn() (position int, ok bool) {
	position = t.Indexes[0].Columns[0]
	return position, t.Columns[position].Type.Kind == RowID
}

// AutoIncrementColumn returns the position of the AUTO_INCREMENT column.
func (t *Table) AutoIncrementColumn() (position int, ok bool) {
	position = slices.IndexFunc(t.Columns, func(c Column) bool { return c.AutoIncrement && !c.Dropped })
	return position, position >= 0
}

// Pending reports whether a running migration is adding the column. Until that
// publishes, every row holds the column's Backfill, or the value that it generates.
func (t *Table) Pending(position int) bool {
	column := t.Columns[position]
	if column.IsKeyExpression() {
		return !column.Dropped && !t.isIndexed(position)
	}
	return !column.Dropped && column.Type.Kind != RowID && !t.IsProvenance(position) && !slices.Contains(t.Visible, position)
}

const internalPrefix = "#bulkhead "

// InternalName is that of a table which the cluster keeps for itself, and which no statement sees. It ends in a space, as no other does.
func InternalName(name string) string { return internalPrefix + name + " " }

// IsInternal reports whether a table's name is an InternalName.
func IsInternal(name string) bool {
	return strings.HasPrefix(name, internalPrefix) && strings.HasSuffix(name, " ")
}
