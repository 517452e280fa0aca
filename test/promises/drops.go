package promises

import (
	"slices"
	"time"
)

// Drops is the record of a round in which a pipeline loads files into a table whose key would let them in twice.
type Drops struct {
	Files map[int]Drop
	// Stocks are reads of the table. The last came after the pipeline had settled.
	Stocks   []Stock
	Listings []Listing
	Others   []Request
}

// Drop is a file, which did not exist before Written.
type Drop struct {
	Tally
	Written time.Time
	Bad     bool
}

// Stock is a snapshot of each file's rows.
type Stock struct {
	Request
	Files map[int]Tally
}

// Listing has the states that the pipeline gave its files.
type Listing struct {
	Request
	States map[int]string
}

// Requests implements Record.
func (d *Drops) Requests() []Request {
	all := slices.Clone(d.Others)
	for _, stock := range d.Stocks {
		all = append(all, stock.Request)
	}
	for _, listing := range d.Listings {
		all = append(all, listing.Request)
	}
	return all
}

// Judge implements Record.
func (d *Drops) Judge() []Finding {
	var found findings
	for _, request := range d.Requests() {
		found.judgeAlone(request)
	}
	stocks := slices.DeleteFunc(slices.Clone(d.Stocks), func(s Stock) bool { return s.Outcome != Done })
	for _, stock := range stocks {
		for id, tally := range stock.Files {
			if file := d.Files[id]; file.Bad || file.Tally != tally || file.Written.After(stock.Back) {
				found.add(Partial, "%v of the file %d, which is %+v, in %s", tally, id, file, stock.Request)
			}
		}
	}
	for id, file := range d.Files {
		d.judgeFile(id, stocks, &found)
		if last := d.Stocks[len(d.Stocks)-1]; last.Outcome == Done && !file.Bad && last.Files[id].Rows == 0 {
			found.add(Impossible, "the file %d is missing at the end, in %s", id, last.Request)
		}
	}
	return found
}

// judgeFile takes a file for a meter that rises once, when it is loaded.
func (d *Drops) judgeFile(id int, stocks []Stock, found *findings) {
	var readings []Reading
	for _, stock := range stocks {
		readings = append(readings, Reading{Request: stock.Request, Value: min(stock.Files[id].Rows, 1)})
	}
	for _, listing := range d.Listings {
		switch state := listing.States[id]; {
		case state == "loaded":
			readings = append(readings, Reading{Request: listing.Request, Value: 1})
		case state == "waiting":
			readings = append(readings, Reading{Request: listing.Request})
		case state != "" && !d.Files[id].Bad:
			found.add(Unexpected, "the sound file %d is %s in %s", id, state, listing.Request)
		}
	}
	forEachLater(readings, readings, func(reading, highest Reading) {
		if reading.Value < highest.Value {
			found.add(Stale, "the file %d is not loaded in %s, after %s", id, reading.Request, highest.Request)
		}
	})
}
