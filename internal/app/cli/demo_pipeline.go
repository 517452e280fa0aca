package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/wait"
)

var demoPartners = []string{"oslo", "bergen", "narvik"}

// pipeline has each partner drop a file, and the first a bad one too. It returns the sums of the good ones.
func (d demo) pipeline(ctx context.Context, night shipments.Night) (all shipments.Sums, _ error) {
	const create = "CREATE PIPELINE partners AS IMPORT INTO shipments FROM 'file://drop/**.csv'"
	fmt.Fprintf(d.out, "   %s\n", create)
	if err := cmp.Or(os.Mkdir(filepath.Join(d.work, "drop"), 0o700), sqlclient.Exec(ctx, d.db, create)); err != nil {
		return all, err
	}
	drop := func(name string, content []byte) error {
		path := filepath.Join(d.work, "drop", name)
		return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600))
	}
	for i, partner := range demoPartners {
		var text bytes.Buffer
		sums, err := night.Batch(1+i, shipments.Partners{MostRows: shipments.SmallestBatch}).Write(&text)
		if err := cmp.Or(err, drop(partner+"/1.csv", text.Bytes())); err != nil {
			return all, err
		}
		all.Add(sums)
	}
	bad := shipments.Shape{}.Header() + "-3,BAD-3,BAD-3,7,NLRTM,SGSIN,booked,heavy,12.50,2026-06-01 12:00:00,\n"
	if err := drop(demoPartners[0]+"/2.csv", []byte(bad)); err != nil {
		return all, err
	}
	return all, d.showFiles(ctx, len(demoPartners)+1)
}

// showFiles waits until the pipeline has dealt with so many.
func (d demo) showFiles(ctx context.Context, want int) error {
	const files = " FROM information_schema.pipeline_files WHERE state <> 'waiting'"
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for done := 0; done < want; wait.Sleep(ctx, 200*time.Millisecond) {
		if err := d.db.QueryRowContext(ctx, "SELECT COUNT(*)"+files).Scan(&done); err != nil {
			return err
		}
	}
	rows, err := d.db.QueryContext(ctx, "SELECT SUBSTRING_INDEX(url, '/', -2), state, COALESCE(error, CONCAT(`rows`, ' rows'))"+files+" ORDER BY url")
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		var name, state, detail string
		if err := rows.Scan(&name, &state, &detail); err != nil {
			return err
		}
		fmt.Fprintf(d.out, "   %-13s %s: %s\n", name, state, detail)
	}
	return rows.Err()
}
