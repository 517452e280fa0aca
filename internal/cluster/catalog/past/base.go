package past

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const basePrefix = "backup-base/"

// Base is the latest backup of a scope to a place. It holds its tables' safe points, so that the next backup there can
// find every row that has been deleted since. It is only a wish: without it, the next backup is a full one.
type Base struct {
	Place string
	Scope order.Name
	// Token names the backup at its place. Only this record says that its snapshot is of this catalog's history.
	Token   string
	At      mvcc.Timestamp
	Tables  []schema.TableID
	TakenAt time.Time
}

func baseKey(place string, scope order.Name) string {
	sum := sha256.Sum256([]byte(place + "\x00" + schema.FullName(scope.Database, scope.Table)))
	return basePrefix + hex.EncodeToString(sum[:])
}

// KeepBase is the change with which a backup Succeeds. It follows the backup with a token, or none if it is full.
// Of two that ran at once, an incremental one never displaces the other, which may have begun a new chain.
func KeepBase(tx *kv.Tx, base Base, follows string) {
	var other Base
	if !tx.Get(baseKey(base.Place, base.Scope), &other) || follows == "" || follows == other.Token {
		tx.Put(baseKey(base.Place, base.Scope), base)
	}
}

// FindBase returns a base with those of its tables whose versions since then are all kept, or else the zero Base.
func FindBase(tx *kv.Tx, place string, scope order.Name) (base Base) {
	tx.Get(baseKey(place, scope), &base)
	base.Tables = slices.DeleteFunc(base.Tables, func(id schema.TableID) bool { return CheckKept(tx, id, base.At) != nil })
	return base
}

// ExpireBases deletes those that have expired.
func ExpireBases(tx *kv.Tx, hasExpired func(Base) bool) {
	for _, base := range kv.List[Base](tx, basePrefix) {
		if hasExpired(base) {
			tx.Delete(baseKey(base.Place, base.Scope))
		}
	}
}

// holdBases leaves out the dropped tables, which no later backup will read.
func holdBases(tx *kv.Tx, wanted *SafePoints) {
	bases := kv.List[Base](tx, basePrefix)
	if len(bases) == 0 {
		return
	}
	dropped := tables.DroppedAt(tx)
	for _, base := range bases {
		for _, id := range base.Tables {
			if dropped[id] == 0 {
				wanted.hold(base.At, id)
			}
		}
	}
}
