"""UpdateDoc deletes the undeclared fields of a cleared struct that validates, with no error, if it shadows an embedded field by its tag.

Promise: G55, "fields that T does not declare are kept" (Signal5b is back).

Cause: isStructField in client/diff.go takes the first visible field with that tag, and encoding/json takes the shallowest.

BUG_CONTROL=1 embeds nothing.
"""

from client_rig import *

SOURCE = """package main

import (
"context"
"encoding/json"
"errors"
"fmt"
"os"

"depotledger.example/depot/client"
)

type Brake struct{ Pads int `json:"pads,omitempty"` }

func (b *Brake) UnmarshalJSON(text []byte) error {
type plain Brake
if err := json.Unmarshal(text, (*plain)(b)); err != nil || b.Pads > 0 { return err }
return errors.New("no pads")
}

type Vehicle struct{ RawBrake json.RawMessage `json:"brake,omitempty"` }

type Wagon struct {
Vehicle // embedded
Brake Brake `json:"brake,omitzero"`
}

func main() {
c, _ := client.New(os.Getenv("DEPOT_URL"), client.Options{Token: os.Getenv("DEPOT_TOKEN")})
_, err := client.UpdateDoc(context.Background(), c, "wagon/7", func(w *Wagon) error { w.Brake = Brake{}; return nil })
fmt.Println(err)
}
"""


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        york.patch("wagon/7", {"id": 7, "brake": {"pads": 2, "serial": "B-19"}})
        code, out, err = finish(launch(go_program(c.root, SOURCE.replace("Vehicle // embedded", "") if CONTROL else SOURCE), york.url, c.token), 60)
        if code:
            raise Setup(err)
        doc = york.get("wagon/7", "docs")[1]["doc"]
        return "serial" in doc.get("brake", {}), f"the error was {out}, and the document is {doc}"


run(main)
