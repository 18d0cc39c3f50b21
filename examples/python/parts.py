"""Two crews edit one parts list at once, one removing a part, with neither edit lost.

Needs only the standard library, and DEPOT_URL and DEPOT_TOKEN in the environment.
The list has the same form as in examples/partslist, which says why.
"""

import json
import os
import urllib.error
import urllib.parse
import urllib.request
import uuid


def call(method, key, body=None, headers=None):
    url = os.environ["DEPOT_URL"] + "/v1/kv/?key=" + urllib.parse.quote(key, safe="")
    headers = {"Authorization": "Bearer " + os.environ["DEPOT_TOKEN"], **(headers or {})}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method), timeout=30) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as error:
        if method == "GET" and error.code == 404:  # No value: still an item, with no siblings.
            return json.load(error)
        raise


def read(key):
    """Returns the key's siblings merged into one list, and the context that has seen them."""
    item = call("GET", key)
    fitted, removed = {}, {}
    for sibling in item["siblings"]:
        parts = json.loads(sibling["value"])
        fitted.update(parts.get("fitted", {}))
        removed.update(parts.get("removed", {}))
    fitted = {fitting: part for fitting, part in fitted.items() if fitting not in removed}
    return {"fitted": fitted, "removed": removed}, item["context"]


def write(key, parts, context):
    # A program that retries should also send an Idempotency-Key, the same on every attempt.
    call("PUT", key, json.dumps(parts).encode(), {"Depot-Context": context})


def fit(parts, part):
    parts["fitted"][uuid.uuid4().hex] = part


def remove(parts, part):
    for fitting in [f for f, name in parts["fitted"].items() if name == part]:
        del parts["fitted"][fitting]
        parts["removed"][fitting] = True


def show(key):
    parts, _ = read(key)
    print(f"siblings: {len(call('GET', key)['siblings'])}, read as {sorted(parts['fitted'].values())}")


def main():
    key = "example/" + uuid.uuid4().hex
    parts, context = read(key)
    fit(parts, "brake pad")
    fit(parts, "hose")
    write(key, parts, context)

    day, day_context = read(key)
    night, night_context = read(key)
    fit(day, "buffer")
    remove(night, "hose")
    write(key, day, day_context)
    write(key, night, night_context)
    show(key)

    write(key, *read(key))
    show(key)


if __name__ == "__main__":
    main()
