"""A CSV with semicolons and decimal points could not be imported, since ten of its latitudes have three decimals.

The second file begins with such a latitude, and needs --decimal-point.
"""

from pathlib import Path

import rig


def main():
    with rig.Cluster(["york"]) as c:
        (york,) = c.start()
        results = []
        for prefix, ambiguous, flags in ("a/", 50, []), ("b/", 0, []), ("c/", 0, ["--decimal-point"]):
            rows = [f"{n};{50 + n / 137:.{3 if n % 100 == ambiguous else 6}f}\n" for n in range(1000)]
            stations = Path(c.root, "stations.csv")
            stations.write_text("id;latitude\n" + "".join(rows))
            csv = ["--key", prefix + "{id}", "--delimiter", ";", "--number", "latitude"]
            done = york.cli("import", str(stations), *csv, *flags)
            results.append((len(york.keys(prefix, "docs")), "--decimal-point" in done.stderr))
        return results == [(1000, False), (0, True), (1000, False)], f"saved, and named the flag: {results}"


rig.run(main)
