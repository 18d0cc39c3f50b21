package clients_test

import "testing"

func TestJavaScriptDeclaresAnExpiry(t *testing.T) {
	t.Parallel()
	project, s := installPackage(t), newStage(t)
	run(t, ".", "cp", "testdata/expiry.mjs", project)
	run(t, project, "node", "expiry.mjs", s.york.URL, s.Token)
}

func TestPythonDeclaresAnExpiry(t *testing.T) {
	t.Parallel()
	need(t, "Python", "python3", "--version")
	s := newStage(t)
	run(t, ".", "env", "PYTHONPATH=python/src", "python3", "-B", "testdata/expiry.py", s.york.URL, s.Token)
}
