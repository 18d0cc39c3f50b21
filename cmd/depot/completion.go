package main

import (
	"github.com/alecthomas/kong"
	"github.com/posener/complete"
	"github.com/willabides/kongplete"

	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/terminal"
)

// Each script has the shell ask depot itself, so completions never go stale.
var completionScripts = map[string]string{
	"bash": "complete -C depot depot\n",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -C depot depot\n",
	"fish": "complete -c depot -f -a '(env COMP_LINE=(commandline -cp) depot)'\n",
}

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (*completionCmd) Help() string {
	return display.Help("Put one of these in your shell's start-up file.",
		`eval "$(depot completion bash)"`,
		`eval "$(depot completion zsh)"`,
		"depot completion fish | source")
}

func (c *completionCmd) Run(t *terminal.Terminal) error {
	t.Printf("%s", completionScripts[c.Shell])
	return nil
}

// completeIfAsked answers and exits when a shell has set COMP_LINE.
func completeIfAsked(parser *kong.Kong) {
	kongplete.Complete(parser,
		kongplete.WithPredictor("file", complete.PredictFiles("*")),
		kongplete.WithPredictor("dir", complete.PredictDirs("*")))
}
