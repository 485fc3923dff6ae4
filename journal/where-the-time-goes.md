# Where the time goes

## The questions for rented machines

1. **Does the whole venue keep its promises now, and where does its time go?** The last such run [failed](congress-machines.md), with 40 gateways and empty stores. This one has eight gateways of one core, two million events stored, and phones on shaped links. It is 311 nodes, of which the phones alone need 75 cores in a rush, and 32 cores cannot cut a disk's power.
2. **What gives first** when the rate and the joins go beyond the target?
3. **Does `congress` hold on three seeds?** Each takes 77 minutes of processor time and 14 GiB.
