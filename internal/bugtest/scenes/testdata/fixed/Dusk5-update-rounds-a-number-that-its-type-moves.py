"""Update stores a rounded number, with no error, if its type reads it from a former name. So it does if it wraps one in an array.

Promise: G57, "A number that T has rounded ... is not written back". 0485c499^ refused it; Signal6b lists only a map's keys.

Cause: keepsRounded in client/update.go pairs numbers by place again.

BUG_CONTROL=1 stores it under the present name.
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

type Wagon struct {
Number float64 `json:"number"`
Road int `json:"road"`
}

func (w *Wagon) UnmarshalJSON(text []byte) error {
var read struct{ Serial, Number float64; Road int }
err := json.Unmarshal(text, &read)
*w = Wagon{max(read.Serial, read.Number), read.Road}
return err
}

func main() {
c, _ := client.New(os.Getenv("DEPOT_URL"), client.Options{Token: os.Getenv("DEPOT_TOKEN")})
_, err := client.Update(context.Background(), c, "wagon/7", func(a, _ Wagon) Wagon { return a }, func(w *Wagon) error { w.Road = 2; return nil })
fmt.Println(err)
}
"""


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        york.put("wagon/7", json.dumps({"number" if CONTROL else "serial": 2**53 + 1}))
        code, out, err = finish(launch(go_program(c.root, SOURCE), york.url, c.token), 60)
        if code:
            raise Setup(err)
        value = york.get("wagon/7")[1]["siblings"][0]["value"]
        return str(2**53 + 1) in value, f"the error was {out}, and the value is {value}"


run(main)
