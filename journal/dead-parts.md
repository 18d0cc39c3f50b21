# Dead parts

2027-01-09. In force.

**The problem.** A patch stays in its record while one of its parts lives. Release 2.0 kept the dead parts in every merge, and charged for them.
So refusals and partial reads depended on a record's past, and on whether a collapse had run ([Core2](bugs/bug-core2-dead-parts.md)).

**What we chose.** A parsed version has only its live parts, each with its number. Nothing can then depend on the others.
An edit's cut takes only the live parts that it replaces.

A collapse works on one version at a time, and writes the patch again from its live parts. A cut names parts by number, so each dead part before a live one becomes a
placeholder, such as `"ab":0`. Dead parts after the last live one go, and so do nulls and increments. One null, such as `"~40":null`, then says how many parts there were.

| option | why not |
|---|---|
| Charge only for live parts, and keep all | It passes all four reproductions, but memory then has no bound. |
| Replace only dead values with 0, as 2.0 did | Long names, nulls and increments stay for ever. |
| A new operator that skips so many numbers | It is the least to store and parse. But members, edges and tablets of 2.0 could not read such a patch. |
| Begin an overtaken collapse again | During a replay every one is overtaken, and each takes longer than the last. |

**Wrong guesses.**

- We took parts for the only dead weight. The generated test found that bans which had done their work also counted towards the limit on a header, until a collapse. They no longer do.
- We took any cut for a sign that something had been cut. A salvage made one that took nothing, and a second salvage then wrote keys again.
- We missed one place that took a part's place in its list for its number. An index then watched the wrong part, and missed matches. The short tests passed, and the recorder and the index's generated histories did not.
- We let an edit's cut take the parts that were dead already, since the edit waits for those that took them. A salvage does not wait ([Merge3](bugs/bug-merge3-repeated-cut.md)).
