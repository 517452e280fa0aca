package compat

import "bulkhead/internal/base/fault"

// Version is a cluster version. doc.go lists them.
type Version int

const (
	// Newest is the version of a cluster that this binary founds.
	Newest Version = 8
	// Oldest is the earliest version that this binary can behave as. It opens the data of
	// all earlier ones, but raises them to Oldest, and so cannot run beside their binaries.
	Oldest Version = 6
)

// Check refuses a version whose data this binary cannot read. what names the thing that has the version.
func (v Version) Check(what string) error {
	if v < 1 || v > Newest {
		return fault.New(fault.Unsupported, "%s has data format %d, and this binary knows only up to %d", what, v, Newest)
	}
	return nil
}

// Opened is the version that data of version v has once this binary has opened it.
func (v Version) Opened() Version { return max(v, Oldest) }
