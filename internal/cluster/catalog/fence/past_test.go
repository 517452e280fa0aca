package fence

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// present is a timestamp that sees every write so far.
func (w *world) present() mvcc.Timestamp { return mvcc.At(w.state().Revision, 1) }

// expire raises the safe points, and trims the log as the elected meta does.
func (w *world) expire(limit mvcc.Timestamp) {
	w.advanceTo(limit)
	w.must(func(tx *kv.Tx) error {
		for _, entry := range past.Expired(tx) {
			ForgetPast(tx, entry)
		}
		return nil
	})
}

// oldestIsNow raises the safe points to the present, as if no job held them, and returns the catalog's Oldest.
func (w *world) oldestIsNow() past.Oldest {
	for range 2 { // the first begins the log
		limits := past.Limits{Floor: w.present(), Tables: w.present()}
		w.must(func(tx *kv.Tx) error { past.Advance(tx, limits, new(placement.Map), nil); return nil })
	}
	oldest, err := past.ReadOldest(w.Context(), w.store, past.Oldest{})
	require.NoError(w, err)
	return oldest
}

func (w *world) tryMigrate(m Migration) error {
	ticket := Request{Turn: Turn(w.token())}
	return w.apply(func(tx *kv.Tx) error {
		_, err := Migrate(tx, ticket, m, nil)
		return err
	})
}

// The model is etcd's own history, which the memory store never compacts.
func TestTheLogOfThePastAgreesWithTheCatalogsHistory(t *testing.T) {
	w, random := newWorld(t), rand.New(rand.NewPCG(39, 1))
	w.advanceTo(0)
	var (
		oldest    past.Oldest
		times     []mvcc.Timestamp
		dead      = map[schema.TableID]bool{}
		undropped int
	)
	viewAt := func(at mvcc.Timestamp) *tables.View {
		view, err := tables.ReadView(t.Context(), w.store, max(at.Revision(), 1), new(tables.View))
		require.NoError(t, err)
		return view
	}
	for step := range 150 {
		_, exists := w.view().Table(theName.Database, theName.Table)
		switch choice := random.IntN(8); {
		case !exists && choice < 6:
			if w.tryMigrate(Undrop(theName, theName)) == nil {
				undropped++
			}
		case !exists:
			w.create("t")
		case choice < 3:
			hold := w.submit(Import)
			w.claim(hold)
			times = append(times, w.present())
			require.NoError(t, w.publish(hold, Publication{}))
			w.settle(hold)
		case choice < 5:
			require.NoError(t, w.tryMigrate(w.comment(fmt.Sprint(step))))
		case choice < 6:
			require.NoError(t, w.tryMigrate(Truncate(theName)))
		default:
			require.NoError(t, w.tryMigrate(DropTables([]order.Name{theName}, tables.NoSuchTable)))
		}
		times = append(times, w.present())
		if random.IntN(3) == 0 {
			w.expire(times[max(len(times)-1-random.IntN(8), 0)])
		}

		var err error
		oldest, err = past.ReadOldest(t.Context(), w.store, oldest)
		require.NoError(t, err)
		for id := max(w.view().LastID(), 3) - 2; id <= w.view().LastID()+1; id++ {
			readable := false
			for _, at := range times[max(len(times)-12, 0):] {
				want, _ := viewAt(at).TableByID(id)
				var got *schema.Table
				err := w.apply(func(tx *kv.Tx) (err error) { got, err = past.TableAt(tx, id, at); return err })
				if at < oldest.Of(id) {
					w.refused(err, fault.TooOld)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, want == nil, got == nil)
				if want != nil {
					readable = true
					require.Equal(t, []any{want.Generation, want.LastLoad, want.Comment}, []any{got.Generation, got.LastLoad, got.Comment})
				}
			}
			require.False(t, readable && (dead[id] || oldest.Dead(id, schema.PrimaryID)), "a table was given up too soon")
			dead[id] = oldest.Dead(id, schema.PrimaryID)
			then, _ := viewAt(oldest.Of(id)).TableByID(id)
			if now, found := w.view().TableByID(id); found && now.LastLoad != 0 {
				require.Equal(t, then != nil && then.LastLoad == now.LastLoad, oldest.SeenByAll(id, now.LastLoad))
			}
		}
	}
	require.Greater(t, undropped, 5)
	require.True(t, dead[w.id])
	w.expire(w.present())
	require.Empty(t, get(w, func(tx *kv.Tx) []kv.Entry { return tx.Peek(tables.LogPrefix) }))
}

func TestUndropIsRefusedOnceTheRowsMayBeGone(t *testing.T) {
	for name, end := range map[string]func(*world){
		"by age":    func(w *world) { w.advanceTo(w.present()) },
		"by a loss": func(w *world) { w.mustOnce(func(tx *kv.Tx) error { return AcceptLoss(tx, nil, nil, nil, now) }) },
	} {
		t.Run(name, func(t *testing.T) {
			w, before := newWorld(t), order.Name{Database: "db", Table: "before"}
			require.NoError(t, w.tryMigrate(Truncate(theName)))
			w.refused(w.tryMigrate(Undrop(theName, theName)), fault.Exists)
			w.refused(w.tryMigrate(Undrop(before, before)), fault.NotFound)
			end(w)
			w.refused(w.tryMigrate(Undrop(theName, before)), fault.TooOld)
		})
	}
}
