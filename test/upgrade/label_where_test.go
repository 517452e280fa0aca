package upgrade

import "testing"

func TestAnOldLabelDoesNotAttachOverAFileThatAnotherWhereLoaded(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	f.WriteFile("a.csv", []byte("id,note\n11,x\n12,y\n"))
	other := "IMPORT INTO t FROM '" + f.WriteFile("b.csv", []byte("id,note\n21,x\n22,y\n")) + "' WHERE note = 'x'"
	listed := "IMPORT INTO t FROM '" + f.WriteFile("list.txt", []byte("a.csv")) + "' WHERE note = 'y' WITH manifest"
	plain, skipping := listed+", label = 'plain'", listed+", skip_loaded, label = 'skipping'"
	f.run("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", other, plain, skipping)
	f.upgrade()

	f.run(plain, skipping)
	f.WriteFile("list.txt", []byte("b.csv"))
	f.isRefused(plain, "has not had")
	f.isRefused(skipping, "has not had")
}
