package sqlexpr

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestABlobParameterThatIsNoTextStaysBytes(t *testing.T) {
	spelled := func(bytes string) string {
		return sqlparser.String(Parameter(sqltypes.MakeTrusted(sqltypes.Blob, []byte(bytes))))
	}
	require.Contains(t, spelled("\xc3\xa9\xff"), "_binary")
	t.Run("valid UTF-8", func(t *testing.T) {
		knownbug.Open(t, "blob-parameter-that-spells-text-is-cut-as-text", func() error {
			if text := spelled("é"); !strings.Contains(text, "_binary") {
				return fmt.Errorf("a BLOB of two bytes stands for the one character %s", text)
			}
			return nil
		})
	})
}
