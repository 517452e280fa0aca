package bench

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
)

func (r *run) verifySums(ctx context.Context) error {
	start := time.Now()
	have, err := TableSums(ctx, r.db)
	if err != nil {
		return fmt.Errorf("sum the table: %w", err)
	}
	r.result.SumSeconds = round(time.Since(start).Seconds())
	if r.traffic != nil {
		live, err := r.traffic.stored(ctx)
		if err != nil {
			return err
		}
		have.Remove(live)
		have.ChargeCents -= min(max(have.ChargeCents-r.want.ChargeCents, 0), r.traffic.unknownCents)
	}
	r.result.Sums = have
	if have.Rows != r.want.Rows || r.result.SumsChecked && have != r.want {
		return fmt.Errorf("the table has %+v, and the files %+v", have, r.want)
	}
	return nil
}

func (r *run) verify(ctx context.Context) error {
	if err := r.verifySums(ctx); err != nil {
		return err
	}
	start := time.Now()
	if result, err := sqlclient.Check(ctx, r.db, "shipments"); err != nil {
		return fmt.Errorf("%w: %v", err, result.Rows)
	}
	r.result.CheckSeconds = round(time.Since(start).Seconds())
	fmt.Fprintf(r.Log, "sums in %.2f s, CHECK TABLE in %.2f s\n", r.result.SumSeconds, r.result.CheckSeconds)

	hasIndex := !r.Corrections && (r.Season == nil || r.Season.Alter+r.Season.Update == "")
	if err := refusesDuplicates(ctx, r.db, hasIndex); err != nil {
		return err
	}
	r.result.DuplicatesRefused = true
	final, err := r.usage(ctx)
	r.result.PeakMemory = final.peakMemory
	return err
}

// TableSums sums the shipments table, which must have rows.
func TableSums(ctx context.Context, db *sql.DB) (sums shipments.Sums, err error) {
	var charge, customers, trackingCRC string
	if err := db.QueryRowContext(ctx, shipments.SelectSums).Scan(&sums.Rows, &charge, &customers, &trackingCRC); err != nil {
		return sums, err
	}
	return shipments.ParseSums(sums.Rows, charge, customers, trackingCRC)
}

// insert is a whole row but for its three unique keys.
const insert = `INSERT INTO shipments (id, tracking_number, invoice_ref, customer_id, origin, destination, status, weight_kg, charge, shipped_at)
VALUES (?, ?, ?, 7, 'NLRTM', 'SGSIN', 'booked', 1.5, 12.50, '2026-06-01 12:00:00')`

func insertedSums(tracking string) shipments.Sums { return shipments.SumsOf([]byte(tracking), 7, 1250) }

// refusesDuplicates inserts rows that each share one unique key with a stored row.
func refusesDuplicates(ctx context.Context, db *sql.DB, invoicesAreUnique bool) error {
	var id int64
	var tracking, invoice string
	if err := db.QueryRowContext(ctx, "SELECT id, tracking_number, invoice_ref FROM shipments ORDER BY id LIMIT 1").Scan(&id, &tracking, &invoice); err != nil {
		return err
	}
	var accepted error
	rows := map[string][]any{"id": {id, "new", "new"}, "tracking_number": {-1, tracking, "new"}}
	if invoicesAreUnique {
		rows["invoice_ref"] = []any{-1, "new", invoice}
	}
	for key, row := range rows {
		if err := sqlclient.Exec(ctx, db, insert, row...); !fault.Is(err, fault.Duplicate) {
			accepted = errors.Join(accepted, fmt.Errorf("a duplicate %s was not refused with 1062", key), err)
		}
	}
	return accepted
}
