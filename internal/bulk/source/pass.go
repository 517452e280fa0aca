package source

import (
	"context"
	"io"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
)

// pass is the one download from end to end by which Ranges checks an object whose checksum has no shares. It serves the
// ranges that come in order. Any other, such as a footer, must have the bytes that the pass finds there.
type pass struct {
	in io.ReadCloser
	// sum is of all that has passed.
	sum    content.Sum
	ahead  []comparison
	missed bool // a range that was read behind it
}

type comparison struct {
	read  *Tap
	found content.Sum
}

// expect takes a range that will have been read by the time that the pass goes on.
func (p *pass) expect(read *Tap) {
	if p != nil {
		p.missed = p.missed || read.span.Start < p.sum.Size
		p.ahead = append(p.ahead, comparison{read: read})
	}
}

// CanPass reports whether Pass can give a range that begins at a place.
func (l *Ranges) CanPass(at int64) bool {
	return l.object.IsCheckedWhole() && (l.pass == nil || at >= l.pass.sum.Size)
}

// Pass fills text from a place in the object, with no request of its own. The noted readers must be done.
func (l *Ranges) Pass(ctx context.Context, text []byte, at int64) error {
	if l.pass == nil {
		in, err := l.sources.Open(ctx, l.object, Span{End: l.object.Size})
		if err != nil {
			return err
		}
		l.pass = &pass{in: in}
		for _, r := range l.reads {
			l.pass.expect(r.Tap)
		}
	}
	const step = 128 << 10
	skipped := pool.Get(step)
	defer pool.Put(skipped)
	for end := at + int64(len(text)); l.pass.sum.Size < end; {
		var next []byte
		if from := l.pass.sum.Size; from < at {
			next = skipped[:min(step, at-from)]
		} else {
			next = text[from-at : min(from+step, end)-at]
		}
		if _, err := io.ReadFull(l.pass.in, next); err != nil {
			return err
		} else if !l.pass.add(next) {
			return Damaged(l.object)
		} else if err := yield.Pause(ctx); err != nil {
			return err
		}
	}
	return nil
}

// add reports false if the next bytes end a range that was read otherwise.
func (p *pass) add(text []byte) (agrees bool) {
	at, agrees := p.sum.Size, true
	_, _ = p.sum.Write(text)
	for i := range p.ahead {
		c := &p.ahead[i]
		span, _ := c.read.Passed()
		if from, to := max(span.Start, at), min(span.End, p.sum.Size); from < to {
			_, _ = c.found.Write(text[from-at : to-at])
		}
	}
	p.ahead = slices.DeleteFunc(p.ahead, func(c comparison) bool {
		span, sum := c.read.Passed()
		isOver := span.End <= p.sum.Size
		agrees = agrees && (!isOver || p.missed || sum == c.found)
		return isOver
	})
	return agrees
}

// finishPass returns the sum of the object. If a range was missed, it begins again, and must then find the same.
func (l *Ranges) finishPass(ctx context.Context) (content.Sum, error) {
	defer l.Close()
	if err := l.Pass(ctx, nil, l.object.Size); err != nil {
		return content.Sum{}, err
	}
	first := l.pass
	if !first.missed {
		return first.sum, nil
	}
	l.Close()
	sum, err := l.finishPass(ctx)
	if err == nil && sum != first.sum {
		err = Damaged(l.object)
	}
	return sum, err
}

// Close ends the pass, if there is one.
func (l *Ranges) Close() {
	if l.pass != nil {
		_ = l.pass.in.Close() // nothing was written
		l.pass = nil
	}
}
