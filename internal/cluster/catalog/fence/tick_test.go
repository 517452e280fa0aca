//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/data/mvcc"
)

var sealed = Publication{Provenance: Provenance{Sealed: true}}

func (w *world) tickRequest(sharer Hold) TickRequest {
	return TickRequest{Token: w.token(), Table: w.id, Coordinator: 1, Places: 2, Sharer: sharer}
}

func (w *world) openTick(sharer Hold) (opened Claimed) {
	r := w.tickRequest(sharer)
	w.must(func(tx *kv.Tx) (err error) {
		opened, err = OpenTick(tx, r, now)
		return err
	})
	if opened.Blocker == nil {
		opened.Job = w.job(opened.Job.Hold())
	}
	return opened
}

// unrecorded returns a batch that is sent now.
func (w *world) unrecorded(tick Job, place uint64, label string) Member {
	record := Job{ID: tick.ID + place, Kind: Import, Database: theName.Database, TableName: theName.Table, Table: w.id, Generation: w.table().Generation, Label: label}
	record.Sent = order.NumberAt(w.present() + mvcc.Timestamp(place))
	return Member{Record: &record, Token: w.token(), Since: w.present().Revision(), Publication: sealed}
}

func (w *world) turnOver(tick Job, linked []uint64, members ...Member) (done TurnedOver, err error) {
	t := Turnover{Publication: sealed, Next: new(w.tickRequest(Hold{})), Linked: linked}
	t.Publication.Members = members
	err = w.apply(func(tx *kv.Tx) (err error) {
		done, err = PublishTick(tx, tick.Hold(), t, now)
		return err
	})
	if done.Next.ID != 0 {
		done.Next = w.job(done.Next.Hold())
	}
	return done, err
}

func (w *world) board(tick Job, m Member) Admission {
	return get(w, func(tx *kv.Tx) Admission {
		b, err := Board(tx, tick.Hold(), []Member{m})
		require.NoError(w, err)
		return b.Admissions[0]
	})
}

func (w *world) withdraw(m Member) (job uint64, err error) {
	err = w.apply(func(tx *kv.Tx) (err error) {
		job, err = Withdraw(tx, m)
		return err
	})
	return job, err
}

func (w *world) expireReceipts() {
	before := w.state().Revision + 1
	w.must(func(tx *kv.Tx) error {
		for _, key := range receipts.Old(tx, before) {
			receipts.Drop(tx, key, before)
		}
		return nil
	})
}

func TestAWithdrawalCannotTellOnceTheReceiptHasExpired(t *testing.T) {
	w := newWorld(t)
	tick := w.openTick(Hold{}).Job
	m := w.unrecorded(tick, 1, "")
	_, err := w.turnOver(tick, nil, m)
	require.NoError(t, err)
	job, err := w.withdraw(m)
	require.NoError(t, err)
	require.Equal(t, m.Record.ID, job)

	w.expireReceipts()
	_, err = w.withdraw(m)
	require.ErrorIs(t, err, receipts.ErrForgotten)
}

func TestOneWritePublishesATickRecordsItsMembersOpensTheNextAndSettlesTheLast(t *testing.T) {
	w := newWorld(t)
	sharer := w.job(w.share())
	first := w.openTick(Hold{}).Job
	done, err := w.turnOver(first, nil, Member{Hold: sharer.Hold(), Publication: sealed}, w.unrecorded(first, 1, "a"))
	require.NoError(t, err)
	require.Equal(t, []JobState{Succeeded, Succeeded}, []JobState{done.Members[0].State, done.Members[1].State})
	require.Equal(t, []Outcome{Committed, Aborted, Pending}, []Outcome{w.outcome(first), w.outcome(sharer), w.outcome(done.Next)})
	require.True(t, w.table().Overtaken.Has(done.Next.ID))
	require.Greater(t, done.Next.ID, first.ID+2)
	require.Len(t, w.table().RecentImports(), 2, "the tick stands for a member that had no record")

	w.must(func(tx *kv.Tx) error { Forget(tx, done.Members[1]); return nil })
	require.Equal(t, Committed, w.outcome(first), "some shard may yet ask")

	second, revision := done.Next, w.state().Revision
	require.Error(t, w.board(second, w.unrecorded(second, 1, "a")).Refusal)
	done, err = w.turnOver(second, []uint64{first.ID}, w.unrecorded(second, 1, "b"))
	require.NoError(t, err)
	require.Equal(t, revision+1, w.state().Revision)
	w.must(func(tx *kv.Tx) error { return CloseTick(tx, done.Next.Hold(), []uint64{second.ID}, now) })
	require.Empty(t, w.state().Jobs)
	require.Empty(t, w.state().Queue)
}

func TestATickCannotPublishAMemberThatItHasLost(t *testing.T) {
	for name, lose := range map[string]func(*world, Job) Member{
		"taken over": func(w *world, _ Job) Member {
			hold := w.share()
			w.takeOver(hold)
			return Member{Hold: hold}
		},
		"withdrawn": func(w *world, tick Job) Member {
			m := w.unrecorded(tick, 1, "")
			_, err := w.withdraw(m)
			require.NoError(w, err)
			return m
		},
		"whose withdrawal the catalog has forgotten": func(w *world, tick Job) Member {
			m := w.unrecorded(tick, 1, "")
			_, err := w.withdraw(m)
			require.NoError(w, err)
			w.expireReceipts()
			return m
		},
		"that was sent for another name": func(w *world, tick Job) Member {
			m := w.unrecorded(tick, 1, "")
			m.Record.TableName = "another"
			return m
		},
		"whose user has lost a privilege": func(w *world, tick Job) Member {
			m := w.unrecorded(tick, 1, "")
			m.Permit = func(*kv.Tx) error { return fault.New(fault.Denied, "revoked") }
			return m
		},
		"whose label a job has taken": func(w *world, tick Job) Member {
			w.submitAlone(Job{Kind: Import, Database: theName.Database, TableName: theName.Table, Label: "a"})
			return w.unrecorded(tick, 1, "a")
		},
		"whose place has lapsed": func(w *world, tick Job) Member {
			m := w.unrecorded(tick, 1, "")
			m.Place = "gone"
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			tick := w.openTick(Hold{}).Job
			_, err := w.turnOver(tick, nil, lose(w, tick))
			w.refused(err, fault.Conflict)
			require.Equal(t, Pending, w.outcome(tick))
		})
	}
}

func TestAMigrationWaitsForOneTickOnly(t *testing.T) {
	w := newWorld(t)
	tick, sharer := w.openTick(Hold{}).Job, w.share()
	earlier := w.unrecorded(tick, 1, "")
	require.NotNil(t, w.migrate("alter", w.comment("changed")))
	require.Equal(t, []bool{false, true}, []bool{w.board(tick, earlier).Waits, w.board(tick, w.unrecorded(tick, 2, "")).Waits})
	done, err := w.turnOver(tick, nil, earlier)
	require.NoError(t, err)
	require.Zero(t, done.Next.ID)
	require.NotNil(t, w.openTick(Hold{}).Blocker)

	_, err = w.turnOver(w.openTick(sharer).Job, nil, Member{Hold: sharer}) // for which the migration waits
	require.NoError(t, err)
	require.Nil(t, w.migrate("alter", w.comment("changed")))
}
