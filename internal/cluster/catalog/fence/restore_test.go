package fence

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func (w *world) submitUnclaimed(kind Kind) (hold Hold) {
	token := rand.Text()
	w.must(func(tx *kv.Tx) error {
		job, _, err := SubmitUnclaimed(tx, token, Job{Kind: kind}, time.Time{})
		hold = job.Hold()
		return err
	})
	return hold
}

func (w *world) takeOver(old Hold) (next Hold) {
	w.must(func(tx *kv.Tx) error {
		job, err := Adopt(tx, old, 2)
		next = job.Hold()
		return err
	})
	return next
}

func TestAStagedTableIsFilledOnceAndGoesWithItsRestore(t *testing.T) {
	w := newWorld(t)
	restore := w.submitUnclaimed(Restore)
	stage := func(name string) (staged *schema.Table) {
		definition := w.table()
		definition.Name = name
		w.must(func(tx *kv.Tx) (err error) {
			staged, err = StageTable(tx, restore, definition, 0)
			return err
		})
		return staged
	}
	submitPart := func(staged *schema.Table) (part Job) {
		token := rand.Text()
		w.must(func(tx *kv.Tx) (err error) {
			part, _, err = SubmitPart(tx, restore, token, Job{Kind: Import, Database: staged.Database, TableName: staged.Name}, time.Time{})
			return err
		})
		return part
	}
	filled, unfilled := stage("filled"), stage("unfilled")
	first, second := submitPart(filled), submitPart(unfilled)
	restore = w.takeOver(restore)
	require.Equal(t, filled.ID, stage("filled").ID)
	require.Equal(t, first.ID, submitPart(filled).ID)
	for _, part := range []Job{first, second} {
		w.must(func(tx *kv.Tx) error {
			_, err := ClaimTable(tx, part.Hold(), Claim{Table: part.Table, Generation: part.Generation}, time.Time{})
			return err
		})
	}
	require.NoError(t, w.publish(first.Hold(), Publication{}))
	require.Equal(t, Succeeded, submitPart(filled).State)

	require.NoError(t, w.abort(restore))
	w.refused(w.publish(second.Hold(), Publication{}), fault.Fenced)
	require.Len(t, get(w, tables.List), 1)
	require.Empty(t, get(w, func(tx *kv.Tx) []kv.Entry { return tx.Scan("claim/") }))
}

func TestABackupsEndRemovesThePinsOfAllItsCoordinators(t *testing.T) {
	w := newWorld(t)
	pin := func(hold Hold) {
		w.must(func(tx *kv.Tx) error { return past.AddPin(tx, past.Pin{ID: hold.SnapshotPin(), At: 1, Durable: true}) })
	}
	pins := func(tx *kv.Tx) []kv.Entry { return tx.Scan("pin/") }
	first := w.submitUnclaimed(Backup)
	pin(first)
	require.Len(t, get(w, pins), 1)
	second := w.takeOver(first)
	require.NoError(t, w.abort(second))
	pin(second) // it was on its way
	require.Empty(t, get(w, pins))
}

func TestTheClustersLatestBackupIsNeverSurplus(t *testing.T) {
	w := newWorld(t)
	for range 2 {
		hold := w.submitUnclaimed(Backup)
		w.must(func(tx *kv.Tx) error {
			return Succeed(tx, hold, Progress{}, time.Time{}, func(*kv.Tx) error { return nil })
		})
	}
	surplus := get(w, func(tx *kv.Tx) []Job { return WithoutLatest(tx, Surplus(tx, 0)) })
	require.Len(t, surplus, 1)
	require.EqualValues(t, 1, surplus[0].ID)
}

// restoreAsBack restores a copy of the world's table. Filled is called before that gets its name.
func (w *world) restoreAsBack(t *testing.T, r Restored, filled func()) schema.TableID {
	restore, definition := w.submitUnclaimed(Restore), w.table()
	definition.Name = "back"
	var part Job
	w.must(func(tx *kv.Tx) error {
		_, err := StageTable(tx, restore, definition, 0)
		return err
	})
	name := order.NameOf(definition)
	staged := stagingName(restore.Job, name)
	w.must(func(tx *kv.Tx) (err error) {
		part, _, err = SubmitPart(tx, restore, "part", Job{Kind: Import, Database: staged.Database, TableName: staged.Table}, time.Time{})
		return err
	})
	w.must(func(tx *kv.Tx) error {
		_, err := ClaimTable(tx, part.Hold(), Claim{Table: part.Table, Generation: part.Generation}, time.Time{})
		return err
	})
	require.NoError(t, w.publish(part.Hold(), Publication{}))
	filled()
	r.Tables = []order.Name{name}
	w.must(func(tx *kv.Tx) error {
		return Succeed(tx, restore, Progress{}, time.Time{}, func(tx *kv.Tx) error { return NameRestored(tx, restore.Job, r) })
	})
	return part.Table
}

func TestARestoredTableKeepsTheLossOfItsBackup(t *testing.T) {
	w := newWorld(t)
	lostAt := time.Unix(1000, 0)
	id := w.restoreAsBack(t, Restored{LostAt: map[order.Name]time.Time{{Database: w.table().Database, Table: "back"}: lostAt}}, func() {})
	losses := get(w, evidence.ReadLosses)
	require.True(t, lostAt.Equal(losses.RowsLostAt(id)))
	require.Empty(t, losses.Tables, "this cluster has lost nothing")
	w.mustOnce(func(tx *kv.Tx) error { tables.CarryLoss(tx, id, w.id); return nil })
	require.True(t, lostAt.Equal(get(w, evidence.ReadLosses).RowsLostAt(w.id)), "a rewrite passes it on")
}

func TestEveryViewHasATableUnderItsNameplate(t *testing.T) {
	w := newWorld(t)
	views := []*tables.View{{}}
	// Each earlier view is brought up to date, as on a node that has missed what came between.
	requireIn := func(name order.Name, generation uint64) {
		for _, known := range views {
			view, err := tables.ReadView(t.Context(), w.store, 0, known)
			require.NoError(t, err)
			table, found := view.Table(name.Database, name.Table)
			if require.Equal(t, generation > 0, found); found {
				require.Equal(t, generation, table.Generation)
			}
			views = append(views, view)
		}
	}
	name := order.Name{Database: w.table().Database, Table: "back"}
	var hidden mvcc.Timestamp
	id := w.restoreAsBack(t, Restored{ByNameplate: true}, func() { requireIn(name, 0); hidden = w.present() })
	named := w.present()
	requirePast := func() {
		for at, exists := range map[mvcc.Timestamp]bool{hidden: false, named: true} {
			require.Equal(t, exists, get(w, func(tx *kv.Tx) bool { table, _ := past.TableNamedAt(tx, name, at); return table != nil }))
		}
	}
	requireIn(name, 2)
	requireIn(name, 2)
	requirePast()
	w.mustOnce(func(tx *kv.Tx) error {
		table, _ := tables.Get(tx, id)
		tables.NextGeneration(tx, table, table)
		return nil
	})
	requireIn(name, 3)
	requirePast()
	require.Empty(t, get(w, func(tx *kv.Tx) []kv.Entry { return tx.Scan("s/nameplate/") }))
}
