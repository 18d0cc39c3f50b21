# Tally3: The schedules' judge took a roster record for a client's retry

2027-01-10. Fixed. Found by CI, in seed 108 of `TestSchedulesWithFloors`. It is a fault of the judge, and the member was right.

**How it showed.** "A retry at a made" a second dot, in 23 plays of 60. The member had answered the retry with the first write's dot, as it should.

**Cause.** The judge gives a write the member's next dots beforehand, and moves it past the edits that a member makes by itself. It knew three kinds, each by a rule of its own, and two of those read the log.
After the forced removal of a founder, the first member records who that was. That fourth kind took the dot while the retry was in flight.

**Fix.** The engine tells the simulation of every batch of reserved keys, which no client can write. The three rules have gone. A write that is made after its member has said that it stopped still fails the schedule.

**Test.** `TestARemovedFoundersRecordIsNotTakenForARetry` plays the seed eight times. With the fix, 320 plays of 320 passed.

**Cost.** None: only a simulation sets the hook.
