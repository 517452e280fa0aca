package goroutines

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// forUsers are the folders of internal/ that evaluate users' expressions or decode their files.
var forUsers = []string{"sql", "bulk", "data", "storage/store"}

// housekeeping has the functions whose goroutines do neither: they watch clocks and members, or look after the store.
var housekeeping = []string{
	"bulk/job.Run", "bulk/stage.Build", "bulk/job.coordinate", "bulk/migrate.linkCommitted", "bulk/stage.RunTasks",
	"bulk/job.watchPulse", "bulk/job.watchDelays", "bulk/job.watchShards", "bulk/loaded.watch", "bulk/worker.Run", "bulk/worker.drop", "sql/admin.follow",
	"storage/store.GetHere", "storage/store.Open", "storage/store.place", "storage/store.resolveLingering", "storage/store.startRewriting",
	"storage/store/remote.findLeader", "storage/store/remote.recheck",
	"bulk/job.HelpersAmong", "bulk/loader.close", "bulk/loader.link", "bulk/schedule.letProceed", "bulk/schedule.tellWithdrawn",
	"storage/store.askInTurn", "storage/store.Status", "bulk/schedule.postpone",
	// These only fetch bytes.
	"bulk/worker.start", "bulk/worker.callAll", "sql/parallel.open",
	// These recover further in, so that they can still fail their job, tick or item.
	"bulk/job.drive", "bulk/worklist.advance",
}

func TestWorkForUsersRecoversOnEveryGoroutine(t *testing.T) {
	root, files, positions := os.DirFS("../.."), map[string]*ast.File{}, token.NewFileSet()
	for _, folder := range forUsers {
		require.NoError(t, fs.WalkDir(root, folder, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
				files[name], err = parser.ParseFile(positions, "../../"+name, nil, parser.SkipObjectResolution)
			}
			return err
		}))
	}
	// Functions go by their folders and names.
	functions, recovers := map[*ast.FuncDecl]string{}, map[string]bool{}
	isRecovery := func(called string) bool { return called == "goroutines.Recover" || called == "goroutines.Try" }
	for name, file := range files {
		for _, imported := range file.Imports {
			assert.NotContains(t, imported.Path.Value, "errgroup", "%s should use goroutines.Group", name)
		}
		for _, declared := range file.Decls {
			if function, ok := declared.(*ast.FuncDecl); ok {
				functions[function] = path.Dir(name)
				if calls(function, isRecovery) {
					recovers[path.Dir(name)+"."+function.Name.Name] = true
				}
			}
		}
	}
	bare := map[string]bool{}
	for function, folder := range functions {
		for node := range ast.Preorder(function) {
			if startsGoroutine(node) && !calls(node, func(called string) bool { return isRecovery(called) || recovers[folder+path.Ext("."+called)] }) {
				bare[folder+"."+function.Name.Name] = true
			}
		}
	}
	require.ElementsMatch(t, housekeeping, slices.Sorted(maps.Keys(bare)), "a panic on one of these goroutines would end the node")
}

// startsGoroutine finds a go statement, wait.Every, or a call of Go with work that has no error, and so is not a Group's.
func startsGoroutine(node ast.Node) bool {
	if call, ok := node.(*ast.CallExpr); ok && len(call.Args) == 1 && strings.HasSuffix(types.ExprString(call.Fun), ".Go") {
		work, isLiteral := call.Args[0].(*ast.FuncLit)
		return isLiteral && work.Type.Results == nil
	}
	if call, ok := node.(*ast.CallExpr); ok {
		return types.ExprString(call.Fun) == "wait.Every"
	}
	_, ok := node.(*ast.GoStmt)
	return ok
}

func calls(tree ast.Node, matches func(called string) bool) bool {
	for node := range ast.Preorder(tree) {
		if call, ok := node.(*ast.CallExpr); ok && matches(types.ExprString(call.Fun)) {
			return true
		}
	}
	return false
}
