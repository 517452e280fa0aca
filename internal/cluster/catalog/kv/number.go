package kv

import (
	"fmt"
	"math"
	"strconv"
)

// Number spells one for a key. It has a fixed width, so that keys sort by it.
func Number[T ~uint32 | ~uint64 | ~int](n T) string { return fmt.Sprintf("%016x", n) }

// ParseNumber undoes Number.
func ParseNumber(s string) (uint64, error) { return strconv.ParseUint(s, 16, 64) }

// Inverted makes later revisions sort first, so that a seek finds the latest state that had begun by a revision.
func Inverted(revision int64) string { return Number(uint64(math.MaxInt64 - revision)) }
