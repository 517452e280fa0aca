package schema

import (
	"cmp"
	"slices"
	"strings"

	"bulkhead/internal/data/mvcc"
)

// A table remembers its latest sources and names, up to these numbers. Its record travels with every task.
const (
	maxSources     = 64
	maxFormerNames = 8
)

// Lineage is what RENAME needs in order to notice that a copy would replace a table which has changed since.
type Lineage struct {
	// Sources are the tables that were copied into this one, directly or by way of other copies.
	Sources []Source `json:"sources,omitempty"`
	// FormerNames are the names that the table has given up, oldest first.
	FormerNames []FormerName `json:"former_names,omitempty"`
	// LastChange is the version of the newest load that a copy must not miss. One that stored nothing is not such a load.
	LastChange mvcc.Timestamp `json:"last_change,omitempty"`
	// FormerIDs are those that the table had before each of its rewrites, oldest first.
	FormerIDs []TableID `json:"former_ids,omitempty"`
	// SameKeysSince is the oldest of those that only backfills have followed, or 0.
	SameKeysSince TableID `json:"same_keys_since,omitempty"`
	// Identity, unless 0, is what the table's Identity returns.
	Identity int64 `json:"identity,omitempty" since:"6"`
	// Predecessors are the identities of tables with files whose names it has taken: see Replaced.
	Predecessors []int64 `json:"predecessors,omitempty" since:"8"`
	// Donors are the tables with files whose rows queries have given it, oldest first.
	Donors []Donor `json:"donors,omitempty" since:"8"`
	// Renumbered is set once a write may have given one of its rows another primary key.
	Renumbered bool `json:"renumbered,omitempty" since:"8"`
	// Revived says which undone loads may have got their rows back.
	Revived Revival `json:"revived,omitzero" since:"8"`
	// OtherNames has hashes of those that it had before an UNDROP or a restore.
	OtherNames []uint32 `json:"other_names,omitempty" since:"8"`
	// BackedUpAs is set while it is being restored under another FullName than its backup has.
	BackedUpAs string `json:"backed_up_as,omitempty" since:"8"`
}

