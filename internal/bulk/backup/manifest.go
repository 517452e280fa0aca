package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Format is the newest that this release reads, and the one that it writes.
const Format = 4

// The kinds of backup. A full one needs no other. An incremental one needs its base, and all that the base needs.
const Full, Incremental = "full", "incremental"

// Summary is what SHOW BACKUPS says of a backup.
type Summary struct {
	Format  int       `json:"format"`
	ID      uint64    `json:"backup_id"`
	TakenAt time.Time `json:"taken_at"`
	Kind    string    `json:"kind"`
	// Scope is "CLUSTER", "DATABASE name" or "TABLE database.name".
	Scope string `json:"scope"`
	Rows  int64  `json:"rows"`
	Bytes int64  `json:"bytes"`
}

// Manifest is the file whose writing makes a backup exist. Every other file is reached from it, with its sum.
type Manifest struct {
	Summary
	Contents File `json:"contents"`
	// Base is set for an incremental backup.
	Base Token `json:"base,omitempty"`
	// Sum stands for the other fields.
	Sum uint64 `json:"sum,string"`

	listed listed
}

// Token is that of its backup.
func (m Manifest) Token() Token { return m.Contents.token() }

// Explain replaces a failure to read the backup, if it has been dropped since it was found.
func (m Manifest) Explain(ctx context.Context, place source.Place, failure error) error {
	if !IsDamage(failure) {
		return failure
	}
	names, err := listManifests(ctx, place)
	if _, found := withToken(names, m.Token()); found || err != nil {
		return failure
	}
	return fault.New(fault.BadInput, "backup %d in %s has been dropped meanwhile", m.ID, place.URL(""))
}

func (m Manifest) sum() uint64 {
	values := []any{
		m.Format, m.ID, m.TakenAt.UnixMicro(), m.Kind, m.Scope, m.Rows, m.Bytes,
		m.Contents.Name, m.Contents.Size, m.Contents.Sum,
	}
	if m.Base != "" {
		values = append(values, m.Base)
	}
	return xxh3.HashString(fmt.Sprintln(values...))
}

// File names one of a backup's files of frames, and stands for its bytes. The zero File has no frames, and is not stored.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	Sum  uint64 `json:"sum,string"`
}

// Contents lists what a backup holds.
type Contents struct {
	Scope   order.Name
	TakenAt time.Time
	// Snapshot, with a table's ID and LastLoad, says which versions of its rows the backup has. Settled lies below
	// all others. A restore needs neither, but an incremental backup starts from them.
	Snapshot mvcc.Timestamp
	Settled  mvcc.Timestamp `cbor:",omitempty"`
	// Chain is the zero value in a full backup.
	Chain     Chain `cbor:",omitzero"`
	Databases []tables.Database
	Tables    []Entry
	// Views are all those of the databases, even in an incremental backup.
	Views []schema.View `cbor:",omitempty"`
	// Accounts, Settings and what follows are set only in the backup of a whole cluster.
	Accounts []byte           `cbor:",omitempty"`
	Settings *access.Settings `cbor:",omitempty"`
	// Tasks are its standing ones.
	Tasks []tasks.Saved `cbor:",omitempty"`
	// Replicas and Shards are those two settings, where the operator had set them.
	Replicas, Shards int `cbor:",omitempty"`
}

// Chain is the backups that an incremental one needs.
type Chain struct {
	// Base is the newest of them, and Root the full one.
	Base, Root Token
	Length     int
	// Files counts the parts of those that are incremental.
	Files int64
	// Began is when the Root was taken, in Unix seconds, or else the last that 0.7.0 added.
	Began int64 `cbor:",omitempty" since:"8"`
	// Checked has all of them, oldest first, unless 0.6.0 wrote the record.
	Checked []Checked `cbor:",omitempty"`
}

// Checked is a backup that had all of its files while the listing of its folder had this sum.
type Checked struct {
	_       struct{} `cbor:",toarray"`
	Token   Token
	Listing uint64
}

// Entry is a table among the Contents. Its counts are those of its own parts, and its Rows include deletions.
type Entry struct {
	Name order.Name
	// ID is the table's in its cluster.
	ID                 schema.TableID `cbor:",omitempty"`
	Files, Rows, Bytes int64
	// LostAt is when the operator last accepted that the table had lost rows.
	LostAt time.Time `cbor:",omitzero"`
	// Table is the file of its Table record.
	Table File
}

// Total adds up the counts of some entries.
func Total(entries []Entry) (total Entry) {
	for _, e := range entries {
		total.Files, total.Rows, total.Bytes = total.Files+e.Files, total.Rows+e.Rows, total.Bytes+e.Bytes
	}
	return total
}

// Table is all that is needed to make a table again. Its indexes are derived from its rows.
type Table struct {
	Definition *schema.Table
	// NextID is above every AUTO_INCREMENT value that the table had given out.
	NextID uint64 `cbor:",omitempty"`
	// Labels has a list of fence.Job in each frame.
	Labels  File    `cbor:",omitzero"`
	History History `cbor:",omitzero"`
	// EarlierLabels are files of earlier backups, which Labels adds to.
	EarlierLabels []File `cbor:",omitempty"`
	// LastNote is only in backups from before 0.8.0.
	LastNote mvcc.Timestamp `cbor:",omitempty"`
	// Parts are in the order of their shards, and then of their keys.
	Parts []Part
	// Earlier has the records of earlier backups, oldest first, whose parts its own supersede key by key.
	Earlier []File `cbor:",omitempty"`
}

// Part is a file with some of one shard's rows, a page in each frame.
type Part struct {
	File  File
	Shard int
	Rows  verify.Digest
	// LargestPage is about the bytes of its rows, unpacked. It says how much memory a reader needs.
	LargestPage int `cbor:",omitempty"`
	// Deletes is set if it has only the keys of rows that are gone.
	Deletes bool `cbor:",omitempty"`
	// First and Last are its keys, and Fields is how many its rows have. Format 1 has none of these.
	First, Last []byte `cbor:",omitempty"`
	Fields      int    `cbor:",omitempty"`
}

// ScopeOf spells what a statement backs up or restores.
func ScopeOf(name order.Name) string {
	switch {
	case name.Database == "":
		return "CLUSTER"
	case name.Table == "":
		return "DATABASE " + name.Database
	}
	return "TABLE " + name.String()
}
