package schema

import (
	"cmp"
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

// forgotten is the FirstID of a Donor that has only the names of those which were crowded out, or were another cluster's.
// No table has it, so its heir knows none of their files. It has up to maxForgotten: the first and the last half.
const forgotten, maxForgotten = ^TableID(0), 128

// Donor is a table with files, whose rows queries have handed on to another, directly or by way of further tables.
type Donor struct {
	// FirstID, Identity and LastLoad are its own, as a query saw them.
	FirstID  TableID        `json:"first_id"`
	Identity int64          `json:"identity,omitempty"`
	LastLoad mvcc.Timestamp `json:"last_load,omitempty"`
	// FirstRead is the least LastLoad of the snapshots that queries have read, or 0. They had no row of a job that was undone by then.
	FirstRead mvcc.Timestamp `json:"first_read,omitempty"`
	// Names has hashes of its names until then, and of those of the tables that it is a copy of.
	Names []uint32 `json:"names"`
	// Rekeyed says how far the rows may have left the primary keys that their files gave them.
	Rekeyed Rekeying `json:"rekeying,omitempty"`
	// Displaces is set if it has taken the place of an earlier Donor with its names, whose files are then unknown.
	Displaces bool `json:"displaces,omitempty"`
}

// Rekeying is the worst that has happened to some rows' keys. A query's rows do not remember earlier ones.
type Rekeying uint8

const (
	// KeysKept rows all have those of their files.
	KeysKept Rekeying = iota
	// KeysStrayed rows kept theirs in the query, but its source was Renumbered.
	KeysStrayed
	// KeysChanged rows may have got others from the query.
	KeysChanged
)

// Revival spans the queries that have given a table its own rows as they were earlier. Each field is a LastLoad of the table.
type Revival struct {
	// They read snapshots from FirstRead to LastRead, and the last of them ran at Until.
	FirstRead mvcc.Timestamp `json:"first_read"`
	LastRead  mvcc.Timestamp `json:"last_read"`
	Until     mvcc.Timestamp `json:"until"`
}

// Covers reports whether they may have put back the rows of a load that was undone.
func (r Revival) Covers(loaded, undone mvcc.Timestamp) bool {
	return loaded <= r.LastRead && r.FirstRead < undone && undone <= r.Until
}

func (r Revival) join(other Revival) Revival {
	if r == (Revival{}) || other == (Revival{}) {
		return cmp.Or(r, other)
	}
	return Revival{min(r.FirstRead, other.FirstRead), max(r.LastRead, other.LastRead), max(r.Until, other.Until)}
}

// Note is what a write adds to its table's Lineage, before any reader sees its rows.
type Note struct {
	Donors []Donor
	// Renumbers is set if it may store rows of the table under other keys.
	Renumbers bool
	Revives   Revival
}

// Noting returns the table with some Notes. It is t itself if they tell nothing new.
func (t *Table) Noting(notes ...Note) *Table {
	for _, n := range notes {
		donors, isNews := t.withDonors(n.Donors)
		renumbered, revived := t.Lineage.Renumbered || n.Renumbers, t.Lineage.Revived.join(n.Revives)
		if isNews || renumbered != t.Lineage.Renumbered || revived != t.Lineage.Revived {
			t = new(*t)
			t.Lineage.Donors, t.Lineage.Renumbered, t.Lineage.Revived = donors, renumbered, revived
		}
	}
	return t
}

// Key stands for what a ledger gains from the Donor.
func (d Donor) Key() uint64 {
	return xxh3.HashString(fmt.Sprint(d.FirstID, d.LastLoad, d.FirstRead, d.Rekeyed))
}

// hashOfName adds the database's part to the table's, so that a restore can exchange it.
func hashOfName(full string) uint32 {
	database, table, _ := strings.Cut(full, "\x00")
	return uint32(xxh3.HashString(database)>>32) + uint32(xxh3.HashString(table))
}

// MayHaveFiles is false for a table that no import, copy or dump has filled.
func (t *Table) MayHaveFiles() bool {
	return t.LastImport != 0 || t.RestoredAt != 0 || t.OldOrigin() != 0 && t.LastLoad != 0
}

// IsHeirOf reports whether the table has a name that a Donor had then, or has taken one from it since.
func (t *Table) IsHeirOf(d Donor) bool {
	return slices.Contains(d.Names, hashOfName(FullName(t.Database, t.Name))) || slices.Contains(t.Lineage.Predecessors, d.Identity)
}

// Inheritance lists the Donors that the table IsHeirOf, oldest first.
func (t *Table) Inheritance() []Donor {
	return slices.DeleteFunc(slices.Clone(t.Lineage.Donors), func(d Donor) bool { return !t.IsHeirOf(d) })
}

func (t *Table) asDonor() Donor {
	names := append([]uint32{hashOfName(FullName(t.Database, t.Name))}, t.Lineage.OtherNames...)
	for _, former := range t.Lineage.FormerNames {
		names = append(names, hashOfName(former.Name))
	}
	for _, source := range t.Lineage.Sources {
		names = append(names, hashOfName(source.Name))
	}
	slices.Sort(names)
	return Donor{FirstID: t.FirstID(), Identity: t.Identity(), LastLoad: t.LastLoad, Names: slices.Compact(names)}
}

// MayRenumber is MayChangeKey for a primary key that users see.
func (t *Table) MayRenumber(assigns func(column string) bool) bool {
	_, hidden := t.RowIDColumn()
	return !hidden && t.MayChangeKey(0, assigns)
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

// NoteOf returns that of a query which fills the table while it has some LastLoad.
func (t *Table) NoteOf(flows []Flow, now mvcc.Timestamp) (n Note) {
	revive := func(first, last mvcc.Timestamp) {
		if first < now {
			n.Revives = n.Revives.join(Revival{first, last, now})
		}
	}
	for _, f := range flows {
		if t.ID != 0 && f.From.FirstID() == t.FirstID() {
			n.Renumbers = true
			revive(f.Read, f.Read)
			continue
		}
		rekeying, behind := KeysKept, slices.Clone(f.From.Lineage.Donors)
		if f.rekeys(t) {
			rekeying = KeysChanged
		} else if f.From.Lineage.Renumbered {
			rekeying = KeysStrayed
		}
		if f.From.MayHaveFiles() {
			own := f.From.asDonor()
			own.FirstRead = f.Read
			behind = append(behind, own)
		}
		for _, d := range behind {
			if d.Rekeyed = max(d.Rekeyed, rekeying); d.FirstID == t.FirstID() {
				n.Renumbers = n.Renumbers || d.Rekeyed != KeysKept
				revive(d.FirstRead, now)
			} else {
				n.Donors = append(n.Donors, d)
			}
		}
		// Its source may be a copy of the table, or its restored backup, of which nobody knows the snapshot.
		for _, s := range append(slices.Clip(f.From.Lineage.Sources), Source{Identity: f.From.Identity()}) {
			if t.ID != 0 && s.TableIdentity() == t.Identity() {
				n.Renumbers = n.Renumbers || rekeying != KeysKept
				revive(s.Snapshot.LastLoad, now)
			}
		}
	}
	return n
}

// withDonors returns the table's Donors with some more, and whether those tell anything new. A query that runs again
// and again tells nothing new, unless its source has loaded more since and the table is that one's heir.
func (t *Table) withDonors(added []Donor) (donors []Donor, isNews bool) {
	donors, lost := splitForgotten(t.Lineage.Donors)
	added, lostBefore := splitForgotten(added)
	knownLost := lost
	lost = joinNames(lost, lostBefore...)
	isAdded := func(d Donor) bool {
		return slices.ContainsFunc(added, func(other Donor) bool { return other.FirstID == d.FirstID })
	}
	for _, d := range added {
		d.Displaces = d.Displaces && !t.IsHeirOf(d) // or a staging table that gets one row from its target would doubt each new file
		if i := slices.IndexFunc(donors, func(known Donor) bool { return known.FirstID == d.FirstID }); i >= 0 {
			known := donors[i]
			d.Names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.Names, known.Names))))
			d.LastLoad, d.Rekeyed = max(d.LastLoad, known.LastLoad), max(d.Rekeyed, known.Rekeyed)
			d.FirstRead, d.Displaces = min(d.FirstRead, known.FirstRead), d.Displaces || known.Displaces
			isSame := d.Rekeyed == known.Rekeyed && d.FirstRead == known.FirstRead && d.Displaces == known.Displaces && len(d.Names) == len(known.Names)
			if isSame && (d.LastLoad == known.LastLoad || !t.IsHeirOf(d)) {
				continue
			}
			donors = slices.Delete(donors, i, i+1)
		}
		// A staging table is another each night, and must not crowd out the rest.
		before := len(donors)
		if !t.IsHeirOf(d) {
			donors = slices.DeleteFunc(donors, func(old Donor) bool { return slices.Equal(old.Names, d.Names) && !isAdded(old) && !t.IsHeirOf(old) })
			lost = slices.DeleteFunc(lost, func(name uint32) bool { return slices.Contains(d.Names, name) }) // it is back
		}
		d.Displaces = d.Displaces || len(donors) < before
		if donors, isNews = append(donors, d), true; len(donors) > maxDonors {
			// The first is mostly what a rebuild reads, and the last may be what a repeated query does.
			i := 1 + max(0, slices.IndexFunc(donors[1:], func(old Donor) bool { return !t.IsHeirOf(old) }))
			donors, lost = slices.Concat(donors[:i], donors[i+1:]), joinNames(lost, donors[i].lastingNames(donors)...)
		}
	}
	donors = withForgotten(donors, lost)
	if len(added) > maxDonors { // they crowd each other out anew each time
		isSame := func(a, b Donor) bool { return a.Key() == b.Key() && slices.Equal(a.Names, b.Names) }
		return donors, !slices.EqualFunc(donors, t.Lineage.Donors, isSame)
	}
	return donors, isNews || !slices.Equal(lost, knownLost)
}

