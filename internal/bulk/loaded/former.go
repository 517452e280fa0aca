package loaded

import (
	"context"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/txn"
)

// Releases before 0.6 packed each job's digests into a few values, and the catalog mapped the job's listing to it
// once it was published. The table's first job under this release converts those records to marks.

const (
	kindFormerHead = 'h' // + the last URL + 0 + version
	kindFormerPart = 'p' // + version + number

	// formerCopyPrefix begins the listing of a copy.
	formerCopyPrefix = "copy-"
)

// formerRecord is the head of such a record.
type formerRecord struct {
	Job         uint64
	Version     mvcc.Timestamp
	Listing     string
	First, Last []byte
	Parts       int
	FirstPart   int
	Origins     []any
	Rows        *txn.Span
	// Displaced is the job that had last published the same listing.
	Displaced uint64

	published bool
}

// formerDigests returns those under which an earlier release may have recorded a file of a listing.
func formerDigests(o source.Object, listing string) []Digest {
	digests := []Digest{byVersion(o, "")}
	if o.Sum != 0 {
		digests = append(digests, byVersion(o, fmt.Sprint(" sum ", o.Sum)))
	}
	if listing != "" {
		digests = append(digests, byListing(listing))
	}
	return digests
}

func byListing(listing string) Digest { return xxh3.HashString128("listing " + listing).Bytes() }

// convertFormer reports whether the history has digests of an earlier release. Several jobs may run it at once.
func (h History) convertFormer(ctx context.Context) (converted bool, err error) {
	err = h.view(ctx, func(r *reader) error {
		done, records, err := h.formerRecords(ctx, r)
		converted = done || len(records) > 0
		if err != nil || len(records) == 0 {
			return err
		}
		// A job that is still running keeps its marks, since a copy with a draft does not inherit again.
		err = h.write(ctx, 0, func(add func(Digest, mark) error) error {
			return r.eachFormerDigest(ctx, records, func(f formerRecord, d Digest) error {
				if strings.HasPrefix(f.Listing, formerCopyPrefix) {
					return add(d, mark{Job: f.Job, Origin: f.Job})
				}
				return add(d, mark{Job: f.Job})
			})
		})
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(records, digestsAtOnce) {
			if err := h.update(ctx, func(r *reader) error { return r.putPublished(batch) }); err != nil {
				return err
			}
		}
		return h.update(ctx, func(r *reader) error { return r.put(r.key(0, kindConverted), true) })
	})
	return converted, err
}

func (r *reader) putPublished(records []formerRecord) error {
	for _, f := range records {
		if !f.published {
			continue
		}
		if err := r.put(r.jobKey(f.Job), record{Version: f.Version, Published: true, Keys: f.Rows}); err != nil {
			return err
		}
	}
	return nil
}

// formerRecords reports whether some have been converted, and returns those that are yet to be.
func (h History) formerRecords(ctx context.Context, r *reader) (converted bool, records []formerRecord, err error) {
	_, converted, err = r.tx.Get(ctx, r.key(0, kindConverted))
	if err != nil || converted || r.table.LastImport != 0 {
		return converted, nil, err
	}
	err = scan(ctx, r, r.rangeOf(0, kindFormerHead, nil), func(_ []byte, f formerRecord) error {
		f.First, f.Last, f.Origins = nil, nil, nil // they are of no use here, and may be long
		records = append(records, f)
		return nil
	})
	if err != nil || r.table.LastLoad == 0 {
		return false, records, err
	}
	listings, err := h.Catalog.ListingsAt(ctx, r.tx.Snapshot(r.table).At, h.Table)
	return false, withPublication(records, listings), err
}

// withPublication says which records were published, given the last job that published each listing.
// It adds a record with no parts for each job before 0.4, which left only its listing.
func withPublication(records []formerRecord, listings map[string]uint64) []formerRecord {
	publishers, recorded := map[uint64]string{}, map[uint64]bool{}
	for listing, job := range listings {
		publishers[job] = listing
	}
	for _, f := range records {
		recorded[f.Job] = true
		if f.Displaced != 0 {
			publishers[f.Displaced] = f.Listing
		}
		if f.Job < listings[f.Listing] && f.Rows != nil { // 0.4 named no displaced job. If this one failed, its keys are empty.
			publishers[f.Job] = f.Listing
		}
	}
	for i, f := range records {
		_, records[i].published = publishers[f.Job]
	}
	for job, listing := range publishers {
		if !recorded[job] && !strings.HasPrefix(listing, formerCopyPrefix) {
			records = append(records, formerRecord{Job: job, Listing: listing, published: true})
		}
	}
	return records
}

func (r *reader) eachFormerDigest(ctx context.Context, records []formerRecord, visit func(formerRecord, Digest) error) error {
	for _, f := range records {
		if f.Parts == 0 {
			if err := visit(f, byListing(f.Listing)); err != nil {
				return err
			}
		}
		for part := f.FirstPart; part < f.FirstPart+f.Parts; part++ {
			key := appendVersion(r.key(int(f.Job)+part, kindFormerPart), f.Version)
			digests, _, err := r.tx.Get(ctx, binary.BigEndian.AppendUint32(key, uint32(part)))
			if err != nil {
				return err
			}
			for d := range slices.Chunk(digests, len(Digest{})) {
				if err := visit(f, Digest(d)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// WithoutFolders is the file of a LOAD DATA as 0.6 named it.
func WithoutFolders(o source.Object) source.Object {
	o.URL = source.LocalScheme + path.Base(o.URL)
	return o
}

// LoadedWithoutFolders is Loaded for such a file, and only for the loads of 0.6. Their marks are never OfRows.
func (h History) LoadedWithoutFolders(ctx context.Context, o source.Object) (bool, error) {
	digests := [][]Digest{byName(WithoutFolders(o)), {byBytesWith(o, "")}}
	marks, err := h.lookUp(ctx, len(digests), func(i int) []Digest { return digests[i] })
	return slices.ContainsFunc(marks[0], func(named mark) bool {
		isFormer := func(m mark) bool { return m.Job == named.Job && m.Origin == named.Origin && !m.OfRows }
		return !named.Lost && named.Filter == 0 && slices.ContainsFunc(marks[1], isFormer)
	}), err
}
