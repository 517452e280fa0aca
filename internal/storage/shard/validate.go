package shard

import (
	"errors"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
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
	var then *Cursor // most reads meet no change, and need none
	for _, span := range read.Spans {
		for changes := c.changesIn(span, earlier); changes.Next(); {
			if then == nil {
				if then, err = m.open(Read{Snapshot: earlier, Spans: read.Spans, Fields: read.Fields}, earlier.At, owner); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, then.Close()) }()
			}
			if err := refuseChange(changes, then, keep); err != nil {
				return err
			}
		}
		if err := c.iter.Error(); err != nil {
			return err
		}
	}
	return nil
}

// refuseChange fails if a changed entry matters as it is now, or as it was then.
func refuseChange(now *Changes, then *Cursor, keep Keep) error {
	refuse := func(payload []byte, live bool, err error) error {
		if err != nil || !live {
			return err
		}
		// A filter that fails on the entry would have failed the read.
		if matters, err := keep(now.Key(), payload); !matters && err == nil {
			return nil
		}
		return fault.New(fault.Conflict, "another transaction or an import changed what a locking read had covered")
	}
	if err := refuse(now.Value()); err != nil {
		return err
	}
	return refuse(then.Get(now.Key()))
}
