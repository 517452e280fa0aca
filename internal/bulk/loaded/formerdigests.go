package loaded

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"

	"github.com/zeebo/xxh3"
)

// Releases before 0.8 knew a file by its ETag or a sum of its stored bytes, and by its size and first 64 KiB.
// Those digests cannot be turned into today's, so a table that has some looks for them too.

// namelessEnding tells a digest that names no file. A few others have it by chance.
var namelessEnding = []byte{0, 0, 0}

func namelessDigest(text string, size int64) Digest {
	d := digestOf(text, size)
	copy(d[len(d)-len(namelessEnding):], namelessEnding)
	return d
}

func namesAFile(d Digest) bool { return !bytes.HasSuffix(d[:], namelessEnding) }

// storedBytes is a file's ETag or its Sum. It is empty for one that has not been summed.
func storedBytes(o source.Object) string {
	switch {
	case !o.NeedsSum():
		return o.Version
	case o.IsSummed():
		return strconv.FormatUint(o.Sum, 16)
	}
	return ""
}

// byName returns the digests that recognize a file that has not been read, under its own name.
// The listing, unless empty, names all the files of its import.
func (s State) byName(o source.Object, listing string) []Digest {
	digests := []Digest{byVersion(o)}
	if s.Former && o.NeedsSum() && o.IsSummed() {
		digests = append(digests, digestOf(o.URL+"\x00bytes "+storedBytes(o), o.Size))
	}
	if s.Former && o.NeedsSum() { // releases before 0.6 went by a local file's time
		digests = append(digests, digestOf(o.URL+"\x00"+o.Version, o.Size), digestOf(fmt.Sprint(o.URL, "\x00", o.Version, " sum ", o.Sum), o.Size))
	}
	if s.Former && listing != "" {
		digests = append(digests, byListing(listing))
	}
	return digests
}

// underFolders returns a digest for each spelling that a file's folders may have had.
func underFolders(o source.Object, values string, digest func(values string) Digest) (digests []Digest) {
	for _, spelling := range slices.Compact([]string{values, "", partitionOf(o)}) {
		digests = append(digests, digest(spelling))
	}
	return digests
}

func formerByBytes(o source.Object, values string) []Digest {
	if storedBytes(o) == "" {
		return nil
	}
	return underFolders(o, values, func(values string) Digest { return namelessDigest("bytes "+storedBytes(o)+" "+values, o.Size) })
}

// formerDigests are kept whether or not the table has any such marks, since it may be a stage for one that has.
func (r Read) formerDigests() []Digest {
	o := r.Object
	digests := formerByBytes(o, r.FormerValues)
	for _, values := range r.SetValues {
		digests = append(digests, formerByBytes(o, values)...)
	}
	if r.Head == 0 {
		return digests
	}
	// Two sums differ only if the bytes do. But the same bytes may get another ETag, and an ETag cannot be compared with a sum.
	for _, summed := range []bool{false, true} {
		if summed && o.NeedsSum() && o.IsSummed() {
			continue
		}
		for _, values := range append(slices.Compact([]string{r.FormerValues, ""}), r.SetValues...) {
			digests = append(digests, namelessDigest(fmt.Sprintf("head %x %t %s", r.Head, summed, values), o.Size))
		}
	}
	return digests
}

// formerFiles has, by their digests, the files behind the rows from an earlier release that a copy or an undo brings.
type formerFiles map[Digest][]probe

func (f formerFiles) add(load Load) {
	if !load.Former {
		return
	}
	e := &entry{Load: load}
	for i := range load.Files {
		load.Files[i].eachProbe(e, func(p probe) {
			p.likeness = formerContent // an alias too, since only files with rows will match it
			f[p.digest] = append(f[p.digest], p)
		})
	}
}

// meetLaterLoads looks for such files among those that the table has loaded since. Those have no marks under the
// former digests, which only their Loads list.
func (j *judge) meetLaterLoads(ctx context.Context, files formerFiles) error {
	if len(files) == 0 {
		return nil
	}
	var probes []probe
	var marks [][]mark
	err := j.view(ctx, func(r *reader) error {
		probes, marks = nil, nil
		return scan(ctx, r, r.spreadRangeOf(kindLoad, nil), func(_ []byte, stored storedLoad) error {
			for _, file := range stored.Load.Files {
				for _, digest := range file.Former {
					for _, p := range files[digest] {
						probes, marks = append(probes, p), append(marks, []mark{{By: stored.By, Holding: stored.Load.Holding}})
					}
				}
				if file.Name == (Digest{}) || j.KeysNotice {
					continue
				}
				named := mark{By: stored.By, Holding: stored.Load.Holding, Reused: file.Reused || stored.Load.Holding.Reading != 0}
				for prefix := range prefixesOf(file.URL) {
					for _, p := range files[byFormerPrefix(prefix)] {
						p.likeness = sameName
						probes, marks = append(probes, p), append(marks, []mark{named})
					}
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return j.meet(ctx, probes, marks)
}

// byTable was the digest of a copy's source.
func byTable(t *schema.Table) Digest { return namelessDigest("table", t.Identity()) }

// byFruitlessRead stood, in a copy or a backup, for a file of which a WHERE had kept nothing.
func byFruitlessRead(file Digest) Digest { return namelessDigest("fruitless "+string(file[:]), 0) }

// byListing is all that a job before 0.4 has left. Its Load also has byListingOf, which tells its label so.
func byListing(listing string) Digest { return xxh3.HashString128("listing " + listing).Bytes() }
func byListingOf(job uint64) Digest   { return namelessDigest("listing of job", int64(job)) }

// WithoutFolders is the file of a LOAD DATA as 0.6 named it.
func WithoutFolders(o source.Object) source.Object {
	o.URL = source.LocalScheme + path.Base(o.URL)
	return o
}

// doubtTouched is for local files with no mark, which a release before 0.6 may have loaded with other times.
// Its records have the first and the last of their files' names.
func (j *judge) doubtTouched(ctx context.Context, files []source.Object) error {
	var urls []string
	for _, file := range files {
		if file.NeedsSum() {
			urls = append(urls, file.URL)
		}
	}
	if slices.Sort(urls); len(urls) == 0 {
		return nil
	}
	return j.view(ctx, func(r *reader) error {
		return scan(ctx, r, r.rangeOf(kindFormerHead, []byte(urls[0])), func(_ []byte, head formerHead) error {
			first, _ := slices.BinarySearch(urls, string(head.First))
			if first == len(urls) || urls[first] > string(head.Last) {
				return nil
			}
			err := r.readJobs(ctx, []uint64{head.Job})
			if r.jobs[head.Job].published {
				j.verdict.Unknown = fmt.Sprintf("table %s may already hold %s, since job %d is from before 0.6.0 and recorded no file's bytes: %s",
					r.table.Name, urls[first], head.Job, declareFirst)
			}
			return err
		})
	})
}
