package encode

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
)

// Inspect reads a file only to learn what it holds, and calls pace with the bytes that it has got through. Sought are
// hashes of rows, in rising order.
// The table may have changed since it loaded that file, so one that it could no longer take is sought by its stored bytes.
// mark_loaded may record those only of a plain file that is broken further down, since no import would know it by more.
func Inspect(ctx context.Context, sources *source.Sources, recipe *plan.Recipe, o source.Object, sought []uint32, pace func(bytes int) error) (content.File, error) {
	sources = sources.Under(recipe.Options.Profile)
	dialect, target := recipe.Options.Dialect, recipe.Target()
	dialect.IgnoreUnknownColumns, target.IsRow, target.SamplesAllRows = true, rowTest(recipe), !recipe.GivesKeys(true)
	for i := range target.Columns {
		target.Columns[i].Required = false
	}
	var found []uint32
	if len(sought) > 0 {
		target.SamplesAllRows, target.Sampled = true, func(rows []uint32) {
			for _, row := range rows {
				if _, isSought := slices.BinarySearch(sought, row); isSought && !slices.Contains(found, row) {
					found = append(found, row)
				}
			}
		}
	}
	pieces, err := format.Cut(o, dialect, format.Weight(o, dialect))
	if err != nil {
		return content.File{}, err
	}
	sink := &inspecting{ctx: ctx, reader: format.NewReader(sources, dialect, target), pace: pace}
	_, err = sink.reader.Read(ctx, pieces, sink)
	var file content.File
	failure, isUnreadable := errors.AsType[*format.Error](err)
	if isUnreadable && recipe.Options.MarkLoaded && (failure.Line <= 1 || format.MayBePacked(o.URL)) {
		return file, fault.New(fault.BadInput, "mark_loaded cannot read %s: %s. Give it the columns and options that the file was loaded with", o.URL, failure.Cause)
	} else if isUnreadable {
		opener := sources.NewOpener()
		defer opener.Close()
		file.Rows, file.FromFolders = 1, content.AllFolders
		file.Stored, err = opener.Sum(ctx, o, source.Span{End: o.Size}, func(int) error { return yield.Pause(ctx) })
		return file, err
	}
	file = sink.reader.Contents().Joined()
	file.Rows, file.Found = file.Rows+sink.badRows, found
	return file, err
}

// Keeps reports whether an import would take any row of a file, or fail on one. It calls step as it goes.
func Keeps(ctx context.Context, sources *source.Sources, recipe plan.Recipe, o source.Object, step func()) (bool, error) {
	dialect := recipe.Options.Dialect
	pieces, err := format.Cut(o, dialect, format.Weight(o, dialect))
	if err != nil {
		return false, err
	}
	errKept := errors.New("a row is kept")
	task := plan.Task{Pieces: pieces, Files: make([]uint32, len(pieces))}
	result, err := Read(ctx, sources, &recipe, codec.New(recipe.Table), plan.Assignment{Task: task, FirstID: 1}, func(rows Rows) error {
		if step(); rows.Batch != nil && rows.Len > 0 {
			return errKept
		}
		return nil
	})
	if errors.Is(err, errKept) {
		return true, nil
	}
	return result.Failure != nil, err
}

// inspecting is the format.Sink that keeps nothing.
type inspecting struct {
	ctx     context.Context
	reader  *format.Reader
	pace    func(bytes int) error
	paced   int64
	badRows int64
}

func (s *inspecting) Rows(*format.Batch) error {
	if consumed := s.reader.Consumed(); consumed > s.paced {
		if err := s.pace(int(consumed - s.paced)); err != nil {
			return err
		}
		s.paced = consumed
	}
	return yield.Pause(s.ctx)
}

func (s *inspecting) BadRow(int, int64, string, string) error {
	s.badRows++
	return s.Rows(nil)
}
