package corrections

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeleteJobNeedsSelectForItsCondition(t *testing.T) {
	f := newFixture(t, parcels)
	f.exec("CREATE USER sweeper IDENTIFIED BY 'secret'")
	f.exec("GRANT DELETE ON " + f.database + ".t TO sweeper")
	f.db = f.as("sweeper:secret")
	defer f.Hook("delete-as-job").Release()
	require.ErrorContains(t, f.try("DELETE FROM t WHERE id > 0"), "SELECT")
	f.exec("DELETE FROM t")
}
