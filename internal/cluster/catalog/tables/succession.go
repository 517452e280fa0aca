package tables

import (
	"slices"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A pipeline knows its table by a name. So a table that takes the name of one with files must not pass for one that has
// had none. RENAME leaves a vacancy for whichever table takes the name next.

const vacancyPrefix = "vacancy/"

func vacancyKey(name order.Name) string { return vacancyPrefix + nameKey(name) }

// vacancy describes the table that last had a name. It is zero unless that has had files under the name.
type vacancy struct {
	Identity   int64
	LastChange mvcc.Timestamp
	// MayBeStaging is set if that table has taken another's place. One that is created under the name then starts afresh.
	MayBeStaging bool `cbor:",omitempty"`
}

func vacancyOf(t *schema.Table, name order.Name) vacancy {
	var named mvcc.Timestamp
	if former := t.Lineage.FormerNames; len(former) > 0 {
		named = t.Lineage.GaveUp(former[len(former)-1].Name)
	}
	hasLoaded := t.LastImport != 0 && t.LastLoad >= named || (t.RestoredAt != 0 || t.OldOrigin() != 0 && t.LastLoad != 0) && named == 0
	if !hasLoaded && t.Lineage.Succession.Name != fullName(name) {
		return vacancy{}
	}
	return vacancy{Identity: t.Identity(), LastChange: t.Lineage.LastChange}
}

func keepsSuccessions(tx *kv.Tx) bool {
	var version compat.Version
	tx.Get(topology.VersionKey, &version)
	return version >= 8
}

// takeVacancy ends that of a name.
func takeVacancy(tx *kv.Tx, name order.Name) (v vacancy) {
	if tx.Get(vacancyKey(name), &v) {
		tx.Delete(vacancyKey(name))
	}
	return v
}

// lineageOfNew is that of a table which is created.
func lineageOfNew(tx *kv.Tx, t *schema.Table) schema.Lineage {
	if v := takeVacancy(tx, order.NameOf(t)); !v.MayBeStaging {
		return v.succeed(t, order.NameOf(t))
	}
	return t.Lineage
}

// succeed returns the lineage of a table that fills a vacancy.
func (v vacancy) succeed(t *schema.Table, name order.Name) schema.Lineage {
	if v == (vacancy{}) {
		return t.Lineage
	}
	l := t.Lineage.After(v.Identity)
	l.Succession.Name = fullName(name)
	// It has a record of the files from before it gave the name up, and of those that it has copied.
	since := l.GaveUp(fullName(name))
	for _, source := range l.Sources {
		if source.TableIdentity() == v.Identity {
			since = max(since, source.Snapshot.At)
		}
	}
	if (v.Identity != t.Identity() || l.ReturnedAt != 0) && (since == 0 || v.LastChange > since) {
		l.Succession.At, l.Succession.Since = time.Now().UnixNano(), max(since, l.ReturnedAt)
	}
	return l
}

// NoteReturn is for a table that is restored or undropped. What queries had given it by then is its own.
func NoteReturn(tx *kv.Tx, t *schema.Table) {
	if keepsSuccessions(tx) {
		t.Lineage.ReturnedAt = mvcc.At(tx.Revision(), 0)
	}
}

// successions follows the moves of one RENAME.
type successions struct{ vacated []order.Name }

// move returns the lineage of a table that takes another name.
func (s *successions) move(tx *kv.Tx, t *schema.Table, move Move) schema.Lineage {
	if !keepsSuccessions(tx) {
		return t.Lineage
	}
	freedAt := tx.WrittenAt(vacancyKey(move.To))
	taken := takeVacancy(tx, move.To)
	isSwap := slices.ContainsFunc(s.vacated, func(name order.Name) bool { return name.Overlaps(move.To) })
	if record, droppedAt, err := LastDropped(tx, move.To); taken == (vacancy{}) && !isSwap && err == nil {
		freedAt = max(freedAt, droppedAt)
		for _, dropped := range Dropped(tx, []schema.TableID{record.ID}) {
			taken = vacancyOf(dropped, move.To)
		}
	}
	// A table that takes another's place leaves only a staging name, which the next night may well use for other files.
	// If that other had no files under its name, it shows only in the name having been freed since this one's last load.
	// An archive's name may be freed so too, but not by a table that has been rebuilt under its own before.
	if left := vacancyOf(t, move.From); !isSwap && taken == (vacancy{}) {
		left.MayBeStaging = left != (vacancy{}) && freedAt > t.LastLoad.Revision() && t.Lineage.Succession.Name != fullName(move.From)
		tx.Put(vacancyKey(move.From), left) // even a zero one says when the name was freed
	}
	s.vacated = append(s.vacated, move.From)
	return taken.succeed(t, move.To)
}