// lastingNames leaves out those of a staging table, whose next night would be their heir.
func (d Donor) lastingNames(fellows []Donor) []uint32 {
	if d.Displaces || slices.ContainsFunc(fellows, func(other Donor) bool { return other.FirstID != d.FirstID && slices.Equal(other.Names, d.Names) }) {
		return nil
	}
	return d.Names
}

func splitForgotten(all []Donor) (donors []Donor, names []uint32) {
	for _, d := range all {
		if d.FirstID == forgotten {
			names = joinNames(names, d.Names...)
		} else {
			donors = append(donors, d)
		}
	}
	return donors, names
}

func withForgotten(donors []Donor, names []uint32) []Donor {
	if len(names) == 0 {
		return donors
	}
	return slices.Insert(donors, 0, Donor{FirstID: forgotten, Names: names})
}

func joinNames(names []uint32, more ...uint32) []uint32 {
	names = slices.Clone(names)
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if extra := len(names) - maxForgotten; extra > 0 {
		return slices.Delete(names, maxForgotten/2, maxForgotten/2+extra)
	}
	return names
}

// forgetDonors is for a table that is restored from a backup, in which it had a name. That has the files of its Inheritance.
func (l Lineage) forgetDonors(name string) []Donor {
	var names []uint32
	for _, d := range l.Donors {
		if own := hashOfName(name); d.FirstID == forgotten || !slices.Contains(d.Names, own) {
			names = joinNames(names, slices.DeleteFunc(slices.Clone(d.lastingNames(l.Donors)), func(n uint32) bool { return n == own })...)
		}
	}
	return withForgotten(nil, names)
}

// AlsoNamed returns the lineage of a table that has lost a FullName other than by RENAME.
func (l Lineage) AlsoNamed(name string) Lineage {
	l.OtherNames = joinNames(l.OtherNames, hashOfName(name))
	return l
}
