package encode

import (
	"context"
	"errors"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
)

// Inspect reads a file only to learn what it holds, and calls pace with the bytes that it has got through.
// The table may have changed since it loaded that file, so one that it could no longer take is known by its stored bytes.
func Inspect(ctx context.Context, sources *source.Sources, recipe *plan.Recipe, o source.Object, pace func(bytes int) error) (content.File, error) {
	sources = sources.Under(recipe.Options.Profile)
	dialect, target := recipe.Options.Dialect, recipe.Target()
	dialect.IgnoreUnknownColumns, target.IsRow, target.SamplesAllRows = true, rowTest(recipe), !recipe.GivesKeys(true)
	for i := range target.Columns {
		target.Columns[i].Required = false
	}
	pieces, err := format.Cut(o, dialect, format.Weight(o, dialect))
	if err != nil {
		return content.File{}, err
	}
	sink := &inspecting{ctx: ctx, reader: format.NewReader(sources, dialect, target), pace: pace}
	_, err = sink.reader.Read(ctx, pieces, sink)
	var file content.File
	if _, isUnreadable := errors.AsType[*format.Error](err); isUnreadable {
		opener := sources.NewOpener()
		defer opener.Close()
		file.Rows, file.FromFolders = 1, content.AllFolders
		file.Stored, err = opener.Sum(ctx, o, source.Span{End: o.Size}, func(int) error { return yield.Pause(ctx) })
		return file, err
	}
	file = sink.reader.Contents().Joined()
	file.Rows += sink.badRows
	return file, err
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
