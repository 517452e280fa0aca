package gateway

import (
	"context"
	"hash/crc32"
	"time"
)

// lines are where a node's statements wait after losing a row. Only the first in a line tries
// again, so a hot row has few contenders, and none of them is passed over for long.
type lines []chan struct{}

func newLines() lines {
	l := make(lines, 256)
	for i := range l {
		l[i] = make(chan struct{}, 1)
	}
	return l
}

// place is one statement's place in a line. The zero value is in none.
type place struct {
	line  chan struct{}
	since time.Time
}

// await goes to the back of a row's line, and returns at its front or when ctx ends.
func (p *place) await(ctx context.Context, l lines, row []byte) {
	line := l[crc32.ChecksumIEEE(row)%uint32(len(l))]
	select {
	case line <- struct{}{}:
		p.line, p.since = line, time.Now()
	case <-ctx.Done():
	}
}

func (p *place) leave() {
	if p.line != nil {
		<-p.line
		p.line = nil
	}
}
