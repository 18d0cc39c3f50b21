package clients_test

import "testing"

func TestJavaScriptSealsADocument(t *testing.T) {
	t.Parallel()
	project, s := installPackage(t), newStage(t)
	run(t, ".", "cp", "testdata/seals.mjs", project)
	run(t, project, "node", "seals.mjs", s.york.URL, s.Token)
}

func TestPythonSealsADocument(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	s := newStage(t)
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/seals.py", s.york.URL, s.Token)
}
