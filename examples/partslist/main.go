// Command partslist shows two crews editing one document at once, one of them
// removing a part, with neither edit lost. With depot demo running, and
// DEPOT_URL and DEPOT_TOKEN set as it says:
//
//	go run ./examples/partslist
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"

	"depotledger.example/depot/client"
)

// Wagon is a document. It needs no merging, since its fields and the elements of its set merge by themselves.
type Wagon struct {
	Parts  map[string]bool `json:"parts"`
	Visits client.Counter  `json:"visits"`
}

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	depot, err := client.New(os.Getenv("DEPOT_URL"), client.Options{Token: os.Getenv("DEPOT_TOKEN")})
	if err != nil {
		return err
	}
	key := "example/" + rand.Text()
	visit := func(work func(*Wagon) error) error {
		_, err := client.UpdateDoc(ctx, depot, key, func(w *Wagon) error {
			w.Visits.Add(1)
			return work(w)
		})
		return err
	}

	err = visit(func(w *Wagon) error {
		w.Parts = map[string]bool{"brake pad": true, "hose": true}
		return nil
	})
	if err != nil {
		return err
	}
	// The night crew reads and saves while the day crew has the list open.
	err = visit(func(day *Wagon) error {
		day.Parts["buffer"] = true
		return visit(func(night *Wagon) error {
			delete(night.Parts, "hose")
			return nil
		})
	})
	if err != nil {
		return err
	}
	doc, err := depot.GetDoc(ctx, key)
	if err == nil {
		fmt.Printf("%s, with %d conflicts\n", doc.Doc, len(doc.Conflicts))
	}
	return err
}
