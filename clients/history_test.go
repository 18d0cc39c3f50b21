package clients_test

import "testing"

func TestJavaScriptReadsARecordsPast(t *testing.T) {
	t.Parallel()
	project, s := installPackage(t), newStage(t)
	run(t, ".", "cp", "testdata/history.mjs", project)
	run(t, project, "node", "history.mjs", s.york.URL, s.Token)
}

func TestPythonReadsARecordsPast(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	s := newStage(t)
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/history.py", s.york.URL, s.Token)
}
