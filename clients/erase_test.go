package clients_test

import "testing"

func TestJavaScriptErases(t *testing.T) {
	t.Parallel()
	project, s := installPackage(t), newStage(t)
	run(t, ".", "cp", "testdata/erase.mjs", project)
	run(t, project, "node", "erase.mjs", s.york.URL, s.Token)
}

func TestPythonErases(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	s := newStage(t)
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/erase.py", s.york.URL, s.Token)
}
