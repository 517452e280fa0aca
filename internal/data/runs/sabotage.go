//go:build testhooks

package runs

import (
	"bytes"
	"slices"

	"bulkhead/internal/base/testhook"
)

// mergeLate, under the hook "late-readers", is the merge that this package
// must never be: it opens a further run only when one is used up, and silently
// loses what that run holds below the keys already emitted.
func (s *Sorter) mergeLate(emit emitFunc) (sabotaged bool, err error) {
	if !testhook.On("late-readers") {
		return false, nil
	}
	var open []*runReader
	defer func() {
		for _, r := range open {
			r.close()
		}
	}()
	var last []byte
	for waiting, limit := s.runs, s.fanIn(); len(waiting)+len(open) > 0; {
		for ; len(waiting) > 0 && len(open) < limit; waiting = waiting[1:] {
			r, err := waiting[0].open()
			if err != nil {
				return true, err
			}
			open = append(open, r)
		}
		least := slices.MinFunc(open, func(a, b *runReader) int { return bytes.Compare(a.key, b.key) })
		if bytes.Compare(least.key, last) >= 0 {
			last = append(last[:0], least.key...)
			if err := emit(least.key, least.value); err != nil {
				return true, err
			}
		}
		if err := least.next(); err != nil {
			return true, err
		}
		if least.key == nil {
			least.close()
			open = slices.DeleteFunc(open, func(r *runReader) bool { return r == least })
		}
	}
	return true, nil
}
