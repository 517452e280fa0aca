package shard

import (
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Keep tells whether an entry matters to a read.
type Keep func(userKey, payload []byte) (bool, error)

// Validate returns fault.Conflict unless a forward read would give the same entries as it did in
// an earlier snapshot, of those that keep accepts. The read's own snapshot is at the commit timestamp
// of the transaction that began at owner. It is blocked like Open, but not by that transaction's locks.
func (m *Machine) Validate(read Read, earlier mvcc.Snapshot, owner mvcc.Timestamp, keep Keep) (err error) {
	c, err := m.open(read, earlier.At, owner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	for _, span := range read.Spans {
		c.iter.Within(span.Lo, span.Hi)
		for valid := c.iter.First(); valid; {
			switch version := c.iter.Version(); {
			case earlier.Sees(version):
				valid = c.iter.NextKey()
			case !read.Snapshot.Sees(version):
				valid = c.iter.Next()
			default:
				if valid, err = refuseChange(c.iter, earlier, keep); err != nil {
					return err
				}
			}
		}
		if err := c.iter.Error(); err != nil {
			return err
		}
	}
	return nil
}

// refuseChange fails if the version that iter is at matters, or the one that the earlier snapshot saw. Otherwise it moves to the next key.
func refuseChange(iter *packed.Iter, earlier mvcc.Snapshot, keep Keep) (valid bool, err error) {
	key := slices.Clone(iter.Key())
	refuse := func() error {
		v, err := versionAt(iter)
		if err != nil || !v.live {
			return err
		}
		// A filter that fails on the entry would have failed the read.
		if matters, err := keep(key, v.payload); !matters && err == nil {
			return nil
		}
		return fault.New(fault.Conflict, "another transaction or an import changed what a locking read had covered")
	}
	if err := refuse(); err != nil {
		return false, err
	}
	for valid = iter.Next(); valid && slices.Equal(iter.Key(), key); valid = iter.Next() {
		if earlier.Sees(iter.Version()) {
			if err := refuse(); err != nil {
				return false, err
			}
			return iter.NextKey(), nil
		}
	}
	return valid, nil
}
