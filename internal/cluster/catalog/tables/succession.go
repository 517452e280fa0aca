package tables

import (
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// A pipeline knows its table by a name. So a copy that takes the name of a table with files must not pass for one that has
// had none. RENAME leaves a vacancy for whichever table takes the name next. For the rows of queries, see schema.Donor.

const vacancyPrefix = "vacancy/"

func vacancyKey(name order.Name) string { return vacancyPrefix + nameKey(name) }

// vacancy describes the table that last had a name. It is zero unless that may have files.
type vacancy struct{ Identity int64 }

func vacancyOf(t *schema.Table) vacancy {
	if !t.MayHaveFiles() {
		return vacancy{}
	}
	return vacancy{t.Identity()}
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
	return takeVacancy(tx, order.NameOf(t)).succeed(t)
}

// succeed returns the lineage of a table that fills a vacancy.
func (v vacancy) succeed(t *schema.Table) schema.Lineage {
	if v == (vacancy{}) {
		return t.Lineage
	}
	return t.Lineage.After(v.Identity)
}

// successions follows the moves of one RENAME.
type successions struct{ vacated []order.Name }

// move returns the lineage of a table that takes another name.
func (s *successions) move(tx *kv.Tx, t *schema.Table, move Move) schema.Lineage {
	if !keepsSuccessions(tx) {
		return t.Lineage
	}
	taken := takeVacancy(tx, move.To)
	isSwap := slices.ContainsFunc(s.vacated, func(name order.Name) bool { return name.Overlaps(move.To) })
	if record, _, err := LastDropped(tx, move.To); taken == (vacancy{}) && !isSwap && err == nil {
		for _, dropped := range Dropped(tx, []schema.TableID{record.ID}) {
			taken = vacancyOf(dropped)
		}
	}
	// A table that takes another's place leaves only a staging name, which the next night may well use for other files.
	// An archive takes another's place too, but was not made for that.
	isStaging := isSwap || taken != (vacancy{}) && len(t.Lineage.FormerNames) == 0 && len(t.Lineage.Predecessors) == 0
	if left := vacancyOf(t); !isStaging && left != (vacancy{}) {
		tx.Put(vacancyKey(move.From), left)
	}
	s.vacated = append(s.vacated, move.From)
	return taken.succeed(t)
}

// NoteWrite comes before a write's rows are stored. It does nothing if the table is gone, since none of them will be.
func NoteWrite(tx *kv.Tx, id schema.TableID, notes []schema.Note) {
	if t, found := Get(tx, id); found && keepsSuccessions(tx) && t.Noting(notes...) != t {
		Put(tx, t.Noting(notes...))
	}
}
