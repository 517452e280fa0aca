package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/mvcc"
)

// A query makes new rows, which say nothing of their files. So its target notes the tables with files that it has read.
// A pipeline knows its table by a name: once the target has one that such a table had, it inherits that one's ledger.

// maxDonors is small, since a table's record travels with every task.
const maxDonors = 16

// Donor is a table with files, whose rows queries have handed on to another, directly or by way of further tables.
type Donor struct {
	// FirstID and LastLoad are its own, as a query saw them.
	FirstID  TableID        `json:"first_id"`
	LastLoad mvcc.Timestamp `json:"last_load,omitempty"`
	// FirstRead is the least LastLoad of the snapshots that queries have read, or 0. They had no row of a job that was undone by then.
	FirstRead mvcc.Timestamp `json:"first_read,omitempty"`
	// Names has hashes of its names until then, and of those of the tables that it is a copy of.
	Names []uint32 `json:"names"`
	// Rekeyed is set if the rows may have got other primary keys on their way.
	Rekeyed bool `json:"rekeyed,omitempty"`
	// Displaces is set if it has taken the place of an earlier Donor with its names, whose files are then unknown.
	Displaces bool `json:"displaces,omitempty"`
}

// Key stands for what a ledger gains from the Donor.
func (d Donor) Key() uint64 {
	return xxh3.HashString(fmt.Sprint(d.FirstID, d.LastLoad, d.FirstRead, d.Rekeyed))
}

func hashOfName(full string) uint32 { return uint32(xxh3.HashString(full)) }

// MayHaveFiles is false for a table that no import, copy or dump has filled.
func (t *Table) MayHaveFiles() bool {
	return t.LastImport != 0 || t.RestoredAt != 0 || t.OldOrigin() != 0 && t.LastLoad != 0
}

// IsHeirOf reports whether the table has a name that a Donor had.
func (t *Table) IsHeirOf(d Donor) bool {
	return slices.Contains(d.Names, hashOfName(FullName(t.Database, t.Name)))
}

// Inheritance lists the Donors that the table IsHeirOf, oldest first.
func (t *Table) Inheritance() []Donor {
	return slices.DeleteFunc(slices.Clone(t.Lineage.Donors), func(d Donor) bool { return !t.IsHeirOf(d) })
}

func (t *Table) asDonor() Donor {
	names := []uint32{hashOfName(FullName(t.Database, t.Name))}
	for _, former := range t.Lineage.FormerNames {
		names = append(names, hashOfName(former.Name))
	}
	for _, source := range t.Lineage.Sources {
		names = append(names, hashOfName(source.Name))
	}
	if t.Lineage.BackedUpAs != "" {
		names = append(names, hashOfName(t.Lineage.BackedUpAs))
	}
	slices.Sort(names)
	return Donor{FirstID: t.FirstID(), LastLoad: t.LastLoad, Names: slices.Compact(names)}
}

// Flow is a table whose rows a query may hand on.
type Flow struct {
	From *Table
	// Read is the LastLoad of the snapshot that the query reads, or 0.
	Read mvcc.Timestamp
	// Kept names the target's columns that get the value of its column with the same name.
	Kept []string
}

// rekeys is false only if the rows are sure to keep their primary keys, or whatever may serve a later table as that.
func (f Flow) rekeys(into *Table) bool {
	var keys []int
	if _, hidden := into.RowIDColumn(); !hidden {
		keys = slices.Clone(into.Indexes[0].Columns)
	}
	if _, hidden := f.From.RowIDColumn(); !hidden {
		for _, position := range f.From.Indexes[0].Columns {
			if own, found := into.Column(f.From.Columns[position].Name); found {
				keys = append(keys, own)
			}
		}
	}
	if len(keys) == 0 {
		keys = into.Visible
	}
	return slices.ContainsFunc(keys, func(position int) bool {
		return !slices.ContainsFunc(f.Kept, func(name string) bool { return strings.EqualFold(name, into.Columns[position].Name) })
	})
}

// DonorsIn returns those of a query that fills the table, and whether that may store its own rows again under other keys.
func (t *Table) DonorsIn(flows []Flow) (donors []Donor, repeats bool) {
	for _, f := range flows {
		if t.ID != 0 && f.From.FirstID() == t.FirstID() {
			repeats = true
			continue
		}
		rekeys, behind := f.rekeys(t), slices.Clone(f.From.Lineage.Donors)
		if f.From.MayHaveFiles() {
			own := f.From.asDonor()
			own.FirstRead = f.Read
			behind = append(behind, own)
		}
		for _, d := range behind {
			if d.Rekeyed = d.Rekeyed || rekeys; d.FirstID == t.FirstID() {
				repeats = repeats || d.Rekeyed
			} else {
				donors = append(donors, d)
			}
		}
		isOwn := func(s Source) bool { return s.TableIdentity() == t.Identity() }
		repeats = repeats || rekeys && (f.From.Identity() == t.Identity() || slices.ContainsFunc(f.From.Lineage.Sources, isOwn))
	}
	return donors, repeats
}

// WithDonors returns the table's Donors with some more, and whether those tell anything new. A query that runs again
// and again tells nothing new, unless its source has loaded more since and the table is that one's heir.
func (t *Table) WithDonors(added []Donor) (donors []Donor, isNews bool) {
	donors = slices.Clone(t.Lineage.Donors)
	isAdded := func(d Donor) bool {
		return slices.ContainsFunc(added, func(other Donor) bool { return other.FirstID == d.FirstID })
	}
	for _, d := range added[max(0, len(added)-maxDonors):] {
		d.Displaces = false // or a staging table that gets one row from its target would doubt each new file
		if i := slices.IndexFunc(donors, func(known Donor) bool { return known.FirstID == d.FirstID }); i >= 0 {
			known := donors[i]
			d.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.Names, known.Names))))
			d.LastLoad, d.Rekeyed = max(d.LastLoad, known.LastLoad), d.Rekeyed || known.Rekeyed
			d.FirstRead, d.Displaces = min(d.FirstRead, known.FirstRead), known.Displaces
			if d.Rekeyed == known.Rekeyed && d.FirstRead == known.FirstRead && len(d.Names) == len(known.Names) && (d.LastLoad == known.LastLoad || !t.IsHeirOf(d)) {
				continue
			}
			donors = slices.Delete(donors, i, i+1)
		}
		// A staging table is another each night, and must not crowd out the rest.
		before := len(donors)
		donors = slices.DeleteFunc(donors, func(old Donor) bool { return slices.Equal(old.Names, d.Names) && !isAdded(old) && !t.IsHeirOf(old) })
		if d.Displaces = d.Displaces || len(donors) < before; len(donors) == maxDonors {
			i := max(0, slices.IndexFunc(donors, func(old Donor) bool { return !t.IsHeirOf(old) && !isAdded(old) }))
			donors = slices.Delete(donors, i, i+1)
		}
		donors, isNews = append(donors, d), true
	}
	return donors, isNews
}
