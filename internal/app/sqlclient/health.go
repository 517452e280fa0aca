package sqlclient

import (
	"context"
	"database/sql"
	"encoding/json"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/health"
)

// Status runs SHOW CLUSTER STATUS.
func Status(ctx context.Context, db *sql.DB) (report health.Report, err error) {
	var text []byte
	if err := db.QueryRowContext(ctx, "SHOW CLUSTER STATUS").Scan(&text); err != nil {
		moveOn(db) // for a caller that waits, since this node may be the one that is cut off
		return report, Classify(err)
	}
	err = json.Unmarshal(text, &report)
	return report, err
}

// Check runs CHECK TABLE. It returns the rows, and an error unless the last one says OK.
func Check(ctx context.Context, db *sql.DB, table string) (Result, error) {
	result, err := Repeat(ctx, db, "CHECK TABLE "+QuoteName(table))
	if rows := result.Rows; err == nil && (len(rows) == 0 || rows[len(rows)-1]["Msg_text"] != "OK") {
		err = fault.New(fault.Corrupt, "%s failed its check", table)
	}
	return result, err
}
