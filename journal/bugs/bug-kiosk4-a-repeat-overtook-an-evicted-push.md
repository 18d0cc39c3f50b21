# Kiosk4: An evicted tablet took a repeat while the first save was still on its way

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A keyed save was crossing a slow line when the store was evicted. The tablet filled again, the page repeated the save, and then the first arrived. A draw of 4 counted as 8 (G29, D26).

**Cause.** The new store read the members' list of keys before the old store's push had added to it.

**Fix.** It first waits for the tab's pushes to end.

**Rejected.** Aborting the push, since what the browser has already sent still arrives.

**Test.** `TestAnEvictedTabletAwaitsItsLastPushBeforeItTakesARepeat`.

**Cost.** The fill begins later, by at most the time that the push is given at each parent.

**What is left.** [Kiosk4b](bug-kiosk4b-a-push-that-outlives-its-page.md).
