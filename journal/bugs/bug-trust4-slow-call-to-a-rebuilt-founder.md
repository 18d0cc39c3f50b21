# Trust4: A rebuilt founder answered before a slow call had brought its clock

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A sole founder that was rebuilt from its founding folder listened for four rounds. With round trips of 900 ms a later member's call took longer, so the founder answered as an empty store with its link up.
This is a twin of [K6](bug-k6-slow-links-at-a-start.md).

It now listens for six connect timeouts, which is enough on the slowest link on which a call connects at all. `TestASoleFounderThatIsRebuiltGivesSlowCallsTimeToBringAClock` shows it.

**Cost.** An installed cluster first answers after twelve rounds, and not four.
