# Apply the median of the members' retentions

2027-01-05. In force.

**The problem.** Verdicts of expiry travel in reports, and so does the watermark that follows from them. One member with a short `--retention` therefore expired depots for everybody, and sent them into full resyncs.

| option | what it would cost |
| --- | --- |
| the longest setting applies | One member could stop all expiry. |
| no member adopts another's verdict | It does not help, since the odd member's watermark is adopted too. |
| **the upper median of the settings in the reports applies** | A change of retention takes effect only once about half of the members have it. |

We chose the last (`6792537`). A member whose setting is not the one in force says `retention_differs`. The schedules of uneven members give one member a far shorter or longer retention than the rest.
It came with [the rule for who may answer](who-may-answer.md).
