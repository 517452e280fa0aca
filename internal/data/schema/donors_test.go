package schema

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadedTable(id TableID, name string) *Table {
	return &Table{ID: id, Database: "d", Name: name, LastImport: 1, LastLoad: 1, Columns: []Column{{Name: "id"}}, Indexes: []Index{{Columns: []int{0}}}}
}

func TestARepeatedQueryWritesNothingToTheCatalog(t *testing.T) {
	totals, events := loadedTable(1, "totals"), loadedTable(2, "events")
	totals.Lineage.Donors, _ = totals.withDonors([]Donor{events.asDonor()})
	events.LastLoad++
	_, isNews := totals.withDonors([]Donor{events.asDonor()})
	require.False(t, isNews)

	totals.Name = "events"
	_, isNews = totals.withDonors([]Donor{events.asDonor()})
	require.True(t, isNews, "an heir must take in the later files")
}

func TestOtherDonorsDoNotCrowdOutAPredecessor(t *testing.T) {
	table := loadedTable(1, "t")
	table.Lineage.Donors, _ = table.withDonors([]Donor{loadedTable(2, "t").asDonor()})
	for id := range TableID(3 * maxDonors) {
		table.Lineage.Donors, _ = table.withDonors([]Donor{loadedTable(100+id, "staging").asDonor()})
	}
	require.Len(t, table.Lineage.Donors, 2)
	for id := range TableID(3 * maxDonors) {
		table.Lineage.Donors, _ = table.withDonors([]Donor{loadedTable(200+id, fmt.Sprint("night", id)).asDonor()})
	}
	require.Len(t, table.Lineage.Donors, 1+maxDonors)
	require.Len(t, table.Inheritance(), 1)
}

func TestADonorThatIsCrowdedOutLeavesItsName(t *testing.T) {
	var donors []Donor
	for id := range TableID(5 * maxDonors) {
		donors = append(donors, loadedTable(100+id, fmt.Sprint("night", id)).asDonor())
	}
	table := loadedTable(1, "t").Noting(Note{Donors: donors})
	next := loadedTable(2, "next")
	next = next.Noting(next.NoteOf([]Flow{{From: table}}, 1))
	for id := range donors {
		next.Name = fmt.Sprint("night", id)
		require.Len(t, next.Inheritance(), 1)
	}
	table = table.Noting(Note{Donors: donors})
	require.Same(t, table, table.Noting(Note{Donors: donors}), "a repeated query writes nothing")
}
