package compat

import "sync/atomic"

// active is process-wide, since a process belongs to one cluster, and every layer that writes must know it.
var active atomic.Int64

// Active is the cluster's version, or an earlier one. A member may write whatever that version allows.
func Active() Version { return Version(active.Load()).Opened() }

// Reach notes that the cluster has reached a version.
func Reach(v Version) {
	for old := active.Load(); old < int64(v) && !active.CompareAndSwap(old, int64(v)); {
		old = active.Load()
	}
}

// Steps has the value that a format or a rule takes from each cluster version on. It must have one for Oldest.
type Steps[T any] map[Version]T

// At returns the value under a version.
func (s Steps[T]) At(v Version) T {
	var latest Version
	for from := range s {
		if from <= v {
			latest = max(latest, from)
		}
	}
	return s[latest]
}

// Active returns the value to write by.
func (s Steps[T]) Active() T { return s.At(Active()) }
