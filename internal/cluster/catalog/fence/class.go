package fence

import "strings"

// BatchBytes of input are about what goes through the shards' logs.
const BatchBytes = 16 << 20

// Class is a set of like jobs. Alerts go by the latest job of each, so that a batch does not stand in for a night.
type Class string

const (
	// AnyJob has all.
	AnyJob Class = ""
	// Bulk has the imports that are large or have a wildcard, since a night whose files are missing has no size.
	Bulk Class = "bulk"
	// Large has the imports of more than BatchBytes.
	Large Class = "large"
)

// Classes returns all that the job is in.
func (j Job) Classes() []Class {
	switch {
	case j.Kind == Import && j.Progress.Bytes > BatchBytes:
		return []Class{AnyJob, Bulk, Large}
	case j.Kind == Import && strings.ContainsAny(j.Source, "*?"):
		return []Class{AnyJob, Bulk}
	}
	return []Class{AnyJob}
}
