package loader

import (
	"bytes"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// Only a shard sees all entries that have one key. So it is the nodes that say which members are in a tick's way.

// blame names members by their positions in the assembly. One may be named many times.
type blame struct {
	// Clashes are pairs that have a unique key in common.
	Clashes [][2]int `cbor:",omitempty"`
	// Blocked have a key of another row's, or of one of the Rivals. Outdated have one whose row has changed since they looked.
	Blocked, Outdated []int `cbor:",omitempty"`
	// Preceded have a primary key that a stored row has, which for a correction is the same as Outdated.
	Preceded []int    `cbor:",omitempty"`
	Rivals   []uint64 `cbor:",omitempty"`
	// Suspects remove entries from a shard on which one has changed. Only the shard of its row can say whose that is.
	Suspects []int `cbor:",omitempty"`
}

func (b *blame) merge(other blame) {
	b.Clashes, b.Rivals, b.Suspects = append(b.Clashes, other.Clashes...), append(b.Rivals, other.Rivals...), append(b.Suspects, other.Suspects...)
	b.Blocked, b.Outdated, b.Preceded = append(b.Blocked, other.Blocked...), append(b.Outdated, other.Outdated...), append(b.Preceded, other.Preceded...)
}

func (b *blame) namesAny() bool {
	return len(b.Clashes)+len(b.Blocked)+len(b.Outdated)+len(b.Preceded)+len(b.Suspects) > 0
}

// outdated is for the blame of all shards.
func (b *blame) outdated() []int {
	if len(b.Outdated) > 0 {
		return b.Outdated
	}
	return b.Suspects
}

// having returns those of some sorted entries that have a key.
func having(entries []row, key []byte) []row {
	from, _ := slices.BinarySearchFunc(entries, row{key: key}, compareKeys)
	to := from
	for to < len(entries) && bytes.Equal(entries[to].key, key) {
		to++
	}
	return entries[from:to]
}

// clashes must come before splitRenewals. Any other index's entries clash only where their rows do.
func (p *packer) clashes() (pairs [][2]int) {
	seen := map[[2]int]bool{}
	note := func(a, b row) {
		if pair := [2]int{a.member, b.member}; a.member != b.member && !seen[pair] {
			seen[pair], pairs = true, append(pairs, pair)
		}
	}
	for position, index := range p.table.Schema.Indexes {
		if position > 0 && !index.Unique {
			continue
		}
		var earlier [][]row
		for _, op := range []operation{adds, deletes, guards} {
			entries := p.files[fileOf(op, position)]
			for i, entry := range entries {
				if i > 0 && compareKeys(entries[i-1], entry) == 0 {
					note(entries[i-1], entry)
				}
				for _, others := range earlier {
					for _, other := range having(others, entry.key) {
						note(other, entry)
					}
				}
			}
			earlier = append(earlier, entries)
		}
	}
	return pairs
}

// blameFor finds the members that have the keys which the shard has found in the way, or that may have failed its check.
func (p *packer) blameFor(found store.Obstacles, err error) (b blame, _ error) {
	if err != nil {
		if fault.From(err).Code == shard.CodeRowChanged {
			b.Suspects = p.removers()
		}
		if !b.namesAny() {
			return b, err
		}
		return b, nil
	}
	b.Rivals = found.Rivals
	for i, key := range slices.Concat(found.Taken, found.Outdated) {
		list := &b.Blocked
		if i >= len(found.Taken) {
			list = &b.Outdated
		} else if codec.IndexOf(key) == schema.PrimaryID && len(found.Rivals) == 0 {
			list = &b.Preceded
		}
		member, isKnown := p.ownerOf(key)
		if !isKnown {
			return b, fault.New(fault.Internal, "a shard has found a key that no batch has")
		} else if !slices.Contains(*list, member) {
			*list = append(*list, member)
		}
	}
	return b, nil
}

func (p *packer) removers() (members []int) {
	for f, entries := range p.files {
		for i := 0; i < len(entries) && f.operation() == deletes; i++ {
			if !slices.Contains(members, entries[i].member) {
				members = append(members, entries[i].member)
			}
		}
	}
	return members
}

func (p *packer) ownerOf(key []byte) (member int, found bool) {
	for f, entries := range p.files {
		if p.table.Schema.Indexes[f.position()].ID != codec.IndexOf(key) {
			continue
		} else if owned := having(entries, key[codec.PrefixLen:]); len(owned) > 0 {
			return owned[0].member, true
		}
	}
	return 0, false
}
