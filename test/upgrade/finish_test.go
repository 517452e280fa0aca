package upgrade

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

func TestTheLabelOfALoadDataWithAVariableOutlastsTheFinish(t *testing.T) {
	t.Parallel()
	db := testcluster.Start(t, options(t, "testdata/0592e59.tar.zst")).DB(1)
	heldWorkEnded(t, db)
	db.SetMaxOpenConns(1)
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("1\n2\n") })
	load := "LOAD DATA LOCAL INFILE 'Reader::" + t.Name() + "' INTO TABLE labelled (id) SET night = @night WITH label = 'n1'"
	for _, statement := range []string{
		"CREATE TABLE labelled (id INT, night VARCHAR(9), d JSON)", "SET @night = 'n1'", load, load, "FINISH UPGRADE",
	} {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
	require.Eventually(t, func() bool { // which shows that this node has the new version
		_, err := db.Exec("EXPORT INTO 'file://labelled' FROM TABLE labelled WHERE d BETWEEN 1 AND 2")
		return err == nil
	}, time.Minute, 100*time.Millisecond)

	_, err := db.Exec(load)
	expect(t, db, "SELECT COUNT(*) FROM labelled", 2)
	knownbug.Open(t, "load-data-label-stops-attaching-at-upgrade-finish", func() error { return err })
}
