# Crew6: Six tablets in one browser sent no save

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** Six stores followed one parent. Each said `connected`, and none could push (G28).

**Cause.** Their pulls held all six of the browser's connections. Unlike a watch, a pull never made room.

**Fix.** A pull hangs up for a waiting call, between two commits, and resumes behind it. A comparison stays until its install.

**Test.** `TestSevenTabletsInOneBrowserAllSend`.

**Cost.** With five or more streams to one member, a slow call makes the pulls resume.
