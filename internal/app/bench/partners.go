package bench

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
)

// batchLimit is how long a partner goes on sending a batch that is refused.
const batchLimit = 2 * time.Minute

// partners sends a season's batches, and checks each reply.
type partners struct {
	nodes
	extras Extras
	url    string
	// sent has a channel for each batch so far, which is closed once its partner has stopped sending it.
	sent []chan struct{}

	mu sync.Mutex
	// unsettled has the batches that were neither loaded nor refused for their flaw.
	unsettled map[int]bool
}

// next returns nil once the batches have run out.
func (p *partners) next() statement {
	number := len(p.sent)
	if number == p.extras.Batches {
		return nil
	}
	batch, ended := p.extras.batch(number), make(chan struct{})
	p.sent = append(p.sent, ended)
	var sourceEnded chan struct{}
	if batch.Resent > 0 {
		sourceEnded = p.sent[batch.Source]
	}
	return func(ctx context.Context) (refusals int, err error) {
		defer close(ended)
		if sourceEnded != nil {
			<-sourceEnded
		}
		if batch.Resent > 0 && p.isUnsettled(batch.Source) {
			err = fmt.Errorf("batch %d was not sent, since it corrects one that failed", number)
		} else {
			refusals, err = p.insist(ctx, number)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unsettled[number] = err != nil
		return refusals, err
	}
}

func (p *partners) isUnsettled(number int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unsettled[number]
}

// insist sends a batch again whatever may have become of it, which its label makes safe.
func (p *partners) insist(ctx context.Context, number int) (refusals int, err error) {
	return p.repeat(ctx, number, batchLimit, sqlclient.Retryable, func(db *sql.DB) error { return p.send(ctx, db, number) })
}

// send returns nil if the batch was loaded whole, or refused for its flaw.
func (p *partners) send(ctx context.Context, db *sql.DB, number int) error {
	batch, name, onDuplicate := p.extras.batch(number), p.extras.batchName(number), "fail"
	if batch.Resent > 0 && batch.Flaw == shipments.Sound {
		onDuplicate = "replace"
	}
	job, err := importFrom(ctx, db, p.url+"/"+name, name, onDuplicate)
	switch {
	case batch.Flaw == shipments.BadValue && err != nil && strings.Contains(err.Error(), shipments.BadOrigin),
		batch.Flaw == shipments.RepeatedRows && fault.Is(err, fault.Duplicate):
		return nil
	case err != nil:
		return err
	case batch.Flaw != shipments.Sound:
		return fmt.Errorf("%w: %s is a bad file, and was loaded", errWrongAnswer, name)
	case job.Rows != batch.Rows || job.ReplacedRows != batch.Resent:
		return fmt.Errorf("%w: %s has %d rows of which %d replace others, and job %d says %d and %d",
			errWrongAnswer, name, batch.Rows, batch.Resent, job.ID, job.Rows, job.ReplacedRows)
	}
	return nil
}

// settle returns what all batches add to the table. One that failed may have been loaded all the same,
// so it is first sent again.
func (p *partners) settle(ctx context.Context) (shipments.Sums, error) {
	err := p.sendAgain(ctx, func(ctx context.Context, number int) error {
		_, err := p.insist(ctx, number)
		return err
	})
	if err != nil {
		return shipments.Sums{}, err
	}
	return p.extras.sums(ctx, len(p.sent))
}

// sendAgain sends many unsettled batches at once, since an overloaded run leaves thousands, and each waits for a tick.
// A correction follows its source.
func (p *partners) sendAgain(ctx context.Context, send func(ctx context.Context, number int) error) error {
	const atOnce = 100
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(atOnce)
	loaded := map[int]chan struct{}{}
	for number := range p.sent {
		if !p.isUnsettled(number) {
			continue
		}
		batch, done := p.extras.batch(number), make(chan struct{})
		source := loaded[batch.Source]
		loaded[number] = done
		sending.Go(func() error {
			if batch.Resent > 0 && source != nil {
				select {
				case <-source:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			if err := send(ctx, number); err != nil {
				return fmt.Errorf("batch %d: %w", number, err)
			}
			close(done)
			return nil
		})
	}
	return sending.Wait()
}
