"""UpdateDoc deletes the undeclared fields of a cleared omitzero struct, with no error, if its UnmarshalJSON sets a default.

Promise: G55, "fields that T does not declare are kept". The same happens to a wrapper that notes that it was set.

Cause: differ.diff in client/diff.go asks isStructField only if the type refuses {}. If {} shows as something, it takes a removal.

BUG_CONTROL=1 sets no default.
"""

from client_rig import *

SOURCE = """package main

import (
"context"
"encoding/json"
"fmt"
"os"

"depotledger.example/depot/client"
)

type Brake struct{ Pads int `json:"pads,omitempty"` }

func (b *Brake) UnmarshalJSON(text []byte) error {
type plain Brake
b.Pads = 4
return json.Unmarshal(text, (*plain)(b))
}

type Wagon struct{ Brake Brake `json:"brake,omitzero"` }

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
        code, out, err = finish(launch(go_program(c.root, SOURCE.replace("b.Pads = 4", "") if CONTROL else SOURCE), york.url, c.token), 60)
        if code:
            raise Setup(err)
        doc = york.get("wagon/7", "docs")[1]["doc"]
        return "serial" in doc.get("brake", {}), f"the error was {out}, and the document is {doc}"


run(main)
