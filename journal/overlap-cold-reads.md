# Ask for a read's other blocks together, once one has been slow

2027-01-10. In force.

**The problem.** An aged record is in four or five tables, and a page of a scan begins with a block of each of up to 112. A depot's store is several times its memory, so each of those is a wait for the disk, and they came one after another. Every benchmark had a cached store.

**The choice.** A read times its blocks. After one that takes over 40 µs, it advises the system of all the others that it is about to read. So it waits twice, and reads no more than before, unless it comes to a whole entry and stops early.

`go test ./internal/storage/lsm -run - -bench ColdReads` has sixty tables, none cached. These are three pairs of runs, in turn, on a virtual disk that others were using.

| ms | one after another | together |
| --- | --- | --- |
| a record in four tables | 1.90; 4.54; 1.05 | 0.67; 0.83; 0.79 |
| a page of 100 | 36.0; 49.4; 14.2 | 6.9; 6.4; 2.7 |

A disk that is limited in reads a second gains nothing.

| what lost | why |
| --- | --- |
| Always advising: argued | A cached page would make a hundred more system calls. |
| A goroutine for each block: argued | Each blocked read takes a thread, and on one core the switches cost more than the advice. |
