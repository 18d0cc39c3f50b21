package files

import (
	"context"
	"strings"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/kv"
)

// These help a member and an edge to be a Ledger.

// VersionsOf fails if any version cannot be read, since the bytes that it names must not be taken for deleted.
func VersionsOf(item kv.Item) (versions []Version, _ error) {
	for v, err := range item.All() {
		if err != nil {
			return nil, err
		}
		ref, err := fileref.Parse(v.Value)
		if err != nil {
			return nil, err
		}
		versions = append(versions, Version{Ref: ref, Dot: v.Dot, Name: v.Name()})
	}
	return versions, nil
}

// WalkPages is Ledger.Walk, by way of a scan.
func WalkPages(
	ctx context.Context, prefix string, scan func(kv.Query) (kv.Page, error), visit func(string, []Version),
) (unread error) {
	const pageKeys = 256
	for q := (kv.Query{Prefix: fileref.Prefix + prefix, Limit: pageKeys, NoContexts: true}); ; {
		page, err := scan(q)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			if versions, err := VersionsOf(item); err != nil {
				unread = err
			} else {
				visit(strings.TrimPrefix(item.Key, fileref.Prefix), versions)
			}
		}
		page.Close()
		if q.After = page.Next; ctx.Err() != nil {
			return ctx.Err()
		} else if q.After == "" {
			return unread
		}
	}
}
