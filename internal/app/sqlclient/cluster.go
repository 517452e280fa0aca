package sqlclient

import (
	"context"
	"database/sql"
	"encoding/json"

	"bulkhead/internal/storage/health"
)

// Status runs SHOW CLUSTER STATUS.
func Status(ctx context.Context, db *sql.DB) (report health.Report, err error) {
	var text []byte
	if err := db.QueryRowContext(ctx, "SHOW CLUSTER STATUS").Scan(&text); err != nil {
		return report, classify(err)
	}
	err = json.Unmarshal(text, &report)
	return report, err
}
