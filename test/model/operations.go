package model

// operation is one thing that a client does. To add one, write its function, and give it a line below.
//
// The function draws its choices from the client, and sends one step or more. A step has the statement's text,
// its effect on the model, and the errors that it may rightly get. truncate is the shortest example.
// The test then races the operation with every other one under faults, and fails if some pair never overlaps.
type operation struct {
	name string
	play func(*client)
	// migrates says that a batch of new keys may have to wait for it.
	migrates bool
}

var operations = []operation{
	{name: "batch", play: importBatch},
	{name: "burst", play: importBurst},
	{name: "large-import", play: importLarge},
	{name: "on-duplicate-replace", play: importCorrections("replace")},
	{name: "on-duplicate-skip", play: importCorrections("skip")},
	{name: "on-duplicate-update", play: importCorrections("update")},
	{name: "replace-where", play: replaceNight},
	{name: "label", play: importLabelled},
	{name: "skip-loaded", play: importAgain("skip_loaded")},
	{name: "same-files", play: importAgain("")},
	{name: "reload", play: importAgain("reload")},
	{name: "from-table", play: copyTable},
	{name: "load-data", play: loadData},
	{name: "also-into", play: importIntoTwo},
	{name: "pipeline", play: pipeFile},
	{name: "undo", play: undo},
	{name: "cancel", play: cancel},

	{name: "insert", play: insert},
	{name: "upsert", play: upsert},
	{name: "event", play: byEvent},
	{name: "transaction", play: transaction},
	{name: "insert-select", play: insertSelect},
	{name: "temporary-table", play: throughTemporary},
	{name: "delete", play: deleteRows()},
	{name: "slow-delete", play: deleteSlowly},
	{name: "delete-job", play: deleteRows("delete-as-job")},
	{name: "delete-from-query", play: deleteFromQuery},
	{name: "update", play: updateRows()},
	{name: "update-job", play: updateRows("write-as-job")},
	{name: "update-from-query", play: updateFromQuery},
	{name: "update-keys", play: updateKeys},
	{name: "backfill", play: updateRows("write-as-job", "backfill-any-rows"), migrates: true},

	{name: "truncate", play: truncate, migrates: true},
	{name: "undrop", play: truncateAndUndrop, migrates: true},
	{name: "swap", play: swap, migrates: true},
	{name: "unique-index", play: toggleUniqueIndex, migrates: true},
	{name: "column", play: toggleColumn, migrates: true},
	{name: "rewrite", play: rewrite, migrates: true},
	{name: "restore", play: restoreAndSwap, migrates: true},

	{name: "backup", play: backUp},
	{name: "export", play: export},
	{name: "as-of", play: readAsOf},
	{name: "view", play: useView},
	{name: "index-read", play: readByIndex},
	{name: "check-table", play: checkTable},
}
