// Package shipments makes the data of the demo and the benchmark: a freight
// company's nightly export, as files, with sums to check a load against.
package shipments

import (
	"encoding/csv"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/big"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// CreateIndex is the migration that the demo and the benchmark run.
	CreateIndex = "CREATE UNIQUE INDEX by_invoice ON shipments (invoice_ref)"
	// CreateTrackingIndex completes a table that was made WithoutTrackingIndex.
	CreateTrackingIndex = "CREATE UNIQUE INDEX by_tracking ON shipments (tracking_number)"
	// SelectSums gives the table's count, charge, customers and tracking checksum.
	SelectSums = "SELECT COUNT(*), SUM(charge), SUM(customer_id), SUM(CRC32(tracking_number)) FROM shipments"
)

// Sums identifies a set of rows. The sums of disjoint sets add up, modulo 2^64.
// TrackingCRC first wraps around at about 8.6 billion rows.
type Sums struct {
	Rows        int64  `json:"rows"`
	ChargeCents int64  `json:"charge_cents"`
	Customers   int64  `json:"customer_ids"`
	TrackingCRC uint64 `json:"tracking_crc32"`
}

// Add includes other rows.
func (s *Sums) Add(o Sums) {
	s.Rows += o.Rows
	s.ChargeCents += o.ChargeCents
	s.Customers += o.Customers
	s.TrackingCRC += o.TrackingCRC
}

// Remove leaves out some of the rows.
func (s *Sums) Remove(o Sums) { s.Add(Sums{-o.Rows, -o.ChargeCents, -o.Customers, -o.TrackingCRC}) }

// SumsOf is the sums of one row.
func SumsOf(tracking []byte, customer, chargeCents int64) Sums {
	return Sums{1, chargeCents, customer, uint64(crc32.ChecksumIEEE(tracking))}
}

// ParseSums reads the answer to SelectSums. SQL's sums are exact, so they are wrapped around as Add wraps them.
func ParseSums(rows int64, charge, customers, trackingCRC string) (Sums, error) {
	cents, centsErr := ParseCents(charge)
	ids, idsErr := parseWrapped(customers)
	crc, crcErr := parseWrapped(trackingCRC)
	return Sums{rows, cents, int64(ids), crc}, errors.Join(centsErr, idsErr, crcErr)
}

func parseWrapped(sum string) (uint64, error) {
	exact, ok := new(big.Int).SetString(sum, 10)
	if !ok {
		return 0, fmt.Errorf("%q is not a whole number", sum)
	}
	return exact.And(exact, new(big.Int).SetUint64(math.MaxUint64)).Uint64(), nil
}

// ParseCents reads an amount with two decimals.
func ParseCents(amount string) (int64, error) {
	whole, cents, _ := strings.Cut(amount, ".")
	if len(cents) != 2 {
		return 0, fmt.Errorf("%q is not an amount with two decimals", amount)
	}
	return strconv.ParseInt(whole+cents, 10, 64)
}

// SumFiles reads CSV files with the standard library, so that it shares no fault with the import.
func SumFiles(paths []string) (Sums, error) {
	return SumEach(len(paths), func(i int) (Sums, error) {
		sums, err := sumFile(paths[i])
		if err != nil {
			return sums, fmt.Errorf("%s: %w", paths[i], err)
		}
		return sums, nil
	})
}

func sumFile(path string) (sums Sums, err error) {
	file, err := os.Open(path)
	if err != nil {
		return sums, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.ReuseRecord = true
	names, err := reader.Read()
	if err != nil {
		return sums, err
	}
	tracking, customer, charge := slices.Index(names, "tracking_number"), slices.Index(names, "customer_id"), slices.Index(names, "charge")
	if min(tracking, customer, charge) < 0 {
		return sums, errors.New("the header lacks tracking_number, customer_id or charge")
	}
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return sums, nil
		}
		if err != nil {
			return sums, err
		}
		id, idErr := strconv.ParseInt(fields[customer], 10, 64)
		cents, centsErr := ParseCents(fields[charge])
		if err := errors.Join(idErr, centsErr); err != nil {
			return sums, err
		}
		sums.Add(SumsOf([]byte(fields[tracking]), id, cents))
	}
}

// SumEach calls work for 0 to n-1 on all cores, and adds up the results.
func SumEach(n int, work func(i int) (Sums, error)) (total Sums, err error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error {
			sums, err := work(i)
			mu.Lock()
			defer mu.Unlock()
			total.Add(sums)
			return err
		})
	}
	err = group.Wait()
	return total, err
}
