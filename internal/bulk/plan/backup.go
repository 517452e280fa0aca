package plan

import (
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// RestoreSpec is a RESTORE statement, with the backup that it found.
type RestoreSpec struct {
	Backup backup.Manifest
	// From is what is restored, by its name in the backup. The job's own name is what that becomes.
	From catalog.Name
	// MayCreateDatabase is unset for a table whose user may not make the database that it goes into.
	MayCreateDatabase bool
	// KeepsDefiners is set if there are views, and the user may name their definers.
	KeepsDefiners bool `cbor:",omitempty" since:"8"`
}

// RestoreRows reads the task's Slice of the backup at a URL.
type RestoreRows struct {
	wholeRows
	URL string
}

// Host lets any node read a slice.
func (RestoreRows) Host(Task) (int, bool) { return 0, false }

// OnlyRead is the kind in the recipe of a backup, of its check, and of an export. Those load nothing, and have calls of their own.
type OnlyRead struct{ perShard }

// Fills lists no index.
func (OnlyRead) Fills(*schema.Table) []int { return nil }

// Restore plans the filling of an empty table from the slices of its backup.
func Restore(recipe Recipe, url string, slices []backup.Slice) *Plan {
	recipe.Input.Kind = RestoreRows{URL: url}
	p := &Plan{Format: formatVersion, Recipe: recipe, Generation: recipe.Table.Generation, Files: len(slices)}
	for id := range slices {
		p.Tasks = append(p.Tasks, Task{ID: id, Slice: &slices[id]})
		p.Bytes += slices[id].Bytes()
	}
	p.boundFiles()
	return p
}
