# The console keeps a draft with the read that it was typed against

2027-01-08. In force.

**The problem.** Typing lived in the form's own state, so it went with the form: on opening another record, on
changing the view, on a reload, when a token ended, and on "Load the latest". Using the console in a browser showed it.

**Options.** These were weighed by argument. Only the last was built, and nothing was timed.

| option | why not |
| --- | --- |
| ask before leaving | a crew cannot look at a second record while it edits the first, and a token that ends asks nobody |
| keep the typing, and apply it to the next read | the save would carry a context that has seen values which the user has not |
| keep drafts in local storage | records would stay on a shared tablet, and two tabs would fight over a draft |
| keep the typing and its read, in session storage | chosen |

**What follows from it.**

- A draft moves to a newer read only on "Load the latest", and the form then shows each value that it would replace.
- A write on its way is part of the draft. Otherwise a reload would offer its increments again, under a new
  idempotency key. After a reload it cannot be sent again, since `performance.now` restarts and the wall clock can be set back.
- A page cannot tell a reload from the closing of its tab, so the browser asks before both.
- What is said of a write comes from the next read. "Deleted." used to follow from the 200 alone.

**What failed.**

- Drafts at first stayed in storage after a token was revoked, which the test of revocation caught. They are now in memory alone until the next sign-in.
- Enter was first caught at `keydown`. A driver that sends the character as its own event still got its newline in. `keypress` sees both.

**Since when a member is unreachable** is kept by the node, and not by the console. A console only knows what it has
watched, and "holding back trimming" showed no time at a depot that was itself cut off.
