package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/filecmd"
	"depotledger.example/depot/internal/cli/records"
	"depotledger.example/depot/internal/cli/terminal"
)

// commands is the grammar of the command line. Each command has a file of its own.
type commands struct {
	Demo    demoCmd    `cmd:"" group:"Running" help:"Start a local cluster with sample records and traffic."`
	Cluster clusterCmd `cmd:"" group:"Running" help:"Found a cluster, or rotate its keys."`
	Serve   serveCmd   `cmd:"" group:"Running" help:"Run one member."`
	Edge    edgeCmd    `cmd:"" group:"Running" help:"Add, run and list small sites that hold part of the records."`

	Get       records.GetCmd       `cmd:"" group:"Records" help:"Show a key's values, or its document."`
	Read      records.ReadCmd      `cmd:"" group:"Records" help:"Show several keys at one moment."`
	Put       records.PutCmd       `cmd:"" group:"Records" help:"Save a value."`
	Patch     records.PatchCmd     `cmd:"" group:"Records" help:"Change some fields of a document."`
	Delete    records.DeleteCmd    `cmd:"" group:"Records" help:"Delete a key's value, or its document."`
	Batch     records.BatchCmd     `cmd:"" group:"Records" help:"Make several writes as one, on conditions."`
	Scan      records.ScanCmd      `cmd:"" group:"Records" help:"List keys, and their values or documents."`
	Query     records.QueryCmd     `cmd:"" group:"Records" help:"Find, count or add up documents by what is in them."`
	Index     records.IndexCmd     `cmd:"" group:"Records" help:"Create, list and delete indexes."`
	Schema    records.SchemaCmd    `cmd:"" group:"Records" help:"Set, list and delete the schemas of documents."`
	File      filecmd.FileCmd      `cmd:"" group:"Records" help:"Save, download, list and back up files."`
	Seal      records.SealCmd      `cmd:"" group:"Records" help:"Sign a document, so that it stays as it is."`
	Seals     records.SealsCmd     `cmd:"" group:"Records" help:"Show what was signed, and any amendment."`
	Watch     records.WatchCmd     `cmd:"" group:"Records" help:"Print changes as they arrive."`
	Changes   records.ChangesCmd   `cmd:"" group:"Records" help:"Print every edit, with who made it."`
	History   records.HistoryCmd   `cmd:"" group:"Records" help:"Print a record's past edits, and what each changed."`
	Undo      records.UndoCmd      `cmd:"" group:"Records" help:"Take back one author's edits, and keep everybody else's."`
	Erase     records.EraseCmd     `cmd:"" group:"Records" help:"Take a key or a prefix off every disk, and say where it may remain."`
	Expiry    records.ExpiryCmd    `cmd:"" group:"Records" help:"Delete documents once the time in a field has passed."`
	Archive   records.ArchiveCmd   `cmd:"" group:"Records" help:"Choose the members that keep history."`
	Conflicts records.ConflictsCmd `cmd:"" group:"Records" help:"List keys that have siblings or conflicting fields."`
	Resolve   records.ResolveCmd   `cmd:"" group:"Records" help:"Settle a key's siblings, or a document's conflicts."`
	Import    records.ImportCmd    `cmd:"" group:"Records" help:"Load records from JSON or CSV."`
	Export    records.ExportCmd    `cmd:"" group:"Records" help:"Write records as JSON lines or CSV."`
	Mirror    mirrorCmd            `cmd:"" group:"Records" help:"Keep a PostgreSQL table of documents up to date."`

	Status  statusCmd          `cmd:"" group:"Operating" help:"Show how a member is doing."`
	Verify  verifyCmd          `cmd:"" group:"Operating" help:"Compare the contents of two replicas."`
	Scrub   scrubCmd           `cmd:"" group:"Operating" help:"Have a member check all that it has stored."`
	Damage  damageCmd          `cmd:"" group:"Operating" help:"List damaged keys, or give them up."`
	Salvage salvageCmd         `cmd:"" group:"Operating" help:"Enter what a data folder that was set aside has, and the cluster lacks."`
	Member  memberCmd          `cmd:"" group:"Operating" help:"List, add, move, remove and renew members."`
	Token   tokenCmd           `cmd:"" group:"Operating" help:"Create, list and revoke tokens."`
	Role    roleCmd            `cmd:"" group:"Operating" help:"Declare, list and delete roles."`
	Issuer  issuerCmd          `cmd:"" group:"Operating" help:"Accept a sign-on provider, and shut people out."`
	Keepers filecmd.KeepersCmd `cmd:"" group:"Operating" help:"Say which members keep the bytes of files."`
	Backup  backupCmd          `cmd:"" group:"Operating" help:"Copy a running member's replica to a file."`
	Restore restoreCmd         `cmd:"" group:"Operating" help:"Rebuild a stopped member's data from a backup."`
	Migrate migrateCmd         `cmd:"" group:"Operating" help:"Convert a member's data from release 1.x, or check that it can be."`

	Version    versionCmd    `cmd:"" help:"Print the version."`
	Completion completionCmd `cmd:"" help:"Print a shell's completion script."`
}

// earlyExit unwinds the parser once it has printed help or completions.
type earlyExit int

// run carries out one command line and returns its exit code.
func run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) (code int) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case earlyExit:
			code = int(cause)
		default:
			panic(cause)
		}
	}()
	parser := kong.Must(&commands{},
		kong.Name("depot"),
		kong.Description("Depot Ledger: a replicated key-value store that never loses a concurrent edit.\n\nNew here? Run: depot demo"),
		kong.Writers(stdout, stderr),
		kong.Exit(func(code int) { panic(earlyExit(code)) }),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, WrapUpperBound: 110}),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
		kong.KindMapper(reflect.Int, kong.MapperFunc(decodeInt)),
		kong.KindMapper(reflect.Uint, kong.MapperFunc(decodeInt)),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	completeIfAsked(parser)
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		return exit.Report(stderr, usageFailure(err))
	}
	if err := checkSettings(parser.Model); err != nil {
		return exit.Report(stderr, err)
	}
	if err := cmp.Or(checkRepeats(command), checkEmpty(command)); err != nil {
		return exit.Report(stderr, err)
	}
	out := &terminal.Output{To: stdout}
	err = command.Run(&terminal.Terminal{In: stdin, Out: out, Err: stderr})
	return exit.Report(stderr, cmp.Or(err, out.Failure()))
}

func usageFailure(err error) error {
	help := "depot --help"
	if parse, ok := errors.AsType[*kong.ParseError](err); ok && parse.Context != nil && parse.Context.Selected() != nil {
		help = parse.Context.Selected().FullPath() + " --help"
	}
	return &exit.Failure{Err: err, Code: exit.Usage, Try: help}
}
