# C10: A fork of a retired origin restarts its holders for ever

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

Two expired members renamed a branch that all the rest had retired and swept. Those found the fork's witness in their trails, stopped, found the origin in no clock, renamed nothing, and started again, at every link.

A rename now takes the origin out of the table of retired ones, in the same durable step, and both names are then retiring. The trails are believed only of dots that the replica has had, so a rename always has something to change.

`TestAForkOfARetiredOriginStopsNobody` shows it. It costs nothing.
