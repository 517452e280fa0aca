package pipeline

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"
)

// Files have one order, which is that of their Places. A listing meets names in another, and several listings race.
// So all that the polls find until each has caught up makes one round, within which files count by their times.
// Where order matters, none is sent before its round has ended.

// Place is a file's among those of its pipeline. Their URLs settle a tie.
type Place struct {
	_ struct{} `cbor:",toarray"`
	// Round counts from 1. Time is in Unix nanoseconds.
	Round, Time int64
}

const placeLen = 16

func (p Place) appendTo(name []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(name, uint64(p.Round)), uint64(p.Time))
}

// enqueue gives a waiting file its Slot, and a Place unless it has kept one.
func (s *sheet) enqueue(f *File) {
	if f.Place.Round == 0 {
		now := time.Now().UnixNano()
		if f.Place = (Place{Round: s.Rounds + 1, Time: max(f.Object.Modified, 0)}); f.Forced {
			f.Place.Time = now
		}
		s.RoundBegan = cmp.Or(s.RoundBegan, now)
	}
	if s.Ordered {
		f.Slot = f.Place.appendTo([]byte{kindSlot, byte(freshLane)})
	} else {
		f.Slot = s.slotFor(*f)
	}
}

// endRound does nothing while a poll that had begun by the round's first file may still find earlier ones.
func (s *sender) endRound(sh *sheet) {
	isBehind := func(p *poller) bool { return !p.hasCaughtUp(time.Unix(0, sh.RoundBegan)) }
	if sh.RoundBegan != 0 && !slices.ContainsFunc(s.pollers, isBehind) {
		sh.Rounds, sh.RoundBegan = sh.Rounds+1, 0
	}
}

// lineUp brings into the line the files that began to wait under a definition for which order did not matter.
func (o *owner) lineUp(ctx context.Context) (err error) {
	for more := o.ordered; more && err == nil; {
		err = o.update(ctx, func(s *sheet) error {
			var urls []string
			err := scan(ctx, s, slot(freshLane, s.Rounds+2), slot(lanes, 0), func(name []byte, _ int64) bool {
				urls = append(urls, string(name[slotLen:]))
				return len(urls) < filesAtOnce
			})
			if more = len(urls) == filesAtOnce; err != nil {
				return err
			}
			return s.edit(ctx, urls, func(_ int, f *File) { f.Slot = nil })
		})
	}
	return err
}
