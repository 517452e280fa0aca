package columns

import (
	"cmp"
	"slices"
	"sort"
)

// Intervals are a set of ranks. They ascend, and none is empty or overlaps another.
type Intervals []Interval

// Unite returns the set that some intervals cover, and reorders them.
func Unite(some []Interval) (set Intervals) {
	slices.SortFunc(some, func(a, b Interval) int { return cmp.Compare(a.Least, b.Least) })
	for _, interval := range some {
		if last := len(set) - 1; last >= 0 && set[last].Overlaps(interval) {
			set[last] = set[last].union(interval)
		} else if interval.Least <= interval.Most {
			set = append(set, interval)
		}
	}
	return set
}

// Hull is the least interval that covers the set.
func (s Intervals) Hull() Interval {
	if len(s) == 0 {
		return Nothing
	}
	return Interval{Least: s[0].Least, Most: s[len(s)-1].Most}
}

// from leaves out those that end below a rank.
func (s Intervals) from(rank int64) Intervals {
	return s[sort.Search(len(s), func(i int) bool { return s[i].Most >= rank }):]
}

// Touching returns those that overlap an interval, whole. They share the set's memory.
func (s Intervals) Touching(other Interval) Intervals {
	s = s.from(other.Least)
	return s[:sort.Search(len(s), func(i int) bool { return s[i].Least > other.Most })]
}

// Overlaps reports whether the set has a rank of an interval.
func (s Intervals) Overlaps(other Interval) bool {
	s = s.from(other.Least)
	return len(s) > 0 && s[0].Overlaps(other)
}

// Covers reports whether an interval lies within one of the set's. That of an unknown value never does, nor that of NULL.
func (s Intervals) Covers(other Interval) bool {
	if other == Everything || other.Least > other.Most {
		return false
	}
	s = s.from(other.Most)
	return len(s) > 0 && s[0].Least <= other.Least
}

// ShareOf is how much of an interval the set has, from 0 to 1.
func (s Intervals) ShareOf(other Interval) (share float64) {
	for _, own := range s.from(other.Least) {
		if !own.Overlaps(other) {
			break
		}
		share += Interval{Least: max(own.Least, other.Least), Most: min(own.Most, other.Most)}.Width() / other.Width()
	}
	return share
}

// Width is how many ranks a non-empty interval has.
func (a Interval) Width() float64 { return float64(uint64(a.Most-a.Least)) + 1 }

// Without returns the ranks that another set lacks.
func (s Intervals) Without(holes Intervals) (left Intervals) {
	for _, rest := range s {
		for _, hole := range holes.from(rest.Least) {
			if !hole.Overlaps(rest) {
				break
			}
			if rest.Least < hole.Least {
				left = append(left, Interval{Least: rest.Least, Most: hole.Least - 1})
			}
			if hole.Most >= rest.Most {
				rest = Nothing
				break
			}
			rest.Least = hole.Most + 1
		}
		if rest != Nothing {
			left = append(left, rest)
		}
	}
	return left
}

// Widest returns at most n of the intervals.
func (s Intervals) Widest(n int) Intervals {
	byWidth := slices.Clone(s)
	slices.SortStableFunc(byWidth, func(a, b Interval) int { return cmp.Compare(b.Width(), a.Width()) })
	return Unite(byWidth[:min(n, len(byWidth))])
}

// AppendRank appends the bytes of the number or time that has a rank.
func AppendRank(dst []byte, field Field, rank int64) []byte {
	return (&Column{Field: field, Numbers: []int64{rank}}).AppendField(dst, 0)
}
