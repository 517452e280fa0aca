package plan

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
)

// Thousands of tasks may run at once, and each meet all the bad rows that the job allows. So a task lists
// the first few and counts the rest, and those whose lists the job turns out to need run again.
const (
	usuallyListed = dryRunReport + 1
	mostListed    = MaxBadRows + usuallyListed
	// A cause may quote a long definition. The later ones are cut shorter, since the coordinator holds all in several copies.
	longestCause, longestLaterCause = 2000, 160
)

// BadRows travels packed, a part at a time, or a long list would pass through several copies of its whole length.
type BadRows []format.Error

// MarshalCBOR gives a list of packed parts.
func (l BadRows) MarshalCBOR() ([]byte, error) {
	var parts [][]byte
	for part := range slices.Chunk([]format.Error(l), usuallyListed) {
		encoded, err := wire.Marshal(part)
		if err != nil {
			return nil, err
		}
		parts = append(parts, bytes.Clone(s2.Encode(nil, encoded)))
	}
	return wire.Marshal(parts)
}

// UnmarshalCBOR undoes MarshalCBOR.
func (l *BadRows) UnmarshalCBOR(data []byte) error {
	var parts [][]byte
	if err := wire.Unmarshal(data, &parts); err != nil {
		return err
	}
	lists := make([]BadRows, len(parts))
	for i, packed := range parts {
		encoded, err := s2.Decode(nil, packed)
		if err = cmp.Or(err, wire.Unmarshal(encoded, (*[]format.Error)(&lists[i]))); err != nil {
			return err
		}
	}
	*l = slices.Concat(lists...)
	return nil
}

// AddBadRow lists or counts one that a run of the assignment has met.
func (r *Result) AddBadRow(a *Assignment, bad format.Error) {
	switch listed := len(r.BadRows); {
	case listed < usuallyListed:
		bad.Cause = shorten(bad.Cause, longestCause)
	case r.ListsNext(a):
		bad.Cause = shorten(bad.Cause, longestLaterCause)
	default:
		r.Unlisted++
		return
	}
	r.BadRows = append(r.BadRows, bad)
}

// ListsNext reports whether the next bad row will be listed, and not only counted.
func (r *Result) ListsNext(a *Assignment) bool { return len(r.BadRows) < usuallyListed+a.MoreListed }

// LongestRowText is how much is kept of each bad row. The more a job allows, the less, since its coordinator holds them all.
func (o Options) LongestRowText() int {
	const least, most, together = 200, 4 << 10, 4 << 20
	return min(max(together/(o.Tolerance()+1), least), most)
}

// shorten keeps both ends, which have the value and what is wrong with it.
func shorten(cause string, most int) string {
	if len(cause) <= most {
		return cause
	}
	return strings.ToValidUTF8(cause[:most/2]+" ... "+cause[len(cause)-most/2:], "")
}

// Brief returns the result with only the bad rows that every task lists, and the rest counted.
func (r *Result) Brief() Result {
	brief := *r
	if more := len(r.BadRows) - usuallyListed; more > 0 {
		brief.BadRows, brief.Unlisted = slices.Clone(r.BadRows[:usuallyListed]), r.Unlisted+more
	}
	return brief
}

// BadRowCount includes those that are not listed.
func (r *Result) BadRowCount() int { return len(r.BadRows) + r.Unlisted }

// toRelist picks the first results that have unlisted bad rows, until they make more than any job allows.
func (l *Results) toRelist() map[int]bool {
	relist, left := map[int]bool{}, mostListed
	for task, r := range l.confirmed {
		if r.Unlisted > 0 && left > len(r.BadRows) {
			relist[task], l.moreListed[task] = true, min(r.BadRowCount(), left)-usuallyListed
		}
		left -= r.BadRowCount()
	}
	return relist
}
