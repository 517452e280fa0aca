package sqlexpr

import (
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestABlobParameterThatIsNoTextStaysBytes(t *testing.T) {
	spelled := func(bytes string) string {
		return sqlparser.String(Parameter(sqltypes.MakeTrusted(sqltypes.Blob, []byte(bytes))))
	}
	require.Contains(t, spelled("\xc3\xa9\xff"), "_binary")
}
