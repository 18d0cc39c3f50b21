# A backup proves its own end, and outlasts the command's token

2027-01-08. In force.

**A cut backup passed for whole.** The member breaks the connection when a backup fails. But nginx speaks HTTP/1.0 to
it by default, where a closed connection is an ordinary end, so the cut file replaced the good one. A trailer or a length
would not help: proxies drop the first, and the member does not know the second. The archive already ends with a named
entry, so the Go client now reads it as it passes, and fails without that entry. Export needed nothing, since a page
of JSON that is cut does not parse; a test now cuts one at every byte.

**A backup ended after five minutes.** The command signs a token for each request, and the member checks the token again
at each piece of a long answer. A large page that was read slowly had the same fault.

| option | why not |
| --- | --- |
| sign a token of a day for a backup | a depot that is shown it is an administrator everywhere for that day, and a day can be too short |
| check expiry only at the start, for every token | an expired token of a crew's would go on reading and writing |
| resume the backup under a new token | the member would have to keep its snapshot between calls |
| **a claim, `lets_finish`, in the command's own token** | chosen: it begins calls for five minutes as before, and those may end |

A watch has no end, so it still stops at the expiry, and the client resumes it with a new token. A backup that was read
at 330 kB/s now finishes after 387 s. A member of release 1.1 ignores the claim.
