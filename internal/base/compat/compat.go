// Package compat says which cluster versions this binary works with.
//
// A cluster version names everything that members must agree on: the layout of their folders, the catalog's
// records, the commands in shards' logs and the calls between them. The catalog holds the active version.
// Every member behaves as that version, so nothing is written that another member cannot read.
//
// A release that adds a command, a field or a format raises Newest and leaves Oldest at its predecessor's Newest.
// It always reads the new thing, and writes it only once Active allows: a field gets a tag that Permit goes by, and a
// format or a rule another of its Steps. Replicas learn of a version at different moments, so what a log entry does
// must follow from the entry alone. test/upgrade builds such a release.
package compat

import "bulkhead/internal/base/fault"

// Version is a cluster version. docs/storage-format.md lists them.
type Version int

const (
	// Newest is the version of a cluster that this binary founds.
	Newest Version = 7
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
