package seed

import (
	"io/fs"
	"os"
	"path/filepath"
)

// linkFrom is the size from which a table is not worth copying.
const linkFrom = 1 << 20

// Share gives a founder's data folder what Write has put in another's. Tables are
// never changed, so the two share the large ones by hard links.
func Share(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		if _, err := os.Stat(target); err == nil {
			return nil // founding made it
		}
		info, err := entry.Info()
		switch {
		case err != nil:
			return err
		case info.IsDir():
			return os.Mkdir(target, info.Mode().Perm())
		case info.Size() >= linkFrom && filepath.Ext(name) == ".sst":
			return os.Link(source, target)
		}
		content, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		return os.WriteFile(target, content, info.Mode().Perm())
	})
}
