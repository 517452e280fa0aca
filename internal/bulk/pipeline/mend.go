package pipeline

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

var errLost = fault.New(fault.BadInput, "an accepted loss may have taken some of the file's rows: "+
	"delete those that are left, and run RETRY PIPELINE with FILE")

// unmendedLoss is the time of an accepted loss for which the history has yet to be mended, or 0.
func (s *sheet) unmendedLoss(table schema.TableID) (lostAt int64) {
	losses := s.tx.View().Losses
	for _, at := range []time.Time{losses.RowsLostAt(s.table.Schema.ID), losses.RecordsLostAt(table)} {
		if !at.IsZero() && at.UnixNano() > s.MendedFor {
			lostAt = max(lostAt, at.UnixNano())
		}
	}
	return lostAt
}

// afterLoss fails a file whose rows may be gone.
func (s *sheet) afterLoss(f File, table schema.TableID) File {
	if job := f.in(s.tx.Origins()).Load.Job; job != 0 && f.wasLoaded() && s.tx.View().Losses.LostJob(table, job) {
		if f.Load.Lost = true; f.State == Loaded {
			f.settle(Failed, errLost)
		}
	}
	return f
}

// mend follows an accepted loss, which may have taken any of the history's records. It makes all others again from
// those of the files, and has the pollers begin anew. A file whose record is gone is left to the table's ledger.
func (o *owner) mend(ctx context.Context, table schema.TableID) error {
	var lostAt int64
	err := o.history.view(ctx, func(s *sheet) error {
		lostAt = s.unmendedLoss(table)
		return nil
	})
	if err != nil || lostAt == 0 {
		return err
	}
	for _, kind := range []byte{kindSlot, kindFailed, kindLoaded, kindPlaces} {
		err := inPieces(ctx, o, kind, func(s *sheet, name []byte, _ any) error { return s.tx.Delete(s.key(name), nil) })
		if err != nil {
			return err
		}
	}
	err = o.update(ctx, func(s *sheet) error {
		s.Counts = Counts{}
		return nil
	})
	if err == nil {
		err = inPieces(ctx, o, kindFile, func(s *sheet, name []byte, f File) error {
			f.Object.URL = string(name[1:])
			return s.replace(File{}, s.afterLoss(f, table))
		})
	}
	if err != nil {
		return err
	}
	return o.update(ctx, func(s *sheet) error {
		s.MendedFor = lostAt
		return nil
	})
}

// inPieces changes each record of a kind, in transactions that are made once. After a doubt, all of the mending begins again.
func inPieces[T any](ctx context.Context, o *owner, kind byte, change func(*sheet, []byte, T) error) error {
	for from, count := []byte{kind}, filesAtOnce; count == filesAtOnce; {
		err := o.history.view(ctx, func(s *sheet) error {
			failure := o.check(s)
			count = 0
			err := scan(ctx, s, from, []byte{kind + 1}, func(name []byte, record T) bool {
				if failure == nil {
					failure, from, count = change(s, name, record), slices.Concat(name, []byte{0}), count+1
				}
				return failure == nil && count < filesAtOnce
			})
			if err != nil {
				return err
			} else if failure != nil {
				return failure
			}
			return s.commit(ctx)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
