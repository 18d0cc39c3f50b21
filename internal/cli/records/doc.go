// Package records has the commands that depot --help lists under Records: reads, writes, queries, indexes, schemas,
// imports and exports. They reach a member only through the Go client.
//
// A command is a struct whose fields are its flags. The parser calls its Help, Validate and Run methods.
package records
