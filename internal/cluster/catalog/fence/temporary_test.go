package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func TestATemporaryTableThatIsGoneCannotComeBack(t *testing.T) {
	database := schema.TemporaryDatabase("TOKEN", "db")
	for name, end := range map[string]func(*kv.Tx) error{
		"dropped":   func(tx *kv.Tx) error { DropTemporary(tx, database, now); return nil },
		"by a loss": func(tx *kv.Tx) error { return AcceptLoss(tx, nil, nil, nil, now) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			original, _ := w.view().TableByID(w.id)
			definition := original.Clone()
			definition.Database = database
			create := func(tx *kv.Tx) error { _, err := tables.Create(tx, definition); return err }
			w.mustOnce(func(tx *kv.Tx) error {
				tables.PutTemporary(tx, tables.Temporary{Database: database})
				return create(tx)
			})
			require.Len(t, w.view().Tables(database), 1)
			require.Len(t, w.view().AllTables(), 1, "which is what a cluster's backup holds")

			w.mustOnce(end)
			require.Empty(t, w.view().Tables(database))
			require.Equal(t, original.ID, w.view().AllTables()[0].ID)
			w.refused(w.apply(create), fault.NotFound)
		})
	}
}

func TestADropStopsALateCreationOfItsTemporaryTable(t *testing.T) {
	w, database := newWorld(t), schema.TemporaryDatabase("TOKEN", "db")
	w.mustOnce(func(tx *kv.Tx) error { DropTemporary(tx, database, now); return nil })
	require.True(t, get(w, func(tx *kv.Tx) bool { _, found := receipts.Find(tx, database); return found }))
}