// Replaced lists, in order, the identities of the tables whose names it has taken. The files that it has inherited from those count.
func (l Lineage) Replaced() []int64 {
	identities := slices.Clone(l.Predecessors)
	for _, source := range l.Sources {
		if source.Replaced {
			identities = append(identities, source.TableIdentity())
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}

// After returns the lineage with a predecessor.
func (l Lineage) After(identity int64) Lineage {
	if !slices.Contains(l.Predecessors, identity) {
		l.Predecessors = slices.Concat(l.Predecessors[max(0, len(l.Predecessors)+1-maxSources):], []int64{identity})
	}
	return l
}

// Identity tells the table from all others, in any cluster, and lasts through rewrites and restores.
// A table from before cluster version 6 has only its first id.
func (t *Table) Identity() int64 { return cmp.Or(t.Lineage.Identity, int64(t.FirstID())) }

// LeastDrawnIdentity is above all ids, and twice as much is still exact as a JSON number.
const LeastDrawnIdentity = 1 << 52

// IsDrawn is false for the Identity of a table from before cluster version 6.
func IsDrawn(identity int64) bool { return identity >= LeastDrawnIdentity }

// Doubting returns the lineage of a table that is no longer known to be as fresh as any of its sources.
func (l Lineage) Doubting() Lineage {
	l.Sources = slices.Clone(l.Sources)
	for i, source := range l.Sources {
		if !source.Replaced {
			l.Sources[i].Snapshot = sawNothing
		}
	}
	return l
}

// sawNothing is older than any write.
var sawNothing = mvcc.Snapshot{At: 1}

// InDoubt reports whether nobody knows what the copy has of the source.
func (s Source) InDoubt() bool { return s.Snapshot == sawNothing }

// RestoredLineage returns what is left of it in a cluster whose ids and timestamps are others: names and identities.
func (t *Table) RestoredLineage() Lineage {
	l := t.Lineage
	restored := Lineage{
		Identity: t.Identity(), Renumbered: l.Renumbered, OtherNames: l.OtherNames,
		Donors: l.forgetDonors(cmp.Or(l.BackedUpAs, FullName(t.Database, t.Name))),
	}
	if l.BackedUpAs != "" {
		restored = restored.AlsoNamed(l.BackedUpAs)
	}
	for _, source := range l.Sources {
		if !source.Replaced {
			kept := Source{Name: source.Name, Snapshot: sawNothing, Identity: source.TableIdentity()}
			restored.Sources = append(restored.Sources, kept)
		}
	}
	return restored
}

// Moving returns the lineage of a table that is restored into another database, where its sources may have gone too.
func (l Lineage) Moving(from, to string) Lineage {
	for _, source := range l.Sources {
		if table, found := strings.CutPrefix(source.Name, FullName(from, "")); found && FullName(to, table) != source.Name {
			source.Name = FullName(to, table)
			l.Sources = append(slices.Clip(l.Sources), source)
		}
	}
	l.Donors = slices.Clone(l.Donors)
	for i, d := range l.Donors {
		for _, name := range d.Names {
			l.Donors[i].Names = joinNames(l.Donors[i].Names, name-hashOfName(FullName(from, ""))+hashOfName(FullName(to, "")))
		}
	}
	return l
}

// Continues reports whether t is the table with an id, or what backfills have made of it. A row of that table then
// has the same key, shard and types in t.
func (t *Table) Continues(id TableID) bool {
	since := t.Lineage.SameKeysSince
	return id == t.ID || since != 0 && id >= since && slices.Contains(t.Lineage.FormerIDs, id)
}

// Rewriting returns the lineage of the table that a rewrite has made of the one with an id, with its last load.
func (l Lineage) Rewriting(id TableID, lastLoad mvcc.Timestamp) Lineage {
	l.FormerIDs, l.LastChange, l.SameKeysSince = append(slices.Clip(l.FormerIDs), id), lastLoad, 0
	return l
}

// FirstID is the id with which the table was created. No rewrite changes it.
func (t *Table) FirstID() TableID {
	if former := t.Lineage.FormerIDs; len(former) > 0 {
		return former[0]
	}
	return t.ID
}

// Source is a table as a copy read it.
type Source struct {
	// ID is 0 if the copy has been restored from a backup since.
	ID TableID `json:"id"`
	// Identity is its Lineage's, which finds it after a restore.
	Identity int64 `json:"identity,omitempty" since:"6"`
	// Name is the FullName that it had then, or the one that the copy has taken from it.
	Name string `json:"name"`
	// Snapshot is what the copy saw of it.
	Snapshot mvcc.Snapshot `json:"snapshot"`
	// Replaced is set once the copy has taken its name.
	Replaced bool `json:"replaced,omitempty"`
}

// TableIdentity is what its table's Identity returned.
func (s Source) TableIdentity() int64 { return cmp.Or(s.Identity, int64(s.ID)) }

func (s Source) is(other Source) bool {
	if s.ID == 0 || other.ID == 0 {
		return s.Name == other.Name
	}
	return s.ID == other.ID
}

// FormerName is a FullName that a table had until a revision of the catalog.
type FormerName struct {
	Name  string `json:"name"`
	Until int64  `json:"until"`
}

// FullName spells a table's name so that equal names are equal strings.
func FullName(database, table string) string { return strings.ToLower(database + "\x00" + table) }

// GaveUp returns when the table last gave up a name, or 0.
func (l Lineage) GaveUp(name string) mvcc.Timestamp {
	if i := slices.IndexFunc(l.FormerNames, func(f FormerName) bool { return f.Name == name }); i >= 0 {
		return mvcc.At(l.FormerNames[i].Until+1, 0)
	}
	return 0
}

// Leaving returns the lineage of a table that gives up a name at a revision.
func (l Lineage) Leaving(name string, revision int64) Lineage {
	others := slices.DeleteFunc(slices.Clone(l.FormerNames), func(f FormerName) bool { return f.Name == name })
	l.FormerNames = slices.Concat(others[max(0, len(others)+1-maxFormerNames):], []FormerName{{name, revision}})
	return l
}

// AsSource returns the sources that a copy of t at a timestamp has: those that t has yet to replace, and then t.
func (t *Table) AsSource(at mvcc.Timestamp) []Source {
	sources := slices.DeleteFunc(slices.Clone(t.Lineage.Sources), func(s Source) bool { return s.Replaced })
	return append(sources, Source{ID: t.ID, Identity: t.Lineage.Identity, Name: FullName(t.Database, t.Name), Snapshot: t.Snapshot(at)})
}

// HasCopyOf reports whether the table holds rows of one of the sources, and has not replaced that source.
func (l Lineage) HasCopyOf(sources ...Source) bool {
	return slices.ContainsFunc(l.Sources, func(own Source) bool {
		return !own.Replaced && slices.ContainsFunc(sources, own.is)
	})
}

// Copying returns the lineage after a copy. If the table keeps rows from before, they may be rows that a source
// has deleted or changed since an earlier copy, so the table is only as fresh as the oldest of its copies.
func (l Lineage) Copying(sources []Source, keepsRows bool) Lineage {
	next := slices.Clone(l.Sources)
	for _, source := range sources {
		isNoFresher := func(own Source) bool { return !own.Replaced && own.is(source) && own.Snapshot.At <= source.Snapshot.At }
		if keepsRows && slices.ContainsFunc(l.Sources, isNoFresher) {
			continue
		}
		superseded := func(s Source) bool {
			return s.is(source) || s.Name == source.Name && !slices.Contains(sources, s)
		}
		next = append(slices.DeleteFunc(next, superseded), source)
	}
	next = next[max(0, len(next)-maxSources):]
	for _, source := range l.Sources {
		if source.Replaced && !slices.Contains(next, source) {
			l = l.After(source.TableIdentity())
		}
	}
	l.Sources = next
	return l
}
