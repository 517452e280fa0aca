package verify

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"bulkhead/internal/data/codec"
)

// Digests say that an index is wrong, not where. Explain finds out without
// moving the index: it splits the entries into buckets by their hash, follows a
// few buckets whose two sides differ, and lists those once they are small.
const (
	bitsPerRound = 8
	followed     = 16   // buckets
	listAt       = 4096 // entries in one bucket, both sides together
	maxProblems  = 100
)

// Probe asks a shard about the entries of an index whose hashes begin with one
// of Buckets, which are Bits long.
type Probe struct {
	Index   int
	Bits    int
	Buckets []uint64
	// List asks for the entries themselves, not for finer buckets.
	List bool
}

// Findings answer a Probe. The zero value is ready for Merge.
type Findings struct {
	Buckets map[uint64]Bucket
	Entries []Entry
}

// Bucket compares the two sides for some entries.
type Bucket struct {
	Entries uint64
	// Balance sums the hashes of the wanted entries, less those of the stored ones.
	Balance uint64
}

// Entry is an entry that a row calls for, or one that the index holds.
type Entry struct {
	Key, Payload []byte
	Wanted       bool
}

// Merge adds another shard's findings.
func (f *Findings) Merge(o Findings) {
	for name, bucket := range o.Buckets {
		f.add(name, bucket)
	}
	f.Entries = append(f.Entries, o.Entries...)
}

func (f *Findings) add(name uint64, b Bucket) {
	if f.Buckets == nil {
		f.Buckets = map[uint64]Bucket{}
	}
	old := f.Buckets[name]
	f.Buckets[name] = Bucket{old.Entries + b.Entries, old.Balance + b.Balance}
}

// Look answers a probe for one shard.
func Look(c *codec.Table, scan Scan, p Probe) (f Findings, err error) {
	note := func(key, payload []byte, wanted bool) {
		d := digestOf(key, payload)
		switch {
		case !slices.Contains(p.Buckets, d.Hi>>(64-p.Bits)):
		case p.List:
			f.Entries = append(f.Entries, Entry{bytes.Clone(key), bytes.Clone(payload), wanted})
		case wanted:
			f.add(d.Hi>>(64-p.Bits-bitsPerRound), Bucket{1, d.Lo})
		default:
			f.add(d.Hi>>(64-p.Bits-bitsPerRound), Bucket{1, -d.Lo})
		}
	}
	deriver := newDeriver(c, []int{p.Index})
	derived := func(_ int, key, payload []byte) { note(key, payload, true) }
	err = scan(c.Schema.Indexes[0].ID, func(key, payload []byte) error { return deriver.derive(key, payload, derived) })
	if err == nil {
		err = scan(c.Schema.Indexes[p.Index].ID, func(key, payload []byte) error { note(key, payload, false); return nil })
	}
	return f, err
}

// Explain names rows and entries that disagree in an index that is Differing:
// all of them if they are few, and otherwise a sample. lookAll must Look on
// every shard, at the snapshot of the report, and Merge the findings.
func Explain(c *codec.Table, index int, lookAll func(Probe) (Findings, error)) ([]string, error) {
	entries, err := Unmatched(index, lookAll)
	return describe(c, index, entries), err
}

// Unmatched returns the entries that Explain names: those that only one side has.
func Unmatched(index int, lookAll func(Probe) (Findings, error)) ([]Entry, error) {
	for probe := (Probe{Index: index, Buckets: []uint64{0}}); ; {
		found, err := lookAll(probe)
		if err != nil {
			return nil, err
		}
		if probe.List {
			return unmatched(found.Entries), nil
		}
		probe = Probe{Index: index, Bits: probe.Bits + bitsPerRound, List: true}
		for _, name := range slices.Sorted(maps.Keys(found.Buckets)) {
			if bucket := found.Buckets[name]; bucket.Balance != 0 && len(probe.Buckets) < followed {
				probe.Buckets = append(probe.Buckets, name)
				probe.List = probe.List && (bucket.Entries <= listAt || probe.Bits == 64)
			}
		}
	}
}

func unmatched(entries []Entry) []Entry {
	sides := map[Digest]int{}
	for _, e := range entries {
		sides[digestOf(e.Key, e.Payload)]++
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return sides[digestOf(e.Key, e.Payload)] != 1 })
}

func describe(c *codec.Table, index int, entries []Entry) (problems []string) {
	name := c.Schema.Indexes[index].Name
	for _, e := range entries {
		rowKey, err := c.RowKeyOf(nil, index, e.Key, e.Payload)
		switch {
		case err != nil:
			problems = append(problems, fmt.Sprintf("index %s has an unreadable entry: %v", name, err))
		case e.Wanted:
			problems = append(problems, fmt.Sprintf("index %s lacks the entry '%s' of row '%s'", name, c.Describe(index, e.Key), c.Describe(0, rowKey)))
		default:
			problems = append(problems, fmt.Sprintf("index %s has an entry '%s' for row '%s', which is missing or has another value", name, c.Describe(index, e.Key), c.Describe(0, rowKey)))
		}
	}
	slices.Sort(problems)
	return problems[:min(len(problems), maxProblems)]
}
