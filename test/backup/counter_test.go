package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACounterThatIsUsedUpStaysSo(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO t VALUES (18446744073709551615)", "DELETE FROM t",
		"BACKUP TABLE $db.t TO 'file://$db/b'", "RESTORE TABLE $db.t AS $db.back FROM 'file://$db/b'", "ALTER TABLE t FORCE")
	c.refuses("INSERT INTO back VALUES ()", "used up")
	c.refuses("INSERT INTO t VALUES ()", "used up")
	require.Contains(t, c.lines("SHOW CREATE TABLE t")[0], "AUTO_INCREMENT=18446744073709551615")
}
