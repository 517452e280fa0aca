package metarpc

import "bulkhead/internal/data/mvcc"

// LastFollowed takes some hashes of rows. Metas know it from cluster version 8 on.
var LastFollowed = Method[[]uint32, Followed]{"meta.last-followed"}

// Followers are rows, by hashes as in RowLocks, that a commit writes while it changes a row of the import with a Ticket.
type Followers struct {
	Ticket mvcc.Timestamp
	Rows   []uint32
}

// Followed has the highest Ticket of any Followers with one of the rows, among the commits since a timestamp.
type Followed struct{ Ticket, Since mvcc.Timestamp }
