# Bidding for office

Figures are simulated in [the honest lab](an-honest-lab.md).

## The problem

`keynote-hall` took 3.5 to 5.5 times its messages' bytes, for a limit of 3, and on two seeds of five its last phone took 55 and 79 s, for a limit of 45.
Each hub airs all of the rush. The election kept five to seven of them, where a map of the floor needs three or four.
