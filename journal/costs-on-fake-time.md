# Count what repair and metadata cost on fake time

2027-01-04. In force.

Counted on fake time, so the same on any machine to within a few bytes. Values are 200 random bytes.

| | bytes received | read by the sender |
| --- | --- | --- |
| replay of 100 edits, 1,000 records | 27,645 | 1,100 log edits |
| replay of 100 edits, 16,000 records | 27,657 | 100 log edits |
| replay of 1,000 edits, 1,000 records | 214,523 | 2,000 log edits |
| state delta of 500 changes, 1,000 records | 115,647 | 1,000 records |
| state delta of 500 changes, 8,000 records | 115,679 | 8,000 records |
| state delta of 3,000 edits to 1,500 records | 326,681, as 1,500 records | |

- A record's metadata is 29 bytes after 6 members have edited it in turn, and 29 after 600.
- An idle member of four sends 144 bytes a round, and 144 after 100 restarts that each made an edit.
- In steady push among 24 members, 0 of 55,200 deliveries were duplicates. The busiest sent 1.37 times the mean. In the
  routes alone, at 1,000 members and for 100 origins, the busiest sends each edit 1.58 times.
- Deleting 4,900 of 5,000 records took a disk from 1,155,784 bytes to 28,127.
- With every overlay link among 20 members cut, they converged in 4.2 to 7.0 rounds. Able to form only a line, they took 21.8 and
  22.8 before the search for peers was changed, and 11.2 after.
