package loaded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/bulk/source"
)

// Releases before 0.6 knew a local file by its name and time, so their records of it end with a touch.

// byRenewal says that the marks under a local file's stamp are under its bytes too.
func byRenewal(o source.Object) Digest {
	return namelessDigest(fmt.Sprint("renewed ", o.URL, "\x00", o.Version, o.Stamp), o.Size)
}

// Renew records by their bytes the loaded files that the history may know only by name and time.
// Describe gives those files their sums and heads.
func (h History) Renew(ctx context.Context, files []source.Object, describe func([]source.Object) (Input, error)) error {
	if converted, err := h.convertFormer(ctx); errors.Is(err, errTableIsGone) {
		return nil
	} else if err != nil || !converted {
		return err
	}
	renewed, err := h.lookUp(ctx, len(files), func(i int) []Digest { return []Digest{byRenewal(files[i])} })
	if err != nil {
		return err
	}
	var rest []source.Object
	for i, file := range files {
		if len(renewed[i]) == 0 {
			rest = append(rest, file)
		}
	}
	if len(rest) == 0 {
		return nil
	}
	in, err := describe(rest)
	if err != nil {
		return err
	}
	loads, err := h.lookUp(ctx, len(rest), func(i int) []Digest { return append(formerDigests(in.Files[i], ""), byName(in.Files[i])...) })
	if err != nil {
		return err
	}
	markUnder := func(digestsOf func(source.Object) []Digest) error {
		return h.write(ctx, 0, func(add func(Digest, mark) error) (err error) {
			for i, marks := range loads {
				for _, d := range digestsOf(in.Files[i]) {
					for _, m := range marks {
						err = cmp.Or(err, add(d, m))
					}
				}
			}
			return err
		})
	}
	if err := markUnder(in.digestsOf); err != nil {
		return err
	}
	return markUnder(func(o source.Object) []Digest { return []Digest{byRenewal(o)} })
}

// findTouched returns, by the URL of a local file with no mark, a job of an earlier release that may have loaded it
// with another time. Its record has the first and the last of its files' names.
func (h History) findTouched(ctx context.Context, found Found) (touched map[string]uint64, _ error) {
	var urls []string
	for i, file := range found.Files {
		if file.NeedsSum() && len(found.marks[i]) == 0 {
			urls = append(urls, file.URL)
		}
	}
	if slices.Sort(urls); len(urls) == 0 || compat.Active() < 6 { // until then nothing could settle the doubt
		return nil, nil
	}
	err := h.view(ctx, func(r *reader) error {
		touched = map[string]uint64{}
		if declared, err := r.isDeclared(ctx); declared || err != nil {
			return err
		}
		return scan(ctx, r, r.rangeOf(0, kindFormerHead, []byte(urls[0])), func(_ []byte, f formerRecord) error {
			load := []mark{{Job: f.Job}}
			err := r.readRecords(ctx, load)
			first, _ := slices.BinarySearch(urls, string(f.First))
			for i := first; i < len(urls) && urls[i] <= string(f.Last) && r.counts(load[0]); i++ {
				touched[urls[i]] = f.Job
			}
			return err
		})
	})
	return touched, err
}

// isDeclared reports whether mark_loaded has said which files the table holds. Any other then passes for new.
func (r *reader) isDeclared(ctx context.Context) (bool, error) {
	jobs, err := r.jobsListed(ctx, kindDeclared)
	return slices.ContainsFunc(jobs, r.counts), err
}
