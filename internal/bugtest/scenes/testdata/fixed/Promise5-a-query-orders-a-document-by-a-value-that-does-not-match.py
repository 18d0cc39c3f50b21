"""A query's items come in the order of the index's fields, by their first 255 bytes, and then by key. A document with several values stands
at the least that matches (api.md, Queries).

Steps. York and Leeds are cut apart, and each sets the note of job/2: one to a text of 255 bytes, and the other to "z". The note of job/1 is "y".
After the healing, a query asks for the notes that are greater than that text. So job/2 matches by "z" alone.

Expected: job/1, and then job/2.
Seen: job/2 comes first, at the place of the value that does not match. A query with a limit of 1 gives the wrong least document.

Cause. view/index/walk.go, walker.isFirst, chooses a document's entry with mayAdmit (plan.go), which admits a clipped term that only might
match. The document is then tested as a whole, and not by the value that the entry stands for.

A possible cure: test an inexact entry by its own values, or say in the guide that a value which shares 255 bytes with a bound counts for the order.

BUG_CONTROL=1 uses a text of 200 bytes.
"""

from rig import *


def main():
    text = "x" * (200 if CONTROL else 255)
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        york.call("PUT", "/v1/indexes/notes", json.dumps({"prefix": "job/", "fields": ["/note"]}))
        york.patch("job/1", {"note": "y"})
        c.cut([leeds])
        york.patch("job/2", {"note": text})
        leeds.patch("job/2", {"note": "z"})
        c.heal()
        c.level(c.members)
        query = json.dumps({"prefix": "job/", "where": {"/note": {"$gt": text}}})
        answer = wait(lambda: (a := york.call("POST", "/v1/query", query))[0] == 200 and a[1], 30, "the index")
        given = [item["key"] for item in answer["items"]]
        return given == ["job/1", "job/2"], f'job/1 matches by "y" and job/2 by "z"; the query gives {given}'


run(main)
