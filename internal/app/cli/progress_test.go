package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"

	"bulkhead/internal/app/sqlclient"
)

func TestProgressCountsTheRowsThatWereReadDuringTheListing(t *testing.T) {
	for timeline, want := range map[string]string{
		`{"phase":"plan","seconds":2.98},{"phase":"claim","seconds":60},{"phase":"encode","seconds":0.02}`: ", 50M rows/s, 27s left",
		`{"phase":"plan","seconds":0.02}`: "",
	} {
		job := sqlclient.Job{ID: 7, Phase: "encode", Rows: 150e6, Progress: 0.1}
		assert.NoError(t, json.Unmarshal([]byte("["+timeline+"]"), &job.Timeline))
		assert.Equal(t, "job 7 encode, 150,000,000 rows"+want, progressText(job))
	}
}

func TestAnUndoSaysWhatWentAndWhatCameBack(t *testing.T) {
	job := sqlclient.Job{ID: 23, Kind: "undo", State: "succeeded", Rows: 1, ReplacedRows: 1, DeletedRows: 2000}
	assert.Equal(t, "Job 23 undid the earlier job in 0.0 s. It deleted 2,000 rows and brought back 1 row.", summary(job))
}
