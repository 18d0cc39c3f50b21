# Let any parent make an edge's writes

2027-01-09. In force.

Only a stream's home made its operations, or else its heir. So a write waited for [a dead home](bugs/bug-known4-write-waits-for-a-dead-home.md),
for [any absent member](bugs/bug-edge5-heir-waits-for-everyone.md) after a removal, and for [a former parent](bugs/bug-lead10-busy-key-keeps-its-home.md).
But [the first making wins](first-making-wins.md) already had any number of makings count as one.

## Options

Only the last was built. The others lost by argument.

| option | why it lost |
| --- | --- |
| The edge moves its pending writes to a new stream | The home may have made them, and a restored edge would send them under the old labels too |
| The edge decides when to ask for a remaking | Each tablet would need the rule too, and those of 2.0 would go on waiting |
| The parent stands in at once | Every restart of a home would cause remakings, and each leaves a note, and a ban once it is replaced |
| **The parent stands in after a minute of failed pushes, or at once for a removed home** | |

## What follows

- Pushes need no heir, and a new write never takes a former parent as its home.
- The stand-in waits for the push's clock, as the home would. A write that saw the home's unsent edits still waits for those.
- A home can now lack a receipt without having lost anything. So an operation that is skipped or set aside ends a stream's first makings, or the stand-in's remaking of it would pass for needless.
  And an edge says that it has no earlier operation only to its parent, which has all that the edge has seen.
- Two makings now take only cuts, so [the feed](bugs/bug-view9-feed-lists-both-makings.md) and [long notes](bugs/bug-edge16-note-too-long.md) were fixed with this.
- When the two makings meet, the edges that hold the key compare their records.
