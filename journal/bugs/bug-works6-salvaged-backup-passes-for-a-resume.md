# Works6: The salvage of a restored folder made a sound folder's unsent writes suspect

2027-01-10. Fixed. Found by an independent tester, a model, in the area of the operator's tools. Release 2.0 has it too.

**How it showed.** York's backup had an unstable edit, whose hash no member still kept. The restored folder was salvaged first, and York's sound folder next. That one's unsent write was only listed, and its delete was not made (B2, B19, D43). No machine had been resumed.

**Cause.** A folder that nobody can judge is doubted, which is right. But the salvage recorded all the origin's later dots as forked, and every later salvage inherited that.

**Fix.** If no fork has shown, and the folders have gone no further than the cluster, the record ends at the cluster's head. A later salvage drops a doubt that has such an end, if its own folders are shown to hold the cluster's branch and have found no fork. It then does what it would have done had it come first. A fork that was shown or named is inherited as before.

**Not chosen.** Only to end the record there. An unsent delete of a value from before that end would still be listed. The scene has such deletes.

**Cost.** The first salvage still says that the member may have been resumed. A doubt that release 2.0 recorded has no end, and stays.

**Test.** This bug's scene.
