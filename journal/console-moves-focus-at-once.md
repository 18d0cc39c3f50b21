# The console moves the focus in the same step as the page

2027-01-04. In force.

**A lost key press.** The test of the tour failed once: Enter on "Heal leeds's link" did nothing. We suspected a button that moved or was replaced. It was the focus. After a save the record gave it to its title,
in an effect that ran some time after the tour's next button appeared, and wherever the user had gone meanwhile. Twelve runs on one core did not show it. With that effect 35 ms late and 60 ms between focus and key, Enter went to the title
in four runs of four. Now the focus moves in the same step as the page, and after a save only if it has nowhere else to be (`838bf9b`); ten such runs passed.
